"""A host starts without a cache device that has failed, but refuses one that is the wrong one."""

import fcntl
import os
import shutil
import stat
from pathlib import Path

import pytest

from local_cluster import KIB, MIB, LocalCluster, run_program, wait_until
from nbd_client import verify_bytes, write_bytes
from volume_state import pause_copies_of_new_write


def get_device_path(cluster: LocalCluster, host: str) -> Path:
    return Path(cluster.get_nodes()[host]["data_directory"]) / "cache.device"


def overwrite_start(path: Path, size_bytes: int) -> None:
    with path.open("r+b") as device:
        device.write(os.urandom(size_bytes))


def make_unopenable(path: Path) -> None:
    """open() fails with ENXIO on a socket's inode, as on the node of a detached disk."""
    path.rename(path.with_suffix(".saved"))
    os.mknod(path, stat.S_IFSOCK | 0o600)


def wait_until_reported_failed(cluster: LocalCluster, host: str, path: Path) -> None:
    def is_reported() -> bool:
        nodes = cluster.run_json("status")["nodes"]
        return any(node["name"] == host and node["state"] == "failed" for node in nodes)

    wait_until(is_reported, f"status reports {host} as failed")
    status = cluster.run("status").stdout
    assert f"cannot use device {path}" in status, status


@pytest.mark.sanitize
@pytest.mark.parametrize("fault", ["open_error", "corrupt_labels"])
def test_host_serves_without_a_failed_device(unstarted_cluster: LocalCluster, fault: str) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 2, "--destage-delay", "1h")
    contents = [os.urandom(2 * MIB) for _ in range(2)]
    volumes = [cluster.create_volume(4 * MIB).attach() for _ in contents]
    for volume, data in zip(volumes, contents):
        write_bytes(volume.nbd_uri, data)
    path = get_device_path(cluster, "host0")
    cluster.kill_nodes(["host0"])
    if fault == "open_error":
        make_unopenable(path)
    else:
        overwrite_start(path, 64 * KIB)

    cluster.start_node("host0")
    wait_until_reported_failed(cluster, "host0", path)
    for volume, data in zip(volumes, contents):
        verify_bytes(volume.nbd_uri, data)
        write_bytes(volume.nbd_uri, data, len(data))
        verify_bytes(volume.nbd_uri, data + data)

    cluster.kill_nodes(["host0"])
    cluster.erase_data_directory("host0")
    cluster.start()
    cluster.wait_until_healthy()
    for volume, data in zip(volumes, contents):
        verify_bytes(volume.nbd_uri, data + data)


def test_volume_recovers_when_both_unreadable_devices_return(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--destage-delay", "1h")
    data = os.urandom(MIB)
    volume = cluster.create_volume(len(data)).attach()
    hosts = pause_copies_of_new_write(volume, data)
    paths = {host: get_device_path(cluster, host) for host in hosts}
    cluster.kill_nodes(cluster.get_nodes("host"))
    for host, path in paths.items():
        make_unopenable(path)
        cluster.start_node(host)
        wait_until_reported_failed(cluster, host, path)
    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")

    cluster.kill_nodes(hosts)
    for path in paths.values():
        path.with_suffix(".saved").replace(path)
    cluster.start()
    cluster.wait_until_healthy()
    verify_bytes(volume.nbd_uri, data)


def test_host_refuses_a_wrong_or_locked_device(cluster: LocalCluster) -> None:
    def assert_refused(expected_message: str) -> None:
        result = cluster.run("cluster", "start", cluster.directory, "host0", expected_exit_code=1)
        assert expected_message in result.stderr
        assert cluster.get_pids()["host0"] is None

    path = get_device_path(cluster, "host0")
    cluster.kill_nodes(["host0"])
    with path.open("rb") as device:
        fcntl.flock(device, fcntl.LOCK_EX)
        assert_refused("is in use")
    shutil.copyfile(get_device_path(cluster, "host1"), path)
    assert_refused('labelled node_name="host1"')
    overwrite_start(path, MIB)
    assert_refused("no valid twinblk label")
    path.unlink()
    path.mkdir()
    assert_refused("Is a directory")


def test_block_device_is_exclusive_but_admits_the_lock_of_udev(cluster: LocalCluster) -> None:
    path = get_device_path(cluster, "host0")
    cluster.kill_nodes(["host0"])
    image_path = path.rename(path.with_suffix(".image"))
    result = run_program("/sbin/losetup", "--find", "--show", image_path, expected_exit_code=None)
    if result.returncode != 0:
        pytest.skip(f"a loop device needs root: {result.stderr}")
    with open(result.stdout.strip(), "rb") as device:
        run_program("/sbin/losetup", "--detach", device.name)  # It takes effect at the last close.
        path.symlink_to(device.name)
        cluster.start_node("host0")
        cluster.wait_until_healthy()

        fcntl.flock(device, fcntl.LOCK_SH | fcntl.LOCK_NB)

        with pytest.raises(OSError, match="busy"):
            os.open(path, os.O_RDWR | os.O_EXCL)
