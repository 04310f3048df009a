"""Drives leave a stripe cluster, and a restore of an old backup finds the groups that it lacks."""

import os
from pathlib import Path

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import verify_bytes, write_bytes


def test_data_outlasts_a_drive_removal_a_restore_and_an_emptied_node(
    unstarted_cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-drives", 2, "--storage-shards", 1)
    volume = cluster.create_volume(16 * MIB).attach()
    data = os.urandom(16 * MIB)
    write_bytes(volume.nbd_uri, data)
    volume.detach()
    backup_path = scratch_directory / "cluster.backup"
    cluster.run("metadata", "backup", backup_path)

    assert len(cluster.run_json("drive", "list")) == 8
    drive_id = cluster.run_json("drive", "list", "storage1")[0]["id"]
    refusal = cluster.run("drive", "drain", "storage2", drive_id, expected_exit_code=1)
    assert f"storage2 has no drive {drive_id}" in refusal.stderr
    removed = cluster.run_json("drive", "remove", "storage1", drive_id)
    assert (removed["state"], removed["group_count"]) == ("removed", 0)

    cluster.kill_nodes(["etcd0"])
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    wait_until(
        lambda: "twinblk metadata restore" in cluster.run("status", expected_exit_code=None).stdout,
        "the emptied etcd is reported",
    )
    assert cluster.run_json("metadata", "restore", backup_path)["refused_volumes"] == []
    cluster.wait_until_healthy()

    cluster.kill_nodes(["storage2"])
    status = cluster.run_json("status")
    assert status["health"] == "degraded"
    assert any("storage node storage2 is unavailable" in line for line in status["problems"])
    cluster.erase_data_directory("storage2")
    cluster.start_node("storage2")
    cluster.wait_until_healthy()
    cluster.kill_nodes(["storage1"])
    verify_bytes(volume.attach("host1").nbd_uri, data)
