"""The operator's way out when every device of a group is destroyed."""

import shutil
from collections.abc import Callable

import nbd
import pytest

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes


def abandon_destroyed_storage(cluster: LocalCluster, write_meanwhile: Callable[[], None]) -> None:
    nodes = cluster.get_nodes("storage")
    cluster.kill_nodes(nodes)
    for name, node in nodes.items():
        shutil.rmtree(node["data_directory"])
        cluster.start_node(name)
    write_meanwhile()
    wait_until(lambda: "node abandon" in str(cluster.run_json("status")), "status names the step")
    refusal = cluster.run("node", "abandon", *nodes, expected_exit_code=1)
    assert "--accept-data-loss" in refusal.stderr
    assert cluster.run_json("node", "abandon", *nodes, "--accept-data-loss")["lost_group_count"] > 0


def test_volume_without_root_is_refused_and_new_volumes_work_after_abandon(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3)
    volume = cluster.create_volume(16 * MIB).attach()
    write_bytes(volume.nbd_uri, b"a" * 8192)
    volume.destage()
    nodes = cluster.get_nodes("storage")
    cluster.run("node", "abandon", "host0", "--accept-data-loss", expected_exit_code=1)
    assert cluster.run_json("node", "abandon", *nodes, "--accept-data-loss") == {
        "lost_group_count": 0
    }

    abandon_destroyed_storage(cluster, lambda: write_bytes(volume.nbd_uri, b"b" * 4096))

    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")
    assert "root" in volume.get_report()["problem"]
    with connect_nbd(volume.nbd_uri) as guest:
        with pytest.raises(nbd.Error, match="Input/output error"):
            guest.pread(4096, 4096)
    copy = cluster.run_json("volume", "salvage", volume.name)
    assert copy["unreadable_bytes"] == 16 * MIB - 4096
    copy_uri = cluster.run_json("volume", "attach", copy["name"], "--host", "host1")["nbd_uri"]
    verify_bytes(copy_uri, b"b" * 4096 + bytes(16 * MIB - 4096))
    cluster.run("volume", "detach", copy["name"])
    volume.detach()
    for report in cluster.run_json("volume", "list"):
        cluster.run("volume", "delete", report["name"])
    cluster.wait_until_healthy()
    new_volume = cluster.create_volume(MIB).attach()
    write_bytes(new_volume.nbd_uri, b"c" * 4096)
    new_volume.destage()
    new_volume.detach()
    verify_bytes(new_volume.attach("host1").nbd_uri, b"c" * 4096 + bytes(MIB - 4096))
