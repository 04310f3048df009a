"""Drains and a rolling restart under recorded load."""

import signal

from fault_scenario import VOLUME_SIZE_MIB, FaultScenario
from local_cluster import MIB, wait_until
from volume_state import wait_for_report

pytest_plugins = ["fault_scenario"]


def test_drained_hosts_can_be_switched_off(scenario: FaultScenario) -> None:
    volume = scenario.start("--hosts", 4, "--racks", 4)
    cluster = scenario.cluster
    mirror = volume.get_mirror()
    assert cluster.run_json("node", "drain", mirror)["state"] == "draining"
    assert mirror not in volume.get_report()["copy_hosts"]
    scenario.kill_nodes([mirror])
    scenario.wait_for_progress()
    cluster.start_node(mirror)
    cluster.run("node", "undrain", mirror)

    error = cluster.run("node", "drain", "host0", expected_exit_code=1).stderr
    assert f"twinblk volume migrate {volume.name} --to HOST" in error
    volume.stop_load()
    volume.detach()
    volume.attach(mirror).wait_for_progress()
    cluster.run("node", "drain", "host0")
    assert "host0" not in volume.get_report()["copy_hosts"]
    cluster.run("node", "undrain", "host0")
    scenario.verify_recovery()


def test_rolling_restart_gives_no_guest_error(
    scenario: FaultScenario,
) -> None:
    volume = scenario.start("--managers", 2, "--etcd-members", 3)
    cluster = scenario.cluster
    for role in ("etcd", "manager", "storage", "host"):
        for name in cluster.get_nodes(role):
            cluster.signal_nodes([name], signal.SIGTERM)
            wait_until(lambda: cluster.get_pids()[name] is None, f"{name} exits")
            cluster.start_node(name)
            scenario.wait_for_progress()
            cluster.wait_until_healthy()
            # These depend on the machine's speed, so the simulated test asserts on them.
            print(
                f"{name}: volume_bytes={VOLUME_SIZE_MIB * MIB}",
                f"copied_bytes={cluster.get_storage_figures('copied_bytes').get(name)}",
                f"remirrored_bytes={wait_for_report(volume)['remirrored_bytes']}",
            )
    print(volume.start_load().get_progress())
    scenario.verify_recovery()
