"""Real processes of the previous release are upgraded and rolled back under recorded load."""

import json
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import pytest

from fault_scenario import CACHE_SIZE_MIB, VOLUME_SIZE_MIB, FaultScenario
from local_cluster import (
    BINARY, COMMAND_TIMEOUT_SECONDS, REPOSITORY, LocalCluster, run_program, wait_until,
)
from recorded_volume import RecordedVolume, Recorder

pytest_plugins = ["fault_scenario"]

PREVIOUS_VERSION = "0.1.0"
CURRENT_VERSION = "0.2.0"
BINARIES = {PREVIOUS_VERSION: REPOSITORY / "build/previous-release/twinblk",
            CURRENT_VERSION: BINARY}
STALLS_PATH = REPOSITORY / "build/previous-release/stalls.txt"
UPGRADE_ORDER = ["etcd", "manager", "storage", "host"]
LABEL_REFUSAL = "device label: format_version=3 is not supported"
PEER_REFUSAL = f"runs twinblk {PREVIOUS_VERSION}, but the upgrade of the cluster to"
ETCD_REFUSAL = "history/generation has format_version=2"


class RollingUpgrade:
    """A cluster that the previous release has created, with a guest for each protocol."""

    def __init__(self, scenario: FaultScenario) -> None:
        self.scenario = scenario
        self.cluster: LocalCluster = scenario.cluster
        self.run_release(
            PREVIOUS_VERSION, "cluster", "up", self.cluster.directory, "--storage-nodes", 6,
            "--managers", 2, "--etcd-members", 3, "--cache-size", f"{CACHE_SIZE_MIB}MiB",
            "--storage-size", "8GiB")
        self.nodes = self.cluster.get_nodes()
        self.versions = dict.fromkeys(self.nodes, PREVIOUS_VERSION)
        self.stalls_ms: dict[str, int] = {}
        for host in ("host0", "host1"):
            volume = RecordedVolume(self.cluster, scenario.directory, VOLUME_SIZE_MIB).attach(host)
            scenario.volumes.append(volume)
        # The connection holder hands this guest from one release's host to the other's.
        socket_path = volume.get_report()["vhost_user_socket"]
        volume.recorders[host] = Recorder(scenario.directory, volume.name, host, socket_path,
                                          "--size-mib", VOLUME_SIZE_MIB)
        scenario.wait_for_progress()

    def run_release(
        self, version: str, *arguments: object, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"TWINBLK_CONFIG": str(self.cluster.config)}
        return run_program(BINARIES[version], *arguments, env=environment, **options)

    def stop_node(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        pid = self.cluster.get_pids()[name]
        assert pid is not None, f"{name} is not running"
        with open(os.pidfd_open(pid), "rb") as process:
            os.kill(pid, signal_number)
            assert select.select([process], [], [], COMMAND_TIMEOUT_SECONDS)[0], f"{name} exits"

    def start_node(self, name: str, version: str) -> None:
        self.run_release(version, "cluster", "start", self.cluster.directory, name)
        self.versions[name] = version

    def start_refused_node(self, name: str, expected_error: str) -> None:
        """Runs the previous release until its log has the error."""
        log_path = self.scenario.directory / f"{name}-refused.log"
        node = self.nodes[name]
        with log_path.open("w") as log, subprocess.Popen(
            [BINARIES[PREVIOUS_VERSION], node["role"], "--config", node["config_file"]], stderr=log
        ) as process:
            try:
                wait_until(lambda: expected_error in self.describe_refusal(name, log_path),
                           f"{name} reports {expected_error!r}")
            finally:
                process.kill()

    def describe_refusal(self, name: str, log_path: Path) -> str:
        if self.nodes[name]["role"] == "manager":
            return self.run_release(PREVIOUS_VERSION, "status", expected_exit_code=None).stdout
        return log_path.read_text()

    def measure_stalls(self, name: str, action: Callable[[], object]) -> None:
        """Keeps the longest stall of each kind of step. It depends on the machine's other load."""
        start_time_ns = time.monotonic_ns()
        action()
        self.scenario.wait_for_progress()
        for volume in self.scenario.volumes:
            role = self.nodes[name]["role"] if name in self.nodes else name
            step = f"own_{role}" if name == volume.host else role
            for report in volume.start_load().list_reports(start_time_ns):
                self.stalls_ms[step] = max(self.stalls_ms.get(step, 0), report["read_stall_ms"],
                                           report["write_stall_ms"])

    def restart_nodes(self, roles: Iterable[str], version: str) -> None:
        for name in (name for role in roles for name in self.cluster.get_nodes(role)):
            if CURRENT_VERSION in (self.versions["manager0"], self.versions["manager1"]):
                self.cluster.run("node", "check-stop", name, "--wait", "--timeout", "2m")
            else:
                self.cluster.wait_until_healthy()

            def restart_node() -> None:
                self.stop_node(name)
                self.start_node(name, version)

            self.measure_stalls(name, restart_node)

    def use_all_formats(self, snapshot_name: str) -> None:
        """Makes the running programs write roots, stripes, snapshots and records."""
        names = [f"{volume.name}@{snapshot_name}" for volume in self.scenario.volumes]
        self.cluster.run("snapshot", "create", *names)
        self.cluster.run("volume", "create", snapshot_name, "--snapshot", names[0], "--iops", 500)
        for volume in self.scenario.volumes:
            volume.destage()
            assert self.cluster.run_json("volume", "check", volume.name)["is_consistent"]

    def verify_status(self, cluster_version: str) -> None:
        expected = {name: version for name, version in self.versions.items()
                    if self.nodes[name]["role"] != "etcd"}

        def is_expected() -> bool:
            status = self.cluster.run_json("upgrade", "status")
            assert status["cluster_version"] == cluster_version
            assert status["is_finalized"] == (cluster_version == CURRENT_VERSION)
            return {node["name"]: node["version"] for node in status["nodes"]} == expected

        wait_until(is_expected, f"the nodes have the versions {expected}")


def upgrade_and_roll_back(upgrade: RollingUpgrade) -> None:
    cluster = upgrade.cluster
    assert "upgrade them first" in cluster.run("upgrade", "status", expected_exit_code=1).stderr
    upgrade.restart_nodes(["etcd", "manager", "storage"], CURRENT_VERSION)
    upgrade.verify_status(PREVIOUS_VERSION)
    assert "host0 (0.1.0)" in cluster.run("upgrade", "finalize", expected_exit_code=1).stderr
    upgrade.use_all_formats("mixed")
    upgrade.restart_nodes(["host"], CURRENT_VERSION)
    upgrade.verify_status(PREVIOUS_VERSION)
    upgrade.use_all_formats("upgraded")

    # The previous release also recovers what a crash of this one has left.
    for name in ("host0", "storage0"):
        upgrade.stop_node(name, signal.SIGKILL)
        upgrade.start_node(name, PREVIOUS_VERSION)
        upgrade.scenario.wait_for_progress()
        cluster.wait_until_healthy()
    upgrade.restart_nodes(reversed(UPGRADE_ORDER), PREVIOUS_VERSION)
    upgrade.use_all_formats("rolled-back")


def upgrade_and_finalize(upgrade: RollingUpgrade) -> None:
    # In this order, the previous release's managers register the upgraded nodes.
    upgrade.restart_nodes(reversed(UPGRADE_ORDER), CURRENT_VERSION)
    upgrade.verify_status(PREVIOUS_VERSION)
    cluster = upgrade.cluster
    upgrade.stop_node("storage5")
    assert "storage5 (no answer)" in cluster.run("upgrade", "finalize", expected_exit_code=1).stderr
    upgrade.start_node("storage5", CURRENT_VERSION)
    cluster.wait_until_healthy()
    # It misses the finalization, so its drive keeps the earlier label.
    upgrade.stop_node("storage5")
    upgrade.measure_stalls("finalize", lambda: cluster.run("upgrade", "finalize"))
    upgrade.verify_status(CURRENT_VERSION)
    upgrade.use_all_formats("finalized")


def verify_refusals(upgrade: RollingUpgrade) -> None:
    cluster = upgrade.cluster
    upgrade.start_refused_node("storage5", PEER_REFUSAL)
    upgrade.start_node("storage5", CURRENT_VERSION)
    cluster.run("upgrade", "finalize")
    cluster.wait_until_healthy()
    for name in ("manager0", "manager1"):
        upgrade.stop_node(name)
    for name in ("storage5", "host2"):
        upgrade.stop_node(name)
        upgrade.start_refused_node(name, LABEL_REFUSAL)
    upgrade.start_refused_node("manager0", ETCD_REFUSAL)


@pytest.mark.skipif(
    not BINARIES[PREVIOUS_VERSION].exists(),
    reason="run scripts/build-previous-release in a checkout that has the project's history")
def test_upgrade_rollback_and_finalization_lose_nothing(scenario: FaultScenario) -> None:
    upgrade = RollingUpgrade(scenario)
    upgrade_and_roll_back(upgrade)
    upgrade_and_finalize(upgrade)
    verify_refusals(upgrade)
    scenario.verify_recovery()
    STALLS_PATH.write_text(f"longest_stalls_ms={json.dumps(upgrade.stalls_ms)} target_ms=500\n")
