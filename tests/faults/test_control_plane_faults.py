"""Failures of managers, etcd members and the whole cluster under recorded load."""

import json

import pytest

from fault_scenario import FaultScenario
from local_cluster import wait_until
from volume_state import MAX_ATTEMPT_COUNT, list_fragment_events

pytest_plugins = ["fault_scenario"]

REDUNDANT_OPTIONS = ("--managers", 2, "--etcd-members", 3)
each_fault = pytest.mark.parametrize("fault", ["killed", "paused"])


def fail_control_plane(scenario: FaultScenario, names: list[str], fault: str) -> None:
    """Repeats the fault if it interrupts a seal, since only the control plane can finish one."""
    recorder = scenario.volumes[0].recorders["host0"]

    def is_sealing() -> bool:
        return list_fragment_events(scenario.cluster, "host0")[-1] == "sealing"

    for _ in range(MAX_ATTEMPT_COUNT):
        scenario.fail_nodes(names, fault)
        expected_write_count = recorder.get_progress()["write_count"] + 1000
        wait_until(
            lambda: is_sealing() or recorder.get_progress()["write_count"] >= expected_write_count,
            "writes continue without the control plane",
        )
        if not is_sealing():
            return
        scenario.restore_nodes()
        scenario.wait_for_progress()
    pytest.fail(f"host0 began a seal in each of {MAX_ATTEMPT_COUNT} failures of {names}")


@each_fault
def test_failover_works_without_any_one_manager_or_member(
    scenario: FaultScenario, fault: str
) -> None:
    volume = scenario.start(*REDUNDANT_OPTIONS)
    # Each manager and each member fails once, so the leaders do too.
    for nodes in (["manager0", "etcd0"], ["manager1", "etcd1"], ["etcd2"]):
        scenario.fail_nodes(nodes, fault)
        volume.wait_for_progress()
        scenario.assert_status_names(nodes[-1])
        volume.attach(scenario.select_other_host(volume.host), "--force").wait_for_progress()
        scenario.restore_nodes()
        scenario.cluster.wait_until_healthy()
    scenario.verify_recovery()


@pytest.mark.sanitize
@each_fault
@pytest.mark.parametrize("roles", [["manager"], ["etcd"], ["manager", "etcd"]], ids="+".join)
def test_volume_serves_and_destages_without_the_control_plane(
    scenario: FaultScenario, fault: str, roles: list[str]
) -> None:
    volume = scenario.start()
    fail_control_plane(scenario, [f"{role}0" for role in roles], fault)
    # These writes are twice the dirty budget, so they need destage and trimming.
    volume.wait_for_progress(3000)
    volume.scan_blocks()
    scenario.verify_recovery()


def test_writes_resume_if_the_mirror_returns_while_the_control_plane_is_down(
    scenario: FaultScenario,
) -> None:
    volume = scenario.start("--hosts", 2)
    fail_control_plane(scenario, ["manager0", "etcd0"], "killed")
    scenario.pause_nodes(["host1"])
    recorder = volume.recorders["host0"]
    wait_until(lambda: recorder.get_progress()["write_stall_ms"] > 3000, "writes wait")
    scenario.resume_nodes(["host1"])
    volume.wait_for_progress()
    scenario.verify_recovery()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_member_with_replaced_disk_catches_up(scenario: FaultScenario, disk: str) -> None:
    volume = scenario.start(*REDUNDANT_OPTIONS)
    # In the end no member has its original disk.
    for name in ("etcd0", "etcd1", "etcd2"):
        scenario.save_disk(name)
        volume.attach(scenario.select_other_host(volume.host), "--force").wait_for_progress()
        scenario.replace_disk(name, disk)
        scenario.restore_nodes()
        scenario.cluster.wait_until_healthy()
        assert volume.get_report()["attached_host"] == volume.host
    scenario.verify_recovery()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_member_with_replaced_disk_forms_no_stale_majority(
    scenario: FaultScenario, disk: str
) -> None:
    volume = scenario.start(*REDUNDANT_OPTIONS)
    scenario.save_disk("etcd1")
    scenario.kill_nodes(["etcd2"])
    # Only etcd0 and etcd1 store this attach, and etcd1 then loses it.
    volume.attach("host1", "--force").wait_for_progress()
    scenario.kill_nodes(["etcd0", "manager0", "manager1"])
    scenario.replace_disk("etcd1", disk)
    for name in ("etcd1", "etcd2", "manager0"):
        scenario.cluster.run(
            "cluster", "start", scenario.cluster.directory, name, "--timeout", 5,
            expected_exit_code=None,
        )
    result = scenario.cluster.run(
        "volume", "show", volume.name, "--json", "--timeout", 10, expected_exit_code=None
    )
    assert result.returncode == 1 or json.loads(result.stdout)["attached_host"] == "host1"
    scenario.restore_nodes()
    assert volume.get_report()["attached_host"] == "host1"
    scenario.verify_recovery()


@pytest.mark.sanitize
def test_every_process_is_killed_repeatedly(scenario: FaultScenario) -> None:
    scenario.start(*REDUNDANT_OPTIONS, volume_hosts=["host0", "host1"])
    for _ in range(3):
        scenario.kill_nodes(scenario.cluster.get_nodes())
        scenario.restore_nodes()
        scenario.wait_for_progress()
    scenario.verify_recovery()
