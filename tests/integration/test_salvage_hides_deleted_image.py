"""A salvage reports the blocks that a clone lost with its image."""

import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs import expect_known_bug
from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd, write_bytes
from test_metadata_backup import wait_until_rollback_is_reported


def test_salvage_lists_the_blocks_of_a_deleted_image(cluster: LocalCluster) -> None:
    source = cluster.create_volume(MIB).attach()
    write_bytes(source.nbd_uri, b"A" * MIB)
    cluster.run("image", "create", "base", "--from-volume", source.name)
    source.destage()
    backup_path = cluster.directory / "backup"
    cluster.run("metadata", "backup", backup_path)
    clone = cluster.create_clone("base")
    names = list(cluster.get_nodes("storage"))
    journals = list(cluster.directory.glob("storage*/data/metadata-0.journal"))
    wait_until(lambda: all(clone.name.encode() in path.read_bytes() for path in journals),
               "every replica has the clone")
    cluster.kill_nodes(["etcd0", *names])
    for path in journals:
        path.rename(path.with_suffix(".absent"))
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    wait_until_rollback_is_reported(cluster)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start)
        assert cluster.run_json("metadata", "restore", backup_path)["refused_volumes"]
        start.result()
    cluster.run("image", "delete", "base")
    # Deleted data is released within about 10 s. allocated_bytes does not show when that is done.
    time.sleep(15)
    cluster.kill_nodes(names)
    for path in journals:
        path.with_suffix(".absent").rename(path)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start)
        assert cluster.run_json("metadata", "restore")["refused_volumes"] == [clone.name]
        start.result()

    report = cluster.run_json("volume", "salvage", clone.name, "--to", "copy")
    with connect_nbd(Volume(cluster, "copy").attach().nbd_uri) as handle:
        is_intact = handle.pread(MIB, 0) == b"A" * MIB
    with expect_known_bug("salvage_hides_deleted_image", is_deterministic=False):
        assert is_intact or report["unreadable_bytes"] == MIB
