"""Runs the scenarios of bench/fleet.py on three tiny racks, each with its own loopback address."""

import json
import random
import shutil
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from local_cluster import BINARY, CRASH_PATTERN, REPOSITORY, run_program

VOLUME_COUNT = 24


class Fleet:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.machines = [f"{prefix}.{index}" for index in range(1, 5)]

    def run_command(self, *arguments: object, **options: Any) -> Any:
        return json.loads(run_program(
            sys.executable, REPOSITORY / "bench/fleet.py", "--binaries", BINARY.parent,
            "--deployment", self.directory, *arguments, **options).stdout)

    def run_on_machines(self, *arguments: object) -> list[Any]:
        def run_on_machine(machine: str) -> Any:
            root = self.directory / machine[-1]
            root.mkdir(exist_ok=True)
            return self.run_command("--machine", machine, "--root", root, *arguments, cwd=root)

        with ThreadPoolExecutor(len(self.machines)) as executor:
            return list(executor.map(run_on_machine, self.machines))

    def run_scenario(self, name: str, *arguments: object) -> Any:
        self.run_on_machines(
            "run", name, "--output", "result", "--start-time", int(time.time()) + 2, "--seconds", 3,
            "--event-seconds", 1.5, "--switchover-seconds", 2, "--drain-seconds", 120, "--iops", 20,
            "--count", 4, *arguments)
        report = self.run_command("report", *self.directory.glob("*/result"))
        for operation in ("create", "attach", "migrate", "commit"):
            assert report.get(operation, {}).get("errors", []) == []
        return report


@pytest.fixture
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    fleet = Fleet(tmp_path_factory.mktemp("f"))
    racks, control = fleet.machines[:3], fleet.machines[3]
    fleet.run_command(
        "plan", "--rack-machines", *racks, "--storage-machines", *fleet.machines,
        "--manager-machines", control, "--etcd-machines", control, "--hosts-per-rack", 2,
        "--storage-nodes-per-rack", 1, "--volume-count", VOLUME_COUNT, "--cache-mib", 64)
    try:
        fleet.run_on_machines("start")
        yield fleet
    finally:
        fleet.run_on_machines("kill")
    for log in fleet.directory.glob("*/logs/*.log"):
        assert not CRASH_PATTERN.search(log.read_text()), log
    shutil.rmtree(fleet.directory)


def test_histories_are_correct_after_every_scenario(fleet: Fleet) -> None:
    assert fleet.run_scenario("create", "--seconds", 1)["attach"]["count"] == VOLUME_COUNT
    assert fleet.run_scenario("migrate")["commit"]["count"] == 4
    assert fleet.run_scenario("attach")["attach"]["count"] == 4
    fleet.run_scenario("image", "--seconds", 1)
    report = fleet.run_scenario("boot", "--seconds", 1, "--event-seconds", 0)
    assert (report["unread_count"], report["guest_error_count"]) == (0, 0)
    report = fleet.run_scenario("rack-loss", "--fail", "host-rack0", "--restart-seconds", 2.5)
    assert report["attach"]["count"] == VOLUME_COUNT / 3
    fleet.run_scenario("steady", "--fail", "host", "storage", "manager", "etcd",
                       "--restart-seconds", 2)
    fleet.run_scenario("verify", "--seconds", 1)

    moved_directory = fleet.directory / "moved"
    checks = fleet.run_on_machines("check", moved_directory)
    checks.append(fleet.run_command("check-moved", moved_directory, "--clock-uncertainty-ms", 0))
    assert sum(check["volume_count"] for check in checks) == VOLUME_COUNT
