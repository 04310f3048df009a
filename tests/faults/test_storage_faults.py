"""Failures and membership changes of storage nodes under recorded load."""

import random
from pathlib import Path

import pytest

from fault_scenario import BLOCK_SIZE, FaultScenario, corrupt_blocks, list_allocated_blocks
from local_cluster import MIB, wait_until
from nbd_client import connect_nbd, write_bytes
from recorded_volume import RecordedVolume, check_histories

pytest_plugins = ["fault_scenario"]

# Each of three nodes has a replica of everything.
THREE_NODES = ("--storage-nodes", 3)
each_fault = pytest.mark.parametrize("fault", ["killed", "paused"])


def read_data_blocks(volume: RecordedVolume) -> set[bytes]:
    """Returns the distinct blocks of the volume that are not zero."""
    blocks: set[bytes] = set()
    with connect_nbd(volume.nbd_uri) as handle:
        for offset in range(0, handle.get_size(), MIB):
            data = bytes(handle.pread(MIB, offset))
            blocks.update(data[start:start + BLOCK_SIZE] for start in range(0, MIB, BLOCK_SIZE))
    return blocks - {bytes(BLOCK_SIZE)}


def wait_until_stored(path: Path, blocks: set[bytes]) -> None:
    wait_until(
        lambda: blocks <= {block for _, block in list_allocated_blocks(path)},
        f"{path} holds all {len(blocks)} blocks",
    )


@pytest.mark.sanitize
@each_fault
def test_returning_node_catches_up_before_health_is_ok(scenario: FaultScenario, fault: str) -> None:
    volume = scenario.start(*THREE_NODES)
    scenario.fail_nodes(["storage1"], fault)
    scenario.assert_status_names("storage1")
    volume.wait_for_progress()
    volume.destage()
    volume.scan_blocks()
    volume.wait_for_progress()
    scenario.restore_nodes()
    scenario.cluster.wait_until_healthy()
    scenario.scan_only_replica("storage1")
    scenario.verify_recovery()


def test_returning_node_copies_only_what_changed(scenario: FaultScenario) -> None:
    volume = scenario.start(*THREE_NODES)
    unchanged_data = random.Random(1).randbytes(128 * MIB)
    unchanged_volume = scenario.cluster.create_volume(len(unchanged_data)).attach("host1")
    write_bytes(unchanged_volume.nbd_uri, unchanged_data)
    unchanged_volume.destage()
    scenario.cluster.wait_until_healthy()
    scenario.kill_nodes(["storage1"])
    volume.wait_for_progress()
    volume.stop_load()
    volume.destage()
    scenario.restore_nodes()
    scenario.cluster.wait_until_healthy()
    # The other volume is smaller than this limit, so it may even be copied entirely.
    counters = Path(f"/proc/{scenario.cluster.get_pids()['storage1']}/io").read_text()
    written_bytes = int(counters.split("\nwrite_bytes:")[1].split()[0])
    assert written_bytes < len(unchanged_data) // 2
    print(f"written_bytes={written_bytes}")
    scenario.scan_only_replica("storage1")
    scenario.verify_recovery()


@each_fault
def test_three_copies_are_restored_on_another_node(scenario: FaultScenario, fault: str) -> None:
    volume = scenario.start(is_encrypted=False)
    # storage3 is the other node in its rack.
    scenario.fail_nodes(["storage0"], fault)
    volume.wait_for_progress()
    volume.scan_blocks()
    volume.destage()
    wait_until_stored(scenario.get_device_path("storage3"), read_data_blocks(volume))
    scenario.assert_status_names("storage0")
    scenario.verify_recovery()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_node_with_replaced_disk_catches_up(scenario: FaultScenario, disk: str) -> None:
    volume = scenario.start(*THREE_NODES)
    scenario.save_disk("storage1")
    volume.wait_for_progress()
    volume.destage()
    scenario.cluster.wait_until_healthy()
    scenario.replace_disk("storage1", disk)
    scenario.cluster.start_node("storage1")
    volume.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    scenario.scan_only_replica("storage1")
    scenario.verify_recovery()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_node_with_replaced_disk_does_not_answer_alone(scenario: FaultScenario, disk: str) -> None:
    volume = scenario.start(*THREE_NODES)
    scenario.save_disk("storage1")
    volume.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    scenario.destage_to_cold_hosts()
    scenario.pause_nodes(["storage0", "storage2"])
    scenario.replace_disk("storage1", disk)
    scenario.cluster.start_node("storage1")
    recorder = volume.start_load()
    wait_until(lambda: recorder.get_progress().get("read_stall_ms", 0) > 3000, "reads wait")
    assert scenario.cluster.run_json("status")["health"] == "critical"
    scenario.resume_nodes(scenario.paused_nodes)
    volume.wait_for_progress()
    scenario.verify_recovery()


def test_slow_node_does_not_stop_destage(scenario: FaultScenario) -> None:
    volume = scenario.start()
    path = Path(scenario.cluster.get_nodes()["storage0"]["config_file"])
    configuration = path.read_text()
    lines = [line for line in configuration.splitlines() if not line.startswith("iops")]
    lines.insert(lines.index("[device]") + 1, "iops = 20")
    for text in ("\n".join(lines), configuration):
        path.write_text(text)
        scenario.kill_nodes(["storage0"])
        scenario.cluster.start_node("storage0")
        volume.wait_for_progress(5000)
        volume.destage()
    scenario.verify_recovery()


@pytest.mark.parametrize("detector", ["scrub", "read"])
def test_corrupt_replicas_are_repaired_and_never_served(
    scenario: FaultScenario, detector: str
) -> None:
    volume = scenario.start(*THREE_NODES, is_encrypted=False)
    if detector == "scrub":
        scenario.configure_node("storage1", 'scrub_interval = "5s"')
    volume.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    volume.stop_load()
    blocks = read_data_blocks(volume)
    scenario.destage_to_cold_hosts()
    scenario.cluster.wait_until_healthy()
    for name in ["storage1"] if detector == "scrub" else ["storage0", "storage1"]:
        path = scenario.get_device_path(name)
        offsets = [offset for offset, block in list_allocated_blocks(path) if block in blocks]
        assert len(offsets) >= len(blocks)
        corrupt_blocks(path, offsets[::2], random.Random(1))
    if detector == "scrub":
        wait_until_stored(path, blocks)
        scenario.cluster.wait_until_healthy()
        scenario.scan_only_replica("storage1")
    else:
        volume.scan_blocks()
    scenario.verify_recovery()


@pytest.mark.sanitize
def test_every_node_is_replaced_online(scenario: FaultScenario) -> None:
    volume = scenario.start(*THREE_NODES)
    scenario.cluster.start("--storage-nodes", 6)
    for name in ("storage0", "storage1", "storage2"):
        volume.wait_for_progress()
        assert scenario.cluster.run_json("node", "remove", name)["state"] == "removed"
        scenario.replace_disk(name, "empty")
    volume.wait_for_progress()
    scenario.cluster.wait_until_healthy()
    scenario.scan_only_replica("storage4")
    check_histories(scenario.directory)
