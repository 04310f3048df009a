"""Only audited commands depend on the reader of a daemon's standard error."""

import fcntl
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from local_cluster import BINARY, MIB, LocalCluster, run_program, wait_until
from namespaces import enter_namespace
from nbd_client import verify_bytes, write_bytes


@contextmanager
def restart_with_full_pipe(cluster: LocalCluster, name: str) -> Iterator[subprocess.Popen[bytes]]:
    node = cluster.get_nodes()[name]
    cluster.kill_nodes([name])
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    process = subprocess.Popen([BINARY, node["role"], "--config", node["config_file"]],
                               stderr=write_end)
    try:
        yield process
    finally:
        process.kill()
        process.wait()
        os.close(read_end)
        os.close(write_end)


def wait_for_audit_problem(cluster: LocalCluster) -> dict[str, Any]:
    """Returns the status once the manager's log is its only problem."""
    status: dict[str, Any] = {}

    def is_only_problem() -> bool:
        status.update(json.loads(
            cluster.run("status", "--json", expected_exit_code=None).stdout or "{}"))
        return ["cannot be audited" in problem for problem in status.get("problems", [])] == [True]

    wait_until(is_only_problem, "the status names only the manager's log")
    return status


def test_host_serves_and_stops_while_its_log_pipe_is_full(cluster: LocalCluster) -> None:
    with restart_with_full_pipe(cluster, "host0") as host:
        cluster.wait_until_healthy()
        volume = cluster.create_volume(MIB).attach()
        write_bytes(volume.nbd_uri, b"data")
        verify_bytes(volume.nbd_uri, b"data")
        host.terminate()
        assert host.wait(timeout=120) == 0


def test_manager_with_a_full_log_pipe_runs_no_command(cluster: LocalCluster) -> None:
    with restart_with_full_pipe(cluster, "manager0"):
        def is_refused() -> bool:
            result = cluster.run("volume", "create", "unaudited", "--size", MIB, "--iops", 500,
                                 "--timeout", 2, expected_exit_code=1)
            return "cannot be audited" in result.stderr

        wait_until(is_refused, "the manager names the cause")
        status = wait_for_audit_problem(cluster)
        assert (status["health"], status["volume_count"]) == ("degraded", 0)


def test_commands_wait_for_an_absent_log_reader(cluster: LocalCluster, tmp_path: Path) -> None:
    config_path = cluster.get_nodes()["manager0"]["config_file"]
    cluster.kill_nodes(["manager0"])
    log_path = tmp_path / "log"
    os.mkfifo(log_path)
    with open(log_path, "r+b", buffering=0), open(log_path, "wb") as writer:
        manager = subprocess.Popen([BINARY, "manager", "--config", config_path], stderr=writer)
    try:
        wait_for_audit_problem(cluster)
        cluster.run("volume", "delete", "absent", "--timeout", 2, expected_exit_code=1)
        text = bytearray()
        with open(os.open(log_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
            def has_text(expected: bytes) -> bool:
                text.extend(reader.read() or b"")
                return expected in text

            wait_until(lambda: has_text(b"listening on"), "the manager repeats its write")
            cluster.create_volume(MIB)
            assert has_text(b"method=CreateVolume")
            cluster.wait_until_healthy()
    finally:
        manager.kill()
        manager.wait()


def test_manager_with_a_full_log_device_runs_no_command(cluster: LocalCluster) -> None:
    config_path = cluster.get_nodes()["manager0"]["config_file"]
    cluster.kill_nodes(["manager0"])
    with open("/dev/full", "wb") as log:
        manager = subprocess.Popen([BINARY, "manager", "--config", config_path], stderr=log)
    try:
        wait_for_audit_problem(cluster)
        cluster.run("volume", "create", "unaudited", "--size", MIB, "--iops", 500, "--timeout", 2,
                    expected_exit_code=1)
        volume_count = cluster.run_json("status")["volume_count"]
    finally:
        manager.kill()
        manager.wait()
    assert volume_count == 0


def test_commands_on_a_full_file_system_are_audited(cluster: LocalCluster, tmp_path: Path) -> None:
    config_path = cluster.get_nodes()["manager0"]["config_file"]
    cluster.kill_nodes(["manager0"])
    with enter_namespace("mnt"):
        run_program("mount", "-t", "tmpfs", "-o", f"size={4 * MIB}", "tmpfs", tmp_path)
        for name in ("first", "after-restart"):
            with open(tmp_path / "log", "ab") as log:
                manager = subprocess.Popen([BINARY, "manager", "--config", config_path], stderr=log)
            try:
                cluster.wait_until_healthy()
                if name == "first":
                    os.truncate(tmp_path / "log", 0)
                    wait_until(lambda: (tmp_path / "log").stat().st_blocks * 512 >= MIB,
                               "the space returns after a rotation")
                with pytest.raises(OSError, match="No space"):
                    (tmp_path / name).write_bytes(bytes(4 * MIB))
                # These lines exceed the rest of the log's last page.
                for index in range(4):
                    cluster.create_volume(MIB, f"{name}{index}").delete()
            finally:
                manager.kill()
                manager.wait()
            assert f'DeleteVolume request={{ name: "{name}3" ' in (tmp_path / "log").read_text()
