"""A volume without a usable copy of its dirty data is refused, and never served stale."""

import nbd
import pytest

from fault_scenario import FaultScenario
from local_cluster import MIB, Volume, wait_until
from nbd_client import connect_nbd, verify_bytes
from recorded_volume import RecordedVolume
from volume_state import pause_copies_of_new_write, pause_owner_and_mirror

pytest_plugins = ["fault_scenario"]

OPTIONS = ("--hosts", 4, "--racks", 4, "--destage-delay", "1h")


def assert_refused(scenario: FaultScenario, volume: RecordedVolume, hosts: list[str]) -> str:
    """Returns the host whose attach was refused."""
    new_host = scenario.select_other_host(*hosts)
    message = volume.attach_and_expect_failure(new_host)
    assert all(host in message for host in hosts), message
    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")
    assert scenario.cluster.run_json("status")["health"] == "critical"
    return new_host


def fail_both_copies(scenario: FaultScenario, volume: RecordedVolume) -> list[str]:
    hosts = pause_owner_and_mirror(volume)
    scenario.paused_nodes.update(hosts)
    return hosts


@pytest.mark.sanitize
@pytest.mark.parametrize("returning_index", [0, 1], ids=["owner", "mirror"])
def test_volume_recovers_when_one_paused_copy_returns(
    scenario: FaultScenario, returning_index: int
) -> None:
    volume = scenario.start(*OPTIONS)
    hosts = fail_both_copies(scenario, volume)
    scenario.replace_disk(hosts[1 - returning_index], "empty")
    new_host = assert_refused(scenario, volume, hosts)
    scenario.resume_nodes(hosts)
    wait_until(lambda: volume.get_report()["state"] != "refused", "the volume recovers")
    volume.attach(new_host, "--force").scan_blocks()
    scenario.verify_recovery()


@pytest.mark.parametrize("resolution", ["second-host-returns", "risk-is-accepted"])
def test_one_restarted_copy_is_not_believed_alone(scenario: FaultScenario, resolution: str) -> None:
    volume = scenario.start(*OPTIONS)
    hosts = fail_both_copies(scenario, volume)
    scenario.kill_nodes(hosts)
    scenario.cluster.start_node(hosts[1])
    new_host = assert_refused(scenario, volume, hosts)
    if resolution == "second-host-returns":
        scenario.cluster.start_node(hosts[0])
    else:
        scenario.cluster.run("node", "remove", hosts[0], expected_exit_code=1)
        scenario.cluster.run("node", "remove", hosts[0], "--accept-rollback-risk")
        scenario.removed_nodes.add(hosts[0])
    wait_until(lambda: volume.get_report()["state"] != "refused", "the volume recovers")
    volume.attach(new_host, "--force").scan_blocks()
    scenario.verify_recovery()


def test_old_disk_is_not_served_while_the_other_copy_is_down(scenario: FaultScenario) -> None:
    volume = scenario.start(*OPTIONS)
    scenario.save_disk("host0")
    volume.wait_for_progress()
    hosts = fail_both_copies(scenario, volume)
    scenario.kill_nodes([hosts[1]])
    scenario.replace_disk("host0", "old")
    scenario.cluster.start_node("host0")
    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")
    scenario.cluster.start_node(hosts[1])
    wait_until(lambda: volume.get_report()["state"] != "refused", "the volume recovers")
    scenario.verify_recovery("--allow-errors")


def test_salvage_copies_the_backend_and_the_volume_stays_refused(scenario: FaultScenario) -> None:
    volume = scenario.start(*OPTIONS)
    volume.scan_blocks()
    volume.destage()
    with connect_nbd(volume.nbd_uri) as handle:
        destaged_data = b"".join(
            handle.pread(MIB, offset) for offset in range(0, handle.get_size(), MIB)
        )
    hosts = pause_copies_of_new_write(volume, b"lost" * 1024)
    for host in hosts:
        scenario.replace_disk(host, "empty")
    scenario.restore_nodes()
    with pytest.raises(nbd.Error), connect_nbd(volume.nbd_uri) as handle:
        handle.pread(4096, 0)
    new_host = assert_refused(scenario, volume, hosts)
    salvaged = scenario.cluster.run_json("volume", "salvage", volume.name)
    assert salvaged["salvaged_from"] == volume.name
    verify_bytes(Volume(scenario.cluster, salvaged["name"]).attach(new_host).nbd_uri, destaged_data)
    assert volume.get_report()["state"] == "refused"
