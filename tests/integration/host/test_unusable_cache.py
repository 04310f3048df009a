"""A host starts and stops whatever the state of its cache device."""

import fcntl
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faulty_disk import FaultyDisks
from known_bugs import expect_known_bug
from local_cluster import KIB, MIB, LocalCluster, run_program, wait_until
from namespaces import enter_namespace
from nbd_client import verify_bytes, write_bytes
from test_cache_device import get_device_path, overwrite_start, wait_until_reported_failed


@pytest.mark.parametrize(
    "fault", ["size_zero", "absent", "no_space", "lock_of_dead_process", "changed_shards"])
def test_host_serves_without_an_unusable_device(
    unstarted_cluster: LocalCluster, fault: str
) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 2, "--destage-delay", "1h")
    data = os.urandom(MIB)
    volume = cluster.create_volume(4 * MIB).attach()
    write_bytes(volume.nbd_uri, data)
    path = get_device_path(cluster, "host0")
    config_path = Path(cluster.get_nodes()["host0"]["config_file"])
    config = config_path.read_text()
    cluster.kill_nodes(["host0"])
    with path.open("rb") as device:
        if fault == "size_zero":
            os.truncate(path, 0)
        elif fault == "lock_of_dead_process":
            # The open file keeps the lock, as the kernel does for the operations of a hung device.
            subprocess.run(["flock", "0"], stdin=device, check=True)
        elif fault == "changed_shards":
            config = config.replace("shards = 2", "shards = 1")
            overwrite_start(path, 64 * KIB)
        else:
            path = Path("/dev/shm") / f"twinblk-{volume.name}"
            size = 'size = "1000TiB"' if fault == "no_space" else ""
            config = re.sub("^size = .*$", f'path = "{path}"\n{size}', config, flags=re.MULTILINE)
            config = config.replace("data_directory", "state_directory")
        config_path.write_text(config)

        cluster.start_node("host0")
        wait_until_reported_failed(cluster, "host0", path)
        write_bytes(volume.nbd_uri, data, len(data))
        verify_bytes(volume.nbd_uri, data + data)
    if fault == "lock_of_dead_process":
        cluster.wait_until_healthy()
        verify_bytes(volume.nbd_uri, data + data)


def test_lock_on_another_file_system_is_not_taken_for_that_of_the_device(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    path = get_device_path(cluster, "host0")
    cluster.kill_nodes(["host0"])
    file_paths = [tmp_path / name / "file" for name in ("device", "other")]
    with enter_namespace("mnt"):
        for file_path in file_paths:
            file_path.parent.mkdir()
            run_program("mount", "-t", "tmpfs", "tmpfs", file_path.parent)
            file_path.touch()
        assert file_paths[0].stat().st_ino == file_paths[1].stat().st_ino
        path.unlink()
        path.symlink_to(file_paths[0])
        with path.open("rb") as device, file_paths[1].open("rb") as other:
            subprocess.run(["flock", "0"], stdin=device, check=True)
            fcntl.flock(other, fcntl.LOCK_EX)

            cluster.start_node("host0")

            wait_until_reported_failed(cluster, "host0", path)


def test_lock_of_a_running_prober_does_not_hide_that_of_a_dead_process(
    cluster: LocalCluster,
) -> None:
    path = get_device_path(cluster, "host0")
    cluster.kill_nodes(["host0"])
    with path.open("rb") as device, path.open("rb") as probed_device:
        subprocess.run(["flock", "--shared", "0"], stdin=device, check=True)
        fcntl.flock(probed_device, fcntl.LOCK_SH)

        cluster.start_node("host0")

        wait_until_reported_failed(cluster, "host0", path)


def test_stop_abandons_the_operations_of_a_hung_device(
    unstarted_cluster: LocalCluster, faulty_disks: FaultyDisks
) -> None:
    cluster = unstarted_cluster
    cluster.start()
    faulty_disks.move_nodes(["host0"])
    volume = cluster.create_volume(4 * MIB).attach()
    data = os.urandom(4 * KIB)
    write_bytes(volume.nbd_uri, data)
    volume.destage()
    disk = faulty_disks["host0"]
    disk.hold_operations(["read"])

    def has_held_read() -> bool:
        verify_bytes(volume.nbd_uri, data)
        return disk.get_fault_count() > 0

    wait_until(has_held_read, "a read of the cache hangs")
    # The link disappears when the process exits, even while a kernel thread of it still waits.
    executable = Path(f"/proc/{cluster.get_pids()['host0']}/exe")
    cluster.signal_nodes(["host0"], signal.SIGTERM)
    wait_until(lambda: not executable.exists(), "host0 exits")


def test_host_starts_although_opening_its_device_hangs(cluster: LocalCluster) -> None:
    path = get_device_path(cluster, "host0")
    cluster.kill_nodes(["host0"])
    with path.open("rb") as device:
        # A lease blocks an open for writing for 45 s. SIGURG, which announces that, is ignored.
        fcntl.fcntl(device, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(device, fcntl.F_SETLEASE, fcntl.F_RDLCK)

        cluster.start_node("host0")

        wait_until_reported_failed(cluster, "host0", path)
    cluster.wait_until_healthy()


def test_host_starts_although_its_state_directory_hangs(cluster: LocalCluster) -> None:
    cluster.kill_nodes(["host0"])
    log_path = cluster.directory / "host0/node.log"
    start_count = log_path.read_text().count("is serving with")
    with next((cluster.directory / "host0").rglob("metadata.lock")).open("rb") as lock_file:
        fcntl.fcntl(lock_file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(lock_file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        with ThreadPoolExecutor() as executor:
            start = executor.submit(cluster.start_node, "host0")
            wait_until(lambda: fcntl.fcntl(lock_file, fcntl.F_GETLEASE) == fcntl.F_UNLCK,
                       "host0 waits for its state directory")
            cluster.create_volume(MIB).attach("host1")
            has_started = log_path.read_text().count("is serving with") > start_count
            fcntl.fcntl(lock_file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            start.result()
    cluster.wait_until_healthy()
    with expect_known_bug("hung_state_directory_blocks_start"):
        assert has_started
