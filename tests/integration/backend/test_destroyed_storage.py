"""The operator's way out when every device of a placement group is destroyed."""

import shutil
from collections.abc import Callable

import nbd
import pytest

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes
from volume_state import pause_copies_of_new_write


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


def test_destage_resumes_and_lost_blocks_fail_after_abandon(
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

    volume.destage()
    cluster.wait_until_healthy()
    volume.detach()
    volume.attach("host1")
    verify_bytes(volume.nbd_uri, b"b" * 4096)
    with connect_nbd(volume.nbd_uri) as guest:
        with pytest.raises(nbd.Error, match="Input/output error"):
            guest.pread(4096, 4096)
        guest.pwrite(b"c" * 4096, 4096)
    volume.destage()
    verify_bytes(volume.nbd_uri, b"b" * 4096 + b"c" * 4096)
    verify_bytes(cluster.create_volume(MIB).attach().nbd_uri, bytes(MIB))


@pytest.mark.parametrize("is_refused", [True, False])
def test_salvage_lists_the_blocks_of_abandoned_groups(
    unstarted_cluster: LocalCluster, is_refused: bool
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 4, "--storage-nodes", 3, "--destage-delay", "1h")
    volume = cluster.create_volume(MIB).attach()
    write_bytes(volume.nbd_uri, b"a" * 8192)
    volume.destage()
    abandon_destroyed_storage(cluster, lambda: write_bytes(volume.nbd_uri, b"b" * 4096))
    volume.destage()
    cluster.wait_until_healthy()
    if is_refused:
        cluster.kill_nodes(pause_copies_of_new_write(volume, b"c" * 4096))
        wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")

    report = cluster.run_json("volume", "salvage", volume.name)

    assert report["unreadable_ranges"] == [{"offset_bytes": 4096, "size_bytes": MIB - 4096}]
