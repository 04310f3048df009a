"""A restore enforces the revocations of the history that it restores."""

import shutil
from pathlib import Path

from local_cluster import MIB, LocalCluster, wait_until


def test_rolled_back_revocation_does_not_keep_a_node_from_reporting(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster.run("certificate", "revoke", "host2")
    etcd_directory = Path(cluster.get_nodes()["etcd0"]["data_directory"])
    cluster.kill_nodes(["etcd0"])
    shutil.copytree(etcd_directory, scratch_directory / "etcd")
    cluster.start_node("etcd0")
    cluster.run("certificate", "reinstate", "host2")
    cluster.create_volume(MIB).attach("host2")

    cluster.kill_nodes(["etcd0", "manager0"])
    cluster.erase_data_directory("manager0")
    shutil.rmtree(etcd_directory)
    shutil.copytree(scratch_directory / "etcd", etcd_directory)
    cluster.run("cluster", "up", cluster.directory, expected_exit_code=None)
    wait_until(
        lambda: "twinblk metadata restore"
        in cluster.run("volume", "list", "--timeout", "2s", expected_exit_code=None).stderr,
        "the rollback is reported",
    )
    assert cluster.run_json("metadata", "restore", "--timeout", "60s")["refused_volumes"] == []
    cluster.wait_until_healthy()
