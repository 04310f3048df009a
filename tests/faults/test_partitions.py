"""Partitions between real processes, in a private network namespace."""

from fault_scenario import FaultScenario
from isolated_cluster import IsolatedCluster
from local_cluster import wait_until

pytest_plugins = ["fault_scenario"]


def test_history_is_valid_when_a_volume_leaves_its_cut_off_owner(
    isolated_scenario: FaultScenario
) -> None:
    cluster = isolated_scenario.cluster
    assert isinstance(cluster, IsolatedCluster)
    volume = isolated_scenario.start()
    cluster.cut_links(["host0"])
    wait_until(lambda: volume.get_report()["lease_holder"] != "host0", "host0 loses the lease")
    volume.attach("host1", "--force").wait_for_progress()
    cluster.restore_links()
    isolated_scenario.verify_recovery()
