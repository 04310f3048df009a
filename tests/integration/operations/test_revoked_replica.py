"""A lift needs the metadata replica of a storage node that its refusal has revoked again."""

from local_cluster import MIB, LocalCluster, wait_until
from test_ended_access import has_stored_revocation, start_before_manager


def test_lift_admits_a_storage_node_that_completes_its_quorum(
        unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3)
    cluster.create_volume(MIB)
    backup_path = cluster.directory / "cluster.backup"
    cluster.run("certificate", "revoke", "storage1")
    cluster.run("metadata", "backup", backup_path)
    wait_until(lambda: has_stored_revocation(cluster, "manager0", "storage1"), "it is stored")
    cluster.run("certificate", "reinstate", "storage1")
    wait_until(lambda: not has_stored_revocation(cluster, "manager0", "storage1"), "it is erased")
    cluster.wait_until_healthy()
    names = ["storage0", "storage1", "storage2"]
    # Only storage0 and storage1 confirm this command.
    cluster.kill_nodes(["storage2"])
    cluster.run("certificate", "revoke", "former")
    cluster.kill_nodes(["storage0", "storage1", "etcd0", "manager0"])
    cluster.erase_data_directory("etcd0")
    journals = {path: path.read_bytes()
                for path in cluster.directory.glob("storage[01]/*/metadata-*.journal")}
    for path in list(cluster.directory.glob("storage*/*/metadata-*.journal")):
        path.unlink()
    start_before_manager(cluster, ["etcd0", *names])
    assert cluster.run_json("metadata", "restore", backup_path)["refused_volumes"]
    assert {"name": "storage1"} in cluster.run_json("certificate", "list-revoked")

    cluster.kill_nodes([*names, "manager0"])
    for path, contents in journals.items():
        path.write_bytes(contents)
    start_before_manager(cluster, names)
    lift = cluster.run_json("metadata", "restore", backup_path, "--timeout", "30s")
    assert not lift["refused_volumes"]
    assert cluster.run_json("certificate", "list-revoked") == [{"name": "former"}]
