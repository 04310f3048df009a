"""Recorded clients on the stripe backend, while its servers and the hosts fail."""

import random
import re

import pytest

from fault_scenario import FaultScenario
from faulty_disk import FaultyDisks
from local_cluster import wait_until
from test_random_faults import DURATION_SECONDS, SEEDS, run_random_faults

pytest_plugins = ["fault_scenario"]

STRIPE_OPTIONS = ("--storage-shards", 1)


def check_volumes(scenario: FaultScenario) -> None:
    for volume in scenario.volumes:
        def is_fully_redundant(name: str = volume.name) -> bool:
            check = scenario.cluster.run_json("volume", "check", name)
            assert check["is_consistent"] and check["live_bytes"] > 0, check
            return bool(check["is_fully_redundant"])

        wait_until(is_fully_redundant, f"every unit of {volume.name} is intact")


@pytest.mark.parametrize("seed", SEEDS[:1])
def test_history_is_valid_under_random_faults(scenario: FaultScenario, seed: int) -> None:
    scenario.start(
        *STRIPE_OPTIONS, "--hosts", 4, "--racks", 3, "--storage-nodes", 6, "--managers", 2,
        volume_hosts=["host0", "host0", "host1"],
    )
    run_random_faults(scenario, random.Random(seed), DURATION_SECONDS)
    check_volumes(scenario)


def test_data_survives_the_loss_of_a_rack_and_one_more_server(scenario: FaultScenario) -> None:
    cluster = scenario.cluster
    scenario.start(*STRIPE_OPTIONS, "--storage-nodes", 11, "--racks", 6, "--cache-size", "256MiB")
    scenario.destage_to_cold_hosts()
    cluster.wait_until_healthy()
    servers = cluster.get_nodes("storage")
    rack = [name for name, node in servers.items() if node["rack"] == servers["storage0"]["rack"]]
    lost_servers = [*rack, "storage1"]
    scenario.kill_nodes(lost_servers)
    scenario.volumes[0].scan_blocks()
    scenario.assert_status_names("storage0")
    for name in lost_servers:
        cluster.erase_data_directory(name)
    scenario.restore_nodes()
    scenario.volumes[0].start_load()

    # A replicated group that lost two members cannot rule out a write that only those had.
    def follow_advice_of_status() -> bool:
        status = cluster.run_json("status")
        if advice := re.search(r"`twinblk (node abandon [^`]+)`", " ".join(status["problems"])):
            assert set(re.findall(r"storage\d+", advice[1])) <= set(lost_servers), status
            cluster.run(*advice[1].split())
        return bool(status["health"] == "ok")

    wait_until(follow_advice_of_status, "health is ok")
    scenario.verify_recovery()
    check_volumes(scenario)


@pytest.mark.sanitize
def test_history_is_valid_across_power_losses(scenario: FaultScenario) -> None:
    cluster = scenario.cluster
    with FaultyDisks(cluster) as disks:
        scenario.start(*STRIPE_OPTIONS, volume_hosts=["host0", "host1"], volume_size_mib=16)
        disks.move_nodes([*cluster.get_nodes("host"), *cluster.get_nodes("storage")])
        for names, survival_probability in (
            (list(cluster.get_nodes("storage")), 0.5), (list(cluster.get_nodes()), 0),
            (list(cluster.get_nodes()), 0.5),
        ):
            scenario.wait_for_progress()
            scenario.volumes[0].destage()
            disks.cut_power(names, survival_probability)
            scenario.restore_nodes()
            cluster.wait_until_healthy()
        scenario.verify_recovery()
        check_volumes(scenario)
