"""Failures of owners, mirrors and their cache devices under recorded load."""

import os
import random

import pytest

from fault_scenario import BLOCK_SIZE, FaultScenario, corrupt_blocks
from local_cluster import MIB, wait_until
from recorded_volume import RecordedVolume

pytest_plugins = ["fault_scenario"]

# Destage then runs only when the dirty budget fills, so every fault meets a backlog.
BACKLOG_OPTIONS = ("--hosts", 4, "--racks", 4, "--destage-delay", "1h")
each_fault = pytest.mark.parametrize("fault", ["killed", "paused"])
each_copy = pytest.mark.parametrize("copy", ["owner", "mirror"])


def get_copy_hosts(volume: RecordedVolume, copy: str) -> tuple[str, str]:
    """Returns the host of `copy`, and the host of the other copy."""
    mirror = volume.get_mirror()
    return (volume.host, mirror) if copy == "owner" else (mirror, volume.host)


@pytest.mark.sanitize
@each_fault
def test_backlog_regains_two_copies_after_mirror_failure(
    scenario: FaultScenario, fault: str
) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    mirror = volume.get_mirror()
    scenario.fail_nodes([mirror], fault)
    volume.wait_for_progress()
    scenario.assert_status_names(mirror)
    volume.wait_for_copies(mirror)
    # Only the new mirror remains, so the backlog must really have been copied to it.
    scenario.kill_nodes(["host0"])
    volume.attach(scenario.select_other_host(), "--force").scan_blocks()
    volume.wait_for_progress()
    scenario.verify_recovery()


@pytest.mark.sanitize
@each_fault
@pytest.mark.parametrize("destination", ["mirror", "third-host"])
def test_forced_attach_serves_latest_data_and_fences_owner(
    scenario: FaultScenario, fault: str, destination: str
) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    mirror = volume.get_mirror()
    scenario.fail_nodes(["host0"], fault)
    new_host = mirror if destination == "mirror" else scenario.select_other_host(mirror)
    volume.attach(new_host, "--force").scan_blocks()
    volume.wait_for_progress()
    scenario.verify_recovery()


def test_forced_attaches_away_and_back_fence_live_owners(scenario: FaultScenario) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    for host in ("host1", "host0", "host2", "host3", "host0", "host1"):
        volume.attach(host, "--force").wait_for_progress()
    scenario.verify_recovery()


def test_paused_owner_that_missed_two_attaches_is_fenced(scenario: FaultScenario) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    scenario.pause_nodes(["host0"])
    for host in ("host1", "host2"):
        volume.attach(host, "--force").wait_for_progress()
    scenario.resume_nodes(["host0"])
    volume.attach("host0", "--force").wait_for_progress()
    scenario.verify_recovery()


@each_fault
def test_mirror_destages_alone_and_owner_returns_without_errors(
    scenario: FaultScenario, fault: str
) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    scenario.fail_nodes(["host0"], fault)
    scenario.assert_status_names("host0")

    def is_destaged_by_another_host() -> bool:
        report = volume.get_report()
        return bool(report["lease_holder"] != "host0" and report["dirty_bytes"] == 0)

    wait_until(is_destaged_by_another_host, "the mirror takes the lease and destages")
    scenario.restore_nodes()
    volume.wait_for_progress()
    if fault == "paused":
        assert volume.recorders["host0"].get_progress()["connection_count"] == 1
    scenario.verify_recovery()


@pytest.mark.sanitize
def test_restarted_hosts_serve_on_the_same_socket(scenario: FaultScenario) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS, "--host-shards", 2, volume_hosts=["host0"] * 2)
    for copies in (["owner"], ["owner"], ["mirror"], ["owner", "mirror"]):
        hosts = [get_copy_hosts(volume, copy)[0] for copy in copies]
        scenario.kill_nodes(hosts)
        scenario.restore_nodes()
        scenario.wait_for_progress()
    scenario.verify_recovery()


@each_copy
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_host_with_replaced_disk_catches_up(scenario: FaultScenario, copy: str, disk: str) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    host, _ = get_copy_hosts(volume, copy)
    scenario.save_disk(host)
    volume.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    scenario.replace_disk(host, disk)
    scenario.cluster.start_node(host)
    volume.scan_blocks()
    volume.wait_for_progress()
    # Once the health is ok, any one host may be lost again.
    scenario.cluster.wait_until_healthy()
    scenario.replace_disk(get_copy_hosts(volume, copy)[1], "empty")
    scenario.verify_recovery()


@each_copy
@pytest.mark.parametrize("next_event", ["none", "restart", "attach"])
def test_corrupt_cache_device_is_never_served(
    scenario: FaultScenario, copy: str, next_event: str
) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    # The owner would otherwise serve the dirty data from memory.
    scenario.configure_node("host0", 'recent_data_size = "64KiB"')
    volume.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    host, other_host = get_copy_hosts(volume, copy)
    path = scenario.get_device_path(host)
    generator = random.Random(1)
    offsets = range(MIB, path.stat().st_size, BLOCK_SIZE)
    corrupt_blocks(path, generator.sample(offsets, len(offsets) // 8), generator)
    if next_event == "restart":
        scenario.kill_nodes([host])
        scenario.cluster.start_node(host)
    elif next_event == "attach":
        volume.attach(scenario.select_other_host(host, other_host), "--force")
    volume.scan_blocks()
    volume.wait_for_progress()
    scenario.verify_recovery()


@each_copy
def test_truncated_cache_device_does_not_stop_the_client(
    scenario: FaultScenario, copy: str
) -> None:
    volume = scenario.start(*BACKLOG_OPTIONS)
    host, _ = get_copy_hosts(volume, copy)
    os.truncate(scenario.get_device_path(host), 0)
    volume.wait_for_progress()
    volume.scan_blocks()
    volume.wait_for_progress()
    volume.destage()
    scenario.replace_disk(host, "empty")
    scenario.verify_recovery()


def test_writes_wait_without_a_second_host_and_then_resume(scenario: FaultScenario) -> None:
    volume = scenario.start("--hosts", 2)
    scenario.kill_nodes(["host1"])
    recorder = volume.recorders["host0"]
    wait_until(lambda: recorder.get_progress()["write_stall_ms"] > 2000, "writes wait")
    write_count = recorder.get_progress()["write_count"]
    scenario.assert_status_names("host1")
    assert recorder.get_progress()["write_count"] == write_count
    scenario.verify_recovery()
