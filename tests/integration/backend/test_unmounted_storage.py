"""Storage nodes that start before their file systems are mounted."""

import shutil
from pathlib import Path

from local_cluster import MIB, LocalCluster, run_program, wait_until
from namespaces import enter_namespace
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


def test_drive_beneath_a_mount_point_is_not_used(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3)
    mount_point = Path(cluster.get_nodes()["storage0"]["data_directory"])
    cluster.kill_nodes(["storage0"])
    file_system = mount_point.rename(mount_point.with_suffix(".disk"))
    mount_point.mkdir(mode=0o700)

    def start_with_mount() -> None:
        with enter_namespace("mnt"):
            run_program("mount", "--bind", file_system, mount_point)
            cluster.start_node("storage0")
        cluster.wait_until_healthy()

    start_with_mount()
    cluster.kill_nodes(["storage0"])
    cluster.start_node("storage0")
    wait_until(
        lambda: "storage0 has no file system mounted at" in str(cluster.run_json("status")),
        "status names the missing mount",
    )
    assert [drive["state"] for drive in cluster.run_json("drive", "list", "storage0")] == [
        "missing"
    ]
    cluster.kill_nodes(["storage0"])
    start_with_mount()
