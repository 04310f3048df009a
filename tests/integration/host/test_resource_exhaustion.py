"""Empty files, exhausted descriptors and abusive clients leave a node's ports and log usable."""

import resource
import socket
import time
import tomllib
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, Volume
from nbd_client import get_socket_path


def read_config(cluster: LocalCluster, name: str) -> dict[str, Any]:
    return tomllib.loads((cluster.directory / name / "node.toml").read_text())


def open_idle_connections(stack: ExitStack, address: str, count: int) -> None:
    host, port = address.rsplit(":", 1)
    for _ in range(count):
        stack.enter_context(socket.create_connection((host, int(port)), timeout=60))


def test_manager_keeps_its_certificate_while_the_file_is_empty(
    shared_cluster: LocalCluster
) -> None:
    path = shared_cluster.directory / "manager0" / read_config(
        shared_cluster, "manager0")["tls"]["certificate"]
    contents = path.read_bytes()
    path.write_bytes(b"")
    try:
        # gRPC reads its files once a second.
        end_time = time.monotonic() + 3
        while time.monotonic() < end_time:
            shared_cluster.run("image", "list")
    finally:
        path.write_bytes(contents)


def test_operator_api_recovers_after_the_descriptors_ran_out(shared_cluster: LocalCluster) -> None:
    pid = shared_cluster.get_nodes()["manager0"]["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        shared_cluster.run("image", "list", "--timeout", 5, expected_exit_code=1)
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

    shared_cluster.run("image", "list")


def test_idle_connections_do_not_block_a_scrape(shared_cluster: LocalCluster) -> None:
    address = read_config(shared_cluster, "host0")["metrics_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with ExitStack() as stack:
        open_idle_connections(stack, address, 100)
        with opener.open(f"http://{address}/metrics", timeout=25) as response:
            assert b"twinblk_unresponsive_shards" in response.read()


def test_malformed_nbd_connections_do_not_fill_the_log(volume: Volume) -> None:
    for _ in range(200):
        with socket.socket(socket.AF_UNIX) as connection, suppress(ConnectionError):
            connection.connect(get_socket_path(volume.nbd_uri))
            connection.sendall(b"\xff" * 4)
            while connection.recv(4096):
                pass

    log = Path(volume.cluster.directory, "host0/node.log").read_text()
    assert 0 < log.count("closing an NBD connection") < 10
