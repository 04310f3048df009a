"""`twinblk volume map` and `unmap`. test_csi.py covers growth, host restarts and fencing."""

import mmap
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest

from driver_installation import find_server_pid
from known_bugs import expect_known_bug
from local_cluster import (BINARY, MIB, LocalCluster, Volume, create_client_config, run_program,
                           wait_until)
from namespaces import enter_namespace
from nbd_client import verify_bytes
from volume_state import pause_and_wait

RELEASE_SCRIPT = Path(__file__).parents[3] / "packaging/release-mappings"


class Mapping:
    def __init__(self, volume: Volume, state_directory: Path) -> None:
        self.volume = volume
        self.directory = state_directory / volume.name

    def run_command(self, command: str, *options: str, expected_exit_code: int = 0) -> str:
        result = self.volume.cluster.run(
            "volume", command, self.volume.name, *options, "--state-directory",
            self.directory.parent, expected_exit_code=expected_exit_code)
        return (result.stdout + result.stderr).strip()


@pytest.fixture
def mapping(shared_cluster: LocalCluster, tmp_path: Path) -> Iterator[Mapping]:
    with enter_namespace("mnt"):
        unmapped = Mapping(shared_cluster.create_volume(16 * MIB), tmp_path)
        yield unmapped
        unmapped.run_command("unmap")
        assert not unmapped.directory.exists()


@pytest.mark.sanitize
def test_device_writes_and_discards_and_is_kept_while_open(mapping: Mapping) -> None:
    assert "pass --host" in mapping.run_command("map", expected_exit_code=1)
    device = mapping.run_command("map", "--host", "host0")
    assert mapping.run_command("map") == device
    assert "attached to host0" in mapping.run_command("map", "--host=host1", expected_exit_code=1)
    data = os.urandom(2 * MIB)
    with open(device, "wb") as file:
        file.write(data)
        assert "is in use" in mapping.run_command("unmap", expected_exit_code=1)
    run_program("blkdiscard", "--force", "--offset", MIB, "--length", MIB, device)
    assert "Unmapped" in mapping.run_command("unmap")
    assert "is not mapped" in mapping.run_command("unmap")
    verify_bytes(mapping.volume.get_report()["nbd_uri"], data[:MIB] + bytes(MIB))


def test_shutdown_script_unmounts_a_file_system_once_it_is_unused(
    mapping: Mapping, tmp_path_factory: pytest.TempPathFactory,
) -> None:
    def release_mappings(timeout_seconds: int, expected_exit_code: int) -> str:
        return run_program(RELEASE_SCRIPT, mapping.directory.parent, timeout_seconds,
                           env=os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"},
                           expected_exit_code=expected_exit_code).stderr

    mount_point = tmp_path_factory.mktemp("mount")
    device = mapping.run_command("map", "--host", "host0")
    run_program("mkfs.ext4", "-q", device)
    run_program("mount", device, mount_point)
    data = os.urandom(MIB)
    (mount_point / "file").write_bytes(data)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=mount_point):
        assert "is in use" in release_mappings(0, expected_exit_code=1)
    with subprocess.Popen(["sh", "-c", "sleep 1; cp file copy"], cwd=mount_point):
        release_mappings(60, expected_exit_code=0)
    assert not mapping.directory.exists() and not mount_point.is_mount()
    run_program("mount", mapping.run_command("map"), mount_point)
    assert (mount_point / "copy").read_bytes() == data
    release_mappings(60, expected_exit_code=0)


def test_map_cancels_a_removal_that_waits_for_the_last_close(mapping: Mapping) -> None:
    device = Path(mapping.run_command("map", "--host", "host0"))
    with device.open("rb"):
        run_program("losetup", "--detach", device)
        assert mapping.run_command("map") == str(device)
        assert Path(f"/sys/block/{device.name}/loop/autoclear").read_text() == "0\n"


def test_growth_reaches_a_device_that_is_being_written(mapping: Mapping) -> None:
    device = mapping.run_command("map", "--host", "host0")
    cluster, name = mapping.volume.cluster, mapping.volume.name
    cluster.run("volume", "update", name, "--iops", 10000)
    with subprocess.Popen(
        ["fio", "--name=writer", f"--filename={device}", "--rw=randwrite", "--size=1M", "--thread",
         "--direct=1", "--ioengine=libaio", "--iodepth=16", "--time_based", "--runtime=600"],
        stdout=subprocess.DEVNULL,
    ) as writer, open(os.open(device, os.O_RDONLY | os.O_DIRECT), "rb") as reader:
        try:
            for size_bytes in range(17 * MIB, 77 * MIB, MIB):
                cluster.run("volume", "update", name, "--size", size_bytes)
                mapping.run_command("map")
                assert os.preadv(reader.fileno(), [mmap.mmap(-1, 4096)], size_bytes - 4096) == 4096
            assert writer.poll() is None
        finally:
            writer.kill()


@pytest.mark.parametrize("event", ["detach", "server_crash"])
def test_broken_mapping_fails_requests_and_is_replaced(mapping: Mapping, event: str) -> None:
    device = Path(mapping.run_command("map", "--host", "host0"))
    data = os.urandom(MIB)
    with device.open("wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())
    if event == "detach":
        mapping.volume.detach()
    else:
        os.kill(find_server_pid(mapping.directory), signal.SIGKILL)
    run_program("dd", f"if={device}", "iflag=direct", "count=1", expected_exit_code=1)
    assert Path(mapping.run_command("map", "--host", "host0")).read_bytes()[:MIB] == data


def test_mapped_destination_waits_for_its_host_and_fails_after_an_abort(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    volume = cluster.create_volume(16 * MIB).attach("host0")
    uri = cluster.run_json("volume", "migrate", volume.name, "--to", "host1")["nbd_uri"]
    mapping = Mapping(volume, tmp_path)
    with enter_namespace("mnt"):
        device = mapping.run_command("map", "--nbd-uri", uri)
        read_command = ["dd", f"if={device}", "of=/dev/null", "iflag=direct", "count=1"]
        try:
            cluster.kill_nodes(["host1"])
            with subprocess.Popen(read_command) as reader:
                with pytest.raises(subprocess.TimeoutExpired):
                    reader.wait(timeout=2)
                cluster.start_node("host1")
            assert reader.returncode == 0
            cluster.run("volume", "migrate", volume.name, "--abort")
            cluster.kill_nodes(["host1"])
            run_program(*read_command, expected_exit_code=1)
        finally:
            mapping.run_command("unmap")


def test_map_ends_at_its_timeout_while_the_host_is_paused(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    mapping = Mapping(cluster.create_volume(MIB).attach("host0"), tmp_path)
    with enter_namespace("mnt"):
        pause_and_wait(cluster, ["host0"])
        try:
            assert "has not answered" in mapping.run_command(
                "map", "--nbd-uri", mapping.volume.nbd_uri, "--timeout", "2", expected_exit_code=1)
        finally:
            cluster.signal_nodes(["host0"], signal.SIGCONT)


@pytest.mark.parametrize("passes_host", [True, False])
def test_ended_mapping_fails_during_a_migration_between_other_hosts(
    mapping: Mapping, passes_host: bool
) -> None:
    volume = mapping.volume.attach("host0")
    device = mapping.run_command(
        "map", *(("--host", "host0") if passes_host else ("--nbd-uri", volume.nbd_uri)))
    volume.attach("host1", "--force")
    volume.cluster.run("volume", "migrate", volume.name, "--to", "host2")
    with subprocess.Popen(["dd", f"if={device}", "iflag=direct", "count=1"]) as reader:
        try:
            assert reader.wait(timeout=60) == 1
        finally:
            volume.detach()


def test_stalled_mapping_answers_stat(cluster: LocalCluster, tmp_path: Path) -> None:
    mapping = Mapping(cluster.create_volume(16 * MIB).attach("host0"), tmp_path)
    with enter_namespace("mnt"), ExitStack() as stack:
        device = Path(mapping.run_command("map"))
        stack.callback(mapping.run_command, "unmap")
        threads = Path(f"/proc/{find_server_pid(mapping.directory)}/task")
        descriptor = os.open(device, os.O_RDONLY | os.O_DIRECT)
        stack.callback(os.close, descriptor)
        executor = stack.enter_context(ThreadPoolExecutor(34))
        pause_and_wait(cluster, ["host0"])
        stack.callback(cluster.signal_nodes, ["host0"], signal.SIGCONT)
        for index in range(32):
            executor.submit(os.preadv, descriptor, [mmap.mmap(-1, 4096)], index * 65536)
        wait_until(lambda: len(list(threads.iterdir())) > 10, "ten requests wait")
        time.sleep(0.5)  # The last thread takes its request.
        assert executor.submit((mapping.directory / "disk").stat).result(10).st_size == 16 * MIB
        unmap = executor.submit(mapping.run_command, "unmap", expected_exit_code=1)
        assert "is in use; unmount or close it" in unmap.result(20)


@pytest.mark.parametrize("role", ["admin", "read-only"])
def test_mapping_waits_while_a_manager_answers_from_an_emptied_etcd(
    cluster: LocalCluster, tmp_path: Path, role: str
) -> None:
    mapping = Mapping(cluster.create_volume(MIB).attach("host0"), tmp_path)
    config = create_client_config(cluster, "mapper", role)
    with enter_namespace("mnt"), ExitStack() as stack:
        device = mapping.run_command("map", "--config", str(config))
        stack.callback(mapping.run_command, "unmap")
        cluster.kill_nodes(cluster.get_nodes())
        cluster.erase_data_directory("etcd0")
        cluster.start_node("etcd0")
        cluster.start_node("manager0")
        assert mapping.volume.name not in cluster.run("volume", "list").stdout
        with subprocess.Popen(["dd", f"if={device}", "iflag=direct", "count=1"]) as reader:
            time.sleep(2)
            has_failed = reader.poll() is not None
            os.kill(find_server_pid(mapping.directory), signal.SIGKILL)
    assert not has_failed


@pytest.mark.parametrize("host_outage", ["none", "after_the_end", "during_the_end"])
def test_ended_mapping_fails_while_no_manager_answers(
    cluster: LocalCluster, tmp_path: Path, host_outage: str
) -> None:
    mapping = Mapping(cluster.create_volume(MIB).attach("host0"), tmp_path)
    with enter_namespace("mnt"), ExitStack() as stack:
        device = mapping.run_command("map")
        stack.callback(mapping.run_command, "unmap")
        if host_outage == "during_the_end":
            cluster.kill_nodes(["host0"])
            mapping.volume.attach("host1", "--force")
        else:
            mapping.volume.detach()
        if host_outage == "after_the_end":
            wait_until(lambda: list((cluster.directory / "host0").rglob("*.ended")),
                       "host0 has ended the export")
            cluster.kill_nodes(["host0"])
        if host_outage != "none":
            cluster.start_node("host0")
            cluster.wait_until_healthy()
        cluster.kill_nodes(["manager0"])
        with subprocess.Popen(["dd", f"if={device}", "iflag=direct", "count=1"]) as reader:
            time.sleep(2)
            has_failed = reader.poll() is not None
            cluster.start_node("manager0")
            assert reader.wait(timeout=60) == 1
    with (expect_known_bug("mapping_that_ended_during_an_outage_waits_for_a_manager")
          if host_outage == "during_the_end" else nullcontext()):
        assert has_failed


def test_ended_mapping_fails_during_a_later_migration_from_its_host(mapping: Mapping) -> None:
    volume = mapping.volume
    device = mapping.run_command("map", "--host", "host0")
    volume.detach()
    volume.attach("host0")
    volume.cluster.run("volume", "migrate", volume.name, "--to", "host1")
    volume.cluster.run("volume", "migrate", volume.name, "--commit")
    with subprocess.Popen(["dd", f"if={device}", "iflag=direct", "count=1"]) as reader:
        try:
            assert reader.wait(timeout=20) == 1
        finally:
            volume.detach()


def test_mapped_snapshot_waits_for_its_host_and_fails_after_its_detach(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    mapping = Mapping(cluster.create_volume(MIB), tmp_path)
    name = f"{mapping.volume.name}@a"
    cluster.run("snapshot", "create", name)
    uri = cluster.run_json("snapshot", "attach", name, "--host", "host0")["nbd_uri"]
    with enter_namespace("mnt"), ExitStack() as stack:
        stack.callback(mapping.run_command, "unmap")
        assert "export's name" in mapping.run_command(
            "map", "--nbd-uri", "nbd+unix:///" + uri[uri.index("?"):], expected_exit_code=2)
        device = mapping.run_command("map", "--nbd-uri", uri)
        read_command = ["dd", f"if={device}", "of=/dev/null", "iflag=direct", "count=1"]
        cluster.run("snapshot", "attach", name, "--host", "host1")
        mapping.volume.delete()
        cluster.kill_nodes(["host0"])
        with subprocess.Popen(read_command) as reader:
            with pytest.raises(subprocess.TimeoutExpired):
                reader.wait(timeout=2)
            cluster.start_node("host0")
        assert reader.returncode == 0
        cluster.run("snapshot", "detach", name, "--host", "host0")
        cluster.kill_nodes(["host0"])
        run_program(*read_command, expected_exit_code=1)
