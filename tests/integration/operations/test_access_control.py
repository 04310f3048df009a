"""The operators' roles, and revoked certificates."""

import os
import socket
import ssl
import tomllib
from pathlib import Path

import pytest

from local_cluster import MIB, LocalCluster, create_client_config, run_twinblk, wait_until
from nbd_client import verify_bytes, write_bytes

REVOCATION_TIMEOUT_SECONDS = 10
SERVERS = ("host0", "storage0", "manager0")


def connect_as(cluster: LocalCluster, client: str, server: str) -> ssl.SSLSocket:
    config = tomllib.loads((cluster.directory / server / "node.toml").read_text())
    host, port = config["listen_address"].split(":")
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(
        cluster.directory / client / "node.crt", cluster.directory / client / "node.key")
    return context.wrap_socket(socket.create_connection((host, int(port))))


def is_closed_within(connection: ssl.SSLSocket, timeout_seconds: float) -> bool:
    connection.settimeout(timeout_seconds)
    try:
        while connection.recv(4096):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


@pytest.mark.parametrize("role", ["read-only", "volume-operator"])
def test_role_allows_only_its_commands(shared_cluster: LocalCluster, role: str) -> None:
    config = create_client_config(shared_cluster, f"{role}-client", role)
    for command in (("status",), ("volume", "list"), ("snapshot", "list"), ("drive", "list")):
        run_twinblk(*command, config=config)
    volume_commands = [
        ("volume", "create", role, "--size", "1MiB", "--iops", "100"),
        ("volume", "attach", role, "--host", "host0"),
        ("snapshot", "create", f"{role}@first"),
        ("volume", "detach", role),
        ("volume", "delete", role),
    ]
    admin_commands = [
        ("node", "drain", "host2"),
        ("certificate", "revoke", "admin"),
        ("metadata", "backup", str(shared_cluster.directory / "denied.backup")),
    ]
    for command in volume_commands + admin_commands:
        is_allowed = role == "volume-operator" and command in volume_commands
        result = run_twinblk(*command, config=config, expected_exit_code=0 if is_allowed else 1)
        assert is_allowed or f"has role={role}" in result.stderr


def test_revocation_of_an_etcd_member_is_refused(shared_cluster: LocalCluster) -> None:
    result = shared_cluster.run("certificate", "revoke", "etcd0", expected_exit_code=1)
    assert "etcd0 is an etcd member" in result.stderr
    assert shared_cluster.run_json("certificate", "list-revoked") == []


def test_revocation_closes_connections_and_survives_restarts_and_a_restore(
    cluster: LocalCluster
) -> None:
    volume = cluster.create_volume(4 * MIB).attach("host2")
    data = os.urandom(MIB)
    write_bytes(volume.nbd_uri, data)
    config = create_client_config(cluster, "stolen", "admin")
    run_twinblk("status", config=config)
    cluster.run("certificate", "revoke", "manager0", expected_exit_code=1)
    cluster.run("certificate", "revoke", "stolen")
    connections = {(client, server): connect_as(cluster, client, server)
                   for client in ("host2", "host1") for server in SERVERS}
    cluster.run("certificate", "revoke", "host2")
    for (client, server), connection in connections.items():
        with connection:
            timeout_seconds = REVOCATION_TIMEOUT_SECONDS if client == "host2" else 0.1
            assert is_closed_within(connection, timeout_seconds) == (client == "host2"), server
    verify_bytes(volume.attach("host0", "--force").nbd_uri, data)

    state_directory = Path(cluster.get_nodes()["storage0"]["data_directory"])
    wait_until(lambda: any(b"host2" in path.read_bytes()
                           for path in state_directory.glob("revocations.pb")), "it is stored")
    cluster.kill_nodes(["etcd0", "manager0", "storage0", "host2"])
    cluster.start_node("storage0")
    with connect_as(cluster, "host2", "storage0") as connection:
        assert is_closed_within(connection, 2)

    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    cluster.start_node("manager0")
    cluster.run("metadata", "restore", "--lost-node", "host2", "--accept-metadata-loss")
    assert "are revoked" in run_twinblk("status", config=config, expected_exit_code=1).stderr
    cluster.run("certificate", "reinstate", "host2")
    assert cluster.run_json("certificate", "list-revoked") == [{"name": "stolen"}]
    cluster.start_node("host2")
    cluster.wait_until_healthy()


def test_removed_node_is_revoked_until_it_is_undrained(cluster: LocalCluster) -> None:
    with connect_as(cluster, "host2", "storage0") as connection:
        cluster.run("node", "remove", "host2")
        assert is_closed_within(connection, REVOCATION_TIMEOUT_SECONDS)
    cluster.run("node", "undrain", "host2")
    assert cluster.run_json("certificate", "list-revoked") == []
    cluster.wait_until_healthy()
    cluster.run("certificate", "revoke", "host2")
    cluster.run("node", "remove", "host2")
    cluster.run("node", "undrain", "host2")
    assert cluster.run_json("certificate", "list-revoked") == [{"name": "host2"}]
