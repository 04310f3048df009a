"""Blocks that are corrupt on every drive."""

import mmap
import os
from pathlib import Path

from local_cluster import KIB, MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes, write_bytes
from volume_state import pause_copies_of_new_write

BLOCK_BYTES = 4 * KIB
CLUSTER_OPTIONS = ("--storage-nodes", 3, "--storage-size", "128MiB", "--storage-shards", 1)


def overwrite_stored_block(
    cluster: LocalCluster, old_block: bytes, new_block: bytes, node_count: int = 3
) -> None:
    replica_count = 0
    for node in list(cluster.get_nodes("storage").values())[:node_count]:
        for path in Path(node["data_directory"]).rglob("*"):
            if path.is_file() and path.stat().st_size > MIB:
                with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as device:
                    offset = device.find(old_block)
                    if offset >= 0:
                        device[offset:offset + len(new_block)] = new_block
                        device.flush()
                        replica_count += 1
    assert replica_count == node_count


def test_salvage_lists_block_that_is_corrupt_everywhere(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 4, "--destage-delay", "1h", *CLUSTER_OPTIONS)
    data = os.urandom(MIB)
    volume = cluster.create_volume(4 * MIB, is_encrypted=False).attach()
    write_bytes(volume.nbd_uri, data)
    volume.destage()
    new_block = os.urandom(BLOCK_BYTES)
    storage_nodes = list(cluster.get_nodes("storage"))
    cluster.kill_nodes(pause_copies_of_new_write(volume, new_block) + storage_nodes)
    overwrite_stored_block(cluster, data[:BLOCK_BYTES], new_block)
    for name in storage_nodes:
        cluster.start_node(name)
    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")

    expected_line = f"  offset_bytes=0 size_bytes={BLOCK_BYTES}\n"
    assert cluster.run("volume", "salvage", volume.name).stdout.endswith(expected_line)
    salvaged = Volume(cluster, f"{volume.name}-salvaged")
    assert cluster.run("volume", "show", salvaged.name).stdout.endswith(expected_line)
    for report in (cluster.run_json("volume", "salvage", volume.name), salvaged.get_report()):
        assert report["unreadable_bytes"] == BLOCK_BYTES
        assert report["unreadable_ranges"] == [{"offset_bytes": 0, "size_bytes": BLOCK_BYTES}]
    cluster.run("cluster", "up", cluster.directory)
    verify_bytes(salvaged.attach("host3").nbd_uri, bytes(BLOCK_BYTES) + data[BLOCK_BYTES:])
