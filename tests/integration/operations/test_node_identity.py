"""I25: two processes with one node's name, and a cache device that is absent for one start."""

import re
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd
import pytest

from isolated_cluster import IsolatedCluster
from local_cluster import BINARY, MIB, LocalCluster, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes

CONFIGURATION_EXIT_CODE = 2
OPTIONS = ("--host-shards", 1, "--storage-shards", 1, "--destage-delay", "60s")


@contextmanager
def run_duplicate(
    cluster: LocalCluster, name: str, directory: Path
) -> Iterator["subprocess.Popen[bytes]"]:
    """Runs a node's configuration with another port and empty directories."""
    node = cluster.get_nodes()[name]
    original_path = Path(node["config_file"])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    values = {
        "listen_address": f"127.0.0.1:{port}", "advertised_address": f"127.0.0.1:{port}",
        "data_directory": directory / "data", "state_directory": directory / "state",
        "socket_directory": directory / "sockets",
    }
    text = re.sub(r"^metrics_address = .*$", "", original_path.read_text(), flags=re.MULTILINE)
    for key, value in values.items():
        text = re.sub(rf"^{key} = .*$", f'{key} = "{value}"', text, flags=re.MULTILINE)
    config_path = original_path.with_name("duplicate.toml")
    config_path.write_text(text)
    with (directory / "node.log").open("w") as log:
        process = subprocess.Popen([BINARY, node["role"], "--config", config_path], stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@pytest.fixture
def duplicate_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Short enough for socket paths."""
    directory = tmp_path_factory.mktemp("d")
    yield directory
    shutil.rmtree(directory)


@pytest.mark.parametrize("name", ["host0", "storage0"])
def test_duplicate_of_running_node_exits(
    unstarted_cluster: LocalCluster, duplicate_directory: Path, name: str
) -> None:
    cluster = unstarted_cluster
    cluster.start(*OPTIONS)
    pids = cluster.get_pids()
    with run_duplicate(cluster, name, duplicate_directory) as process:
        assert process.wait(timeout=60) == CONFIGURATION_EXIT_CODE
    assert f"node {name} is already running" in (duplicate_directory / "node.log").read_text()
    cluster.wait_until_healthy()
    assert cluster.get_pids() == pids


def test_duplicate_exits_although_no_manager_can_connect_to_the_running_host(
    isolated_cluster: IsolatedCluster, duplicate_directory: Path
) -> None:
    cluster = isolated_cluster
    cluster.start("--managers", 2, *OPTIONS)
    pids = cluster.get_pids()
    config = tomllib.loads((cluster.directory / "host0/node.toml").read_text())
    port = config["listen_address"].split(":")[1]
    cluster.cut_links(["host0"], cluster.get_nodes("manager"), f"tcp dport {port} drop")
    with run_duplicate(cluster, "host0", duplicate_directory) as process:
        assert process.wait(timeout=60) == CONFIGURATION_EXIT_CODE
    assert cluster.get_pids() == pids


def test_superseded_host_acknowledges_no_write_and_exits(
    unstarted_cluster: LocalCluster, duplicate_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start(*OPTIONS)
    volume = cluster.create_volume(16 * MIB).attach()
    with connect_nbd(volume.nbd_uri) as old_guest:
        old_guest.pwrite(b"a" * 4096, 0)
        cluster.signal_nodes(["host0"], signal.SIGSTOP)
        with run_duplicate(cluster, "host0", duplicate_directory):
            try:
                wait_until(
                    lambda: any(path.is_socket() for path in duplicate_directory.rglob("*")),
                    "a new export",
                )
                volume.attach("host0", "--force")
                verify_bytes(volume.nbd_uri, b"a" * 4096)
                write_bytes(volume.nbd_uri, b"b" * 4096)
                cookie = old_guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"c" * 4096)), 0)
            finally:
                cluster.signal_nodes(["host0"], signal.SIGCONT)
            wait_until(lambda: cluster.get_pids()["host0"] is None, "the old process exits", 60)
            with pytest.raises(nbd.Error):
                while not old_guest.aio_command_completed(cookie):
                    old_guest.poll(-1)
            verify_bytes(volume.nbd_uri, b"b" * 4096)
            cluster.wait_until_healthy()


def test_guest_of_replaced_machine_does_not_regain_its_export(
    unstarted_cluster: LocalCluster, duplicate_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start(*OPTIONS)
    volume = cluster.create_volume(16 * MIB).attach()
    old_uri = volume.nbd_uri
    write_bytes(old_uri, b"a" * 4096)
    cluster.kill_nodes(["host0"])
    with run_duplicate(cluster, "host0", duplicate_directory):
        wait_until(
            lambda: any(path.is_socket() for path in duplicate_directory.rglob("*")),
            "a new export",
        )
        write_bytes(volume.attach("host0", "--force").nbd_uri, b"b" * 4096)
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    volume.attach("host0")

    with pytest.raises(nbd.Error):
        write_bytes(old_uri, b"c" * 4096)
    verify_bytes(volume.nbd_uri, b"b" * 4096)


def test_volume_recovers_when_unmounted_cache_device_returns(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start(*OPTIONS)
    volume = cluster.create_volume(16 * MIB).attach()
    write_bytes(volume.nbd_uri, b"a" * 4096)
    hosts = volume.get_report()["copy_hosts"]
    cluster.signal_nodes(hosts, signal.SIGSTOP)
    cluster.kill_nodes(hosts)

    mount_point = Path(cluster.get_nodes()[hosts[0]]["data_directory"])
    file_system = mount_point.rename(mount_point.with_name("file_system"))
    cluster.start_node(hosts[0])
    cluster.kill_nodes(hosts[:1])
    shutil.rmtree(mount_point)
    file_system.rename(mount_point)

    for host in hosts:
        cluster.start_node(host)
    cluster.wait_until_healthy()
    verify_bytes(volume.nbd_uri, b"a" * 4096)
