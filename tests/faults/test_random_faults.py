"""Overlapping random faults. TWINBLK_FAULT_SEEDS and TWINBLK_FAULT_SECONDS size the run."""

import os
import random
import time

import pytest

from fault_scenario import FaultScenario

pytest_plugins = ["fault_scenario"]

SEEDS = [int(word) for word in os.environ.get("TWINBLK_FAULT_SEEDS", "1 2").split()]
DURATION_SECONDS = float(os.environ.get("TWINBLK_FAULT_SECONDS", 30))
# A host refuses a volume once its copies have been missing for this long.
REFUSAL_DELAY_NS = 8 * 10**9


def log_fault(description: str) -> None:
    print(f"time={time.monotonic():.3f} ({time.strftime('%T')}): {description}")


def inject_transient_faults(scenario: FaultScenario, generator: random.Random) -> None:
    """Any number of these may overlap. The sleeps are the faults' spacing and duration."""
    nodes = scenario.cluster.get_nodes()
    weights = [{"host": 4, "storage": 2}.get(node["role"], 1) for node in nodes.values()]
    for name in dict.fromkeys(generator.choices(list(nodes), weights, k=generator.randint(1, 4))):
        fault = generator.choice(["killed", "paused"])
        log_fault(f"{name} is {fault}")
        scenario.fail_nodes([name], fault)
        time.sleep(generator.choice([0, 0.05, 0.25, 1, 3]))
        if fault == "paused" and generator.random() < 0.5:
            log_fault(f"{name} is resumed")
            scenario.resume_nodes([name])


def move_volume(scenario: FaultScenario, generator: random.Random) -> None:
    volume = generator.choice(scenario.volumes)
    old_host = volume.host
    host = generator.choice([name for name in scenario.cluster.get_nodes("host")
                             if name != old_host])
    fault = generator.choice(["killed", "paused", "healthy"])
    log_fault(f"{volume.name} moves from {old_host}, which is {fault}, to {host}")
    if fault != "healthy":
        scenario.fail_nodes([old_host], fault)
    volume.attach(host, "--force").start_load()


def replace_one_disk(scenario: FaultScenario, generator: random.Random) -> None:
    name = generator.choice([name for name, node in scenario.cluster.get_nodes().items()
                             if node["role"] != "manager"])
    disk = generator.choice(["empty", "old"])
    scenario.save_disk(name)
    scenario.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    log_fault(f"{name} gets an {disk} disk")
    scenario.replace_disk(name, disk)


def run_random_faults(
    scenario: FaultScenario, generator: random.Random, duration_seconds: float
) -> None:
    """Ends with the check of the histories."""
    deadline = time.monotonic() + duration_seconds
    check_options: list[str] = []
    while time.monotonic() < deadline:
        start_time_ns = time.monotonic_ns()
        scenario.failed_nodes.clear()
        inject_fault = generator.choices(
            [inject_transient_faults, move_volume, replace_one_disk], [5, 2, 1]
        )[0]
        inject_fault(scenario, generator)
        log_fault("all nodes are restored")
        scenario.restore_nodes()
        scenario.wait_for_progress()
        if len(scenario.failed_nodes & set(scenario.cluster.get_nodes("host"))) >= 2:
            check_options += ["--error-interval", str(start_time_ns + REFUSAL_DELAY_NS),
                              str(time.monotonic_ns())]
        scenario.cluster.wait_until_healthy()
    scenario.verify_recovery(*check_options)


@pytest.mark.parametrize("seed", SEEDS)
def test_history_is_valid_under_random_faults(scenario: FaultScenario, seed: int) -> None:
    generator = random.Random(seed)
    scenario.start(
        "--hosts", 4, "--racks", 4, "--storage-nodes", 5, "--managers", 2, "--etcd-members", 3,
        "--host-shards", generator.choice([1, 2]), "--storage-shards", generator.choice([1, 2]),
        "--storage-drives", 2, "--destage-delay", generator.choice(["200ms", "1h"]),
        volume_hosts=["host0", "host0", "host1"],
    )
    run_random_faults(scenario, generator, DURATION_SECONDS)
