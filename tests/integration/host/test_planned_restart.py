"""A volume stays available when one of its hosts restarts with SIGTERM and the other is lost."""

import os
import signal

import pytest

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import verify_bytes, write_bytes


@pytest.mark.parametrize("restarted_role", ["owner", "mirror"])
def test_restarted_host_serves_without_the_other_copy(
    unstarted_cluster: LocalCluster, restarted_role: str
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 3, "--racks", 3, "--destage-delay", "1h")
    volume = cluster.create_volume(16 * MIB).attach("host0")
    expected_data = os.urandom(MIB)
    write_bytes(volume.nbd_uri, expected_data)
    hosts = ["host0", volume.get_report()["mirror_host"]]
    restarted_host, lost_host = hosts if restarted_role == "owner" else reversed(hosts)

    # Each order leaves the least time for an ordinary failover to seal the fragment.
    if restarted_role == "mirror":
        cluster.kill_nodes([lost_host])
    cluster.signal_nodes([restarted_host], signal.SIGTERM)
    wait_until(lambda: cluster.get_pids()[restarted_host] is None, f"{restarted_host} exits")
    if restarted_role == "owner":
        cluster.kill_nodes([lost_host])
    cluster.start_node(restarted_host)
    verify_bytes(volume.attach(restarted_host, "--force").nbd_uri, expected_data)
