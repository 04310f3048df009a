"""A rolled-back or emptied etcd is refused, and a restore of an old backup serves current data."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BINARY, MIB, LocalCluster, wait_until
from nbd_client import verify_bytes, write_bytes


def wait_until_rollback_is_reported(cluster: LocalCluster) -> None:
    wait_until(
        lambda: "twinblk metadata restore"
        in cluster.run("volume", "list", "--timeout", "2s", expected_exit_code=None).stderr,
        "the rollback is reported",
    )


def test_old_backup_serves_current_data_after_etcd_is_rolled_back_or_lost(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    moved = cluster.create_volume(4 * MIB, "moved").attach("host0")
    deleted = cluster.create_volume(4 * MIB, "deleted")
    write_bytes(moved.nbd_uri, os.urandom(2 * MIB))
    backup_path = scratch_directory / "cluster.backup"
    assert cluster.run_json("metadata", "backup", backup_path)["generation"] == 0
    etcd_directory = Path(cluster.get_nodes()["etcd0"]["data_directory"])
    cluster.kill_nodes(["etcd0"])
    shutil.copytree(etcd_directory, scratch_directory / "etcd")
    cluster.start_node("etcd0")

    deleted.delete()
    added = cluster.create_volume(4 * MIB, "added").attach("host2")
    moved.attach("host1", "--force")
    contents = {volume: os.urandom(2 * MIB) for volume in (moved, added)}
    for volume, data in contents.items():
        write_bytes(volume.nbd_uri, data)
        volume.destage()
    wait_until(
        lambda: all(
            b"names/added" in path.read_bytes()
            for node in cluster.get_nodes("storage").values()
            for path in Path(node["data_directory"]).glob("metadata-0.journal")
        ),
        "the storage nodes have replicated the changes",
    )

    # Every process restarts, so only the nodes' files show the rollback.
    names = list(cluster.get_nodes())
    cluster.kill_nodes(names)
    shutil.rmtree(etcd_directory)
    shutil.copytree(scratch_directory / "etcd", etcd_directory)
    cluster.run("cluster", "up", cluster.directory, expected_exit_code=None)
    wait_until_rollback_is_reported(cluster)
    refusal = cluster.run("volume", "attach", "moved", "--host", "host0", expected_exit_code=1)
    assert "rolled back" in refusal.stderr

    for generation in (1, 2):
        result = cluster.run_json("metadata", "restore", backup_path)
        assert result == {"generation": generation, "volume_count": 2, "refused_volumes": []}
        cluster.wait_until_healthy()
        assert moved.get_report()["attached_host"] == "host1"
        for volume, data in contents.items():
            verify_bytes(volume.attach(volume.get_report()["attached_host"]).nbd_uri, data)
        if generation == 1:
            cluster.kill_nodes(["etcd0"])
            cluster.erase_data_directory("etcd0")
            cluster.start_node("etcd0")
            wait_until_rollback_is_reported(cluster)

    verify_bytes(cluster.create_volume(4 * MIB).attach().nbd_uri, bytes(4 * MIB))
    backup_path.write_bytes(backup_path.read_bytes()[:-1])
    assert "truncated" in cluster.run("metadata", "restore", backup_path,
                                      expected_exit_code=1).stderr


def test_second_node_in_a_state_directory_has_its_own_journal(cluster: LocalCluster) -> None:
    nodes = cluster.get_nodes()
    cluster.kill_nodes(["host0"])
    config_path = Path(nodes["host0"]["config_file"])
    state_directory = nodes["storage0"]["data_directory"]
    config_path.write_text(f'state_directory = "{state_directory}"\n{config_path.read_text()}')

    with subprocess.Popen([BINARY, "host", "--config", config_path]) as process:
        try:
            wait_until(Path(state_directory, "node-host0", "metadata-0.journal").exists,
                       "host0 writes its own journal")
        finally:
            process.kill()


def test_restore_keeps_volumes_if_an_unverified_restore_preceded_the_first_one(
    unstarted_cluster: LocalCluster
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 6)
    journals = list(cluster.directory.glob("storage*/data/metadata-0.journal"))
    wait_until(lambda: all(b"placement/version" in path.read_bytes() for path in journals),
               "every storage node has a replica")
    absent_names = ["storage3", "storage4", "storage5"]
    cluster.kill_nodes(["etcd0", *absent_names])
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    wait_until_rollback_is_reported(cluster)
    cluster.run("metadata", "restore", "--accept-metadata-loss",
                *(f"--lost-node={name}" for name in absent_names))
    volume = cluster.create_volume(MIB)
    # The restore waits for the returning nodes, which register only after it.
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start)
        cluster.run("metadata", "restore")
        start.result()
    assert [report["name"] for report in cluster.run_json("volume", "list")] == [volume.name]
