"""`status` names a faulty link to a node that still answers the managers."""

import os

import pytest

from isolated_cluster import IsolatedCluster
from local_cluster import MIB, run_program, wait_until
from nbd_client import write_bytes


@pytest.mark.parametrize(
    ("statement", "expected_fault"),
    [("drop", "fails"), ("meta length > 4000 drop", "passes small messages but not large ones")],
    ids=["cut", "mtu"],
)
def test_status_names_the_link(
    isolated_cluster: IsolatedCluster, statement: str, expected_fault: str
) -> None:
    cluster = isolated_cluster
    run_program("ip", "link", "set", "lo", "mtu", 9000)
    cluster.start("--storage-nodes", 6)
    volume = cluster.create_volume(MIB).attach()
    cluster.cut_links(["host0"], ["storage1"], statement)

    def is_link_named() -> bool:
        write_bytes(volume.nbd_uri, os.urandom(MIB))
        problems = " ".join(cluster.run_json("status").get("problems", []))
        return f"the link from host0 to storage node storage1 {expected_fault}" in problems

    wait_until(is_link_named, "status names the link")
    cluster.restore_links()
    cluster.wait_until_healthy()


def test_mirror_behind_a_policer_is_replaced(isolated_cluster: IsolatedCluster) -> None:
    """The link drops what exceeds its rate and has no queue, so small probes pass in time."""
    cluster = isolated_cluster
    cluster.start()
    volume = cluster.create_volume(MIB).attach()
    mirror_host = cluster.run_json("volume", "show", volume.name)["mirror_host"]
    cluster.cut_links(["host0"], [mirror_host], "limit rate over 2 mbytes/second drop")

    def is_mirror_replaced() -> bool:
        for _ in range(4):
            write_bytes(volume.nbd_uri, os.urandom(MIB // 2))
        return bool(cluster.run_json("volume", "show", volume.name)["mirror_host"] != mirror_host)

    wait_until(is_mirror_replaced, "the volume has another mirror")
    cluster.restore_links()
    cluster.wait_until_healthy()
