"""A refused clone does not prove that its image still exists."""

from known_bugs import expect_known_bug
from local_cluster import MIB, LocalCluster
from nbd_client import write_bytes
from test_metadata_backup import wait_until_rollback_is_reported


def test_repeated_restore_does_not_complete_a_deleted_image(cluster: LocalCluster) -> None:
    source = cluster.create_volume(MIB).attach()
    write_bytes(source.nbd_uri, b"A" * MIB)
    cluster.run("image", "create", "base", "--from-volume", source.name)
    clone = cluster.create_clone("base")
    backup_path = cluster.directory / "backup"
    cluster.run("metadata", "backup", backup_path)
    clone.delete()
    cluster.run("image", "delete", "base")

    storage_names = list(cluster.get_nodes("storage"))
    cluster.kill_nodes(["etcd0", *storage_names])
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    wait_until_rollback_is_reported(cluster)
    options = [f"--lost-node={name}" for name in storage_names]
    report = cluster.run_json("metadata", "restore", backup_path, *options)
    assert clone.name in report["refused_volumes"]
    assert [image["state"] for image in cluster.run_json("image", "list")] == ["incomplete"]

    cluster.run("metadata", "restore", *options)
    states = [image["state"] for image in cluster.run_json("image", "list")]
    with expect_known_bug("restore_completes_deleted_image"):
        assert "ready" not in states
