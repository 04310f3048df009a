"""Storage nodes that start before their file systems are mounted."""

import shutil
from pathlib import Path

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import verify_bytes, write_bytes


def test_writes_during_the_absence_survive_the_return(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3)
    volume = cluster.create_volume(16 * MIB).attach()
    write_bytes(volume.nbd_uri, b"a" * 8192)
    volume.destage()
    directories = {
        name: Path(node["data_directory"]) for name, node in cluster.get_nodes("storage").items()
    }

    cluster.kill_nodes(directories)
    for name, directory in directories.items():
        directory.rename(directory.with_suffix(".absent"))
        cluster.start_node(name)
    write_bytes(volume.nbd_uri, b"b" * 4096)
    cluster.run("volume", "destage", volume.name, "--timeout", "3s", expected_exit_code=1)
    assert volume.get_report()["dirty_bytes"] == 4096
    wait_until(
        lambda: "check the mounts" in str(cluster.run_json("status")),
        "status names the cause",
    )

    cluster.kill_nodes(directories)
    for name, directory in directories.items():
        shutil.rmtree(directory)
        directory.with_suffix(".absent").rename(directory)
        cluster.start_node(name)
    cluster.wait_until_healthy()
    volume.destage()
    volume.detach()
    verify_bytes(volume.attach("host1").nbd_uri, b"b" * 4096 + b"a" * 4096)
