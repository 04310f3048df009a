"""Connections to host names survive a slow name service and a dead address."""

import socket
from pathlib import Path

import pytest

from isolated_cluster import IsolatedCluster
from local_cluster import BINARY, MIB, run_program
from namespaces import enter_namespace
from nbd_client import verify_bytes, write_bytes


@pytest.mark.parametrize("fault", ["silent_name_server", "dead_address"])
def test_host_reaches_a_named_manager(
    isolated_cluster: IsolatedCluster, tmp_path: Path, fault: str
) -> None:
    cluster = isolated_cluster
    cluster.start()
    nodes = cluster.get_nodes()
    cluster.kill_nodes(["host0"])
    config_path = Path(nodes["host0"]["config_file"])
    port = nodes["manager0"]["ports"][0]
    config = config_path.read_text().replace(f"127.0.0.1:{port}", f"manager.test:{port}")
    assert "manager.test" in config
    config_path.write_text(config)
    files = {
        "hosts": "::1 manager.test\n127.0.0.1 manager.test\n",
        "resolv.conf": "nameserver 127.0.0.2\noptions timeout:3 attempts:1\n",
        "nsswitch.conf": "hosts: files\n" if fault == "dead_address" else "hosts: dns files\n",
    }
    if fault == "dead_address":
        run_program("nft", "add table ip6 dead; add chain ip6 dead input "
                    "{ type filter hook input priority 0; policy drop; }")
    with enter_namespace("mnt"), socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.2", 53))
        for name, text in files.items():
            (tmp_path / name).write_text(text)
            run_program("mount", "--bind", tmp_path / name, f"/etc/{name}")
        cluster.start_node("host0")
        cluster.wait_until_healthy()
        volume = cluster.create_volume(MIB).attach()
        write_bytes(volume.nbd_uri, b"data")
        verify_bytes(volume.nbd_uri, b"data")


def test_listening_on_a_name_of_the_loopback_interface_is_refused(
    isolated_cluster: IsolatedCluster, tmp_path: Path
) -> None:
    isolated_cluster.start()
    isolated_cluster.kill_nodes(["storage0"])
    path = Path(isolated_cluster.get_nodes()["storage0"]["config_file"])
    path.write_text(path.read_text().replace("127.0.0.1", "storage.test", 1))
    (tmp_path / "hosts").write_text("127.0.1.1 storage.test\n")
    with enter_namespace("mnt"):
        run_program("mount", "--bind", tmp_path / "hosts", "/etc/hosts")
        result = run_program(BINARY, "storage", "--config", path, expected_exit_code=2)
    assert "loopback address 127.0.1.1" in result.stderr
