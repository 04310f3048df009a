"""The revocation of managers and etcd members, whose certificates etcd accepts too."""

import json
import shutil
import socket
import ssl
import time
import tomllib
from functools import partial

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import connect_nbd
from test_access_control import connect_as, is_closed_within
from test_ended_access import has_stored_revocation
from upgraded_cluster import NodeProcesses


def connect_to_etcd(cluster: LocalCluster, client: str, address_key: str) -> ssl.SSLSocket:
    config = tomllib.loads((cluster.directory / "etcd0/node.toml").read_text())
    host, port = config["members"][0][address_key].split(":")
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(
        cluster.directory / client / "node.crt", cluster.directory / client / "node.key")
    connection = socket.create_connection((host, int(port)))
    return context.wrap_socket(connection)


def is_accepted_by_etcd(cluster: LocalCluster, client: str, address_key: str) -> bool:
    try:
        with connect_to_etcd(cluster, client, address_key) as connection:
            return not is_closed_within(connection, 1)
    except OSError:
        return False


def is_first_manager_listening(cluster: LocalCluster) -> bool:
    config = tomllib.loads((cluster.directory / "client.toml").read_text())
    host, port = config["managers"][0]["address"].split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def revoke_node(cluster: LocalCluster, name: str, expected_exit_code: int = 0) -> str:
    return cluster.run("certificate", "revoke", name, "--certificate",
                       cluster.directory / name / "node.crt",
                       expected_exit_code=expected_exit_code).stderr


def test_manager_can_be_revoked(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 2)
    volume = cluster.create_volume(MIB).attach()
    with (connect_nbd(volume.nbd_uri) as guest,
          connect_to_etcd(cluster, "manager0", "client_address") as etcd_connection,
          connect_as(cluster, "manager0", "storage0") as storage_connection):
        assert not is_closed_within(etcd_connection, 0.5)
        revoke_node(cluster, "manager0")
        assert is_closed_within(etcd_connection, 30)
        assert is_closed_within(storage_connection, 30)
        guest.pwrite(b"data", 0)
    assert not is_accepted_by_etcd(cluster, "manager0", "client_address")
    assert not is_accepted_by_etcd(cluster, "manager0", "peer_address")
    assert "only manager" in revoke_node(cluster, "manager1", expected_exit_code=1)

    # The revoked manager keeps running, and comes first in every configuration.
    cluster.kill_nodes(["etcd0", "host1"])
    cluster.start_node("etcd0")
    assert not is_accepted_by_etcd(cluster, "manager0", "client_address")
    cluster.start_node("host1")
    volume.detach()
    with connect_nbd(volume.attach("host1").nbd_uri) as guest:
        assert guest.pread(4, 0) == b"data"

    cluster.run("certificate", "reinstate", "manager0")
    assert cluster.run_json("certificate", "list-revoked") == []
    cluster.wait_until_healthy()
    wait_until(lambda: is_accepted_by_etcd(cluster, "manager0", "client_address"), "acceptance")


def test_revoked_manager_leaves_a_restore_to_another(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 2)
    volume = cluster.create_volume(MIB)
    backup_path = cluster.directory / "backup"
    cluster.run("metadata", "backup", backup_path)
    revoke_node(cluster, "manager0")
    # Its watch may have been closed first, so it gets a copy of the list.
    wait_until(lambda: has_stored_revocation(cluster, "manager1", "manager0/"), "it is stored")
    cluster.kill_nodes(["etcd0", "manager0"])
    shutil.copy(cluster.directory / "manager1/state-manager1/revocations.pb",
                cluster.directory / "manager0/state-manager0")
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    cluster.start_node("manager0")
    cluster.run("metadata", "restore", backup_path)
    assert volume.get_report()["name"] == volume.name
    wait_until(lambda: not is_accepted_by_etcd(cluster, "manager0", "client_address"), "refusal")


def test_manager_that_missed_its_revocation_leaves_status_and_restore_to_another(
    unstarted_cluster: LocalCluster
) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 2)
    volume = cluster.create_volume(MIB)
    wait_until((cluster.directory / "manager0/state-manager0/revocations.pb").exists,
               "it has a list")
    cluster.kill_nodes(["manager0"])
    revoke_node(cluster, "manager0")
    wait_until(lambda: not is_accepted_by_etcd(cluster, "manager0", "client_address"), "refusal")
    with NodeProcesses(cluster) as processes:
        processes.start_node("manager0")
        wait_until(lambda: is_first_manager_listening(cluster), "it listens")
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            status = json.loads(cluster.run("status", "--json", expected_exit_code=None).stdout)
            assert status["health"] == "degraded"
            down_names = [node["name"] for node in status["nodes"] if node["state"] == "down"]
            assert "manager0" in down_names

        for name in ("host0", "storage0"):
            wait_until(partial(has_stored_revocation, cluster, name, "manager0/"), "it is stored")
        cluster.kill_nodes(["etcd0"])
        cluster.erase_data_directory("etcd0")
        cluster.start_node("etcd0")
        cluster.run("metadata", "restore")
        assert volume.get_report()["name"] == volume.name


def test_certificate_of_an_etcd_member_can_be_revoked(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--etcd-members", 3)
    cluster.kill_nodes(["etcd2"])
    assert is_accepted_by_etcd(cluster, "etcd2", "peer_address")
    revoke_node(cluster, "etcd2")
    wait_until(lambda: not is_accepted_by_etcd(cluster, "etcd2", "peer_address"), "it is refused")
    assert not is_accepted_by_etcd(cluster, "etcd2", "client_address")

    cluster.run("certificate", "issue", "etcd2", "--role", "etcd", "--address", "127.0.0.1",
                "--directory", cluster.directory)
    for suffix in (".key", ".crt"):
        (cluster.directory / f"etcd2{suffix}").replace(cluster.directory / f"etcd2/node{suffix}")
    cluster.erase_data_directory("etcd2")
    cluster.start_node("etcd2")
    cluster.wait_until_healthy()
    # The replacement counts toward the majority, although its name has a revoked certificate.
    revoke_node(cluster, "etcd1")


def test_revocation_of_a_majority_of_etcd_members_is_refused(
    unstarted_cluster: LocalCluster
) -> None:
    cluster = unstarted_cluster
    cluster.start("--etcd-members", 3)
    revoke_node(cluster, "etcd2")
    wait_until(lambda: not is_accepted_by_etcd(cluster, "etcd2", "peer_address"), "it is refused")
    result = cluster.run("certificate", "revoke", "etcd1", "--certificate",
                         cluster.directory / "etcd1/node.crt", expected_exit_code=None)
    assert result.returncode != 0 and "majority" in result.stderr
    assert "etcd2 would use a revoked certificate" in result.stderr

    cluster.kill_nodes(["etcd2"])
    result = cluster.run("certificate", "revoke", "etcd1", "--certificate",
                         cluster.directory / "etcd1/node.crt", expected_exit_code=None)
    assert result.returncode != 0 and "etcd2 is unreachable" in result.stderr
    assert len(cluster.run_json("certificate", "list-revoked")) == 1


def test_revocation_checks_the_name_of_the_certificate(shared_cluster: LocalCluster) -> None:
    result = shared_cluster.run("certificate", "revoke", "host1", "--certificate",
                                shared_cluster.directory / "manager0/node.crt",
                                expected_exit_code=None)
    assert result.returncode != 0 and "of manager0, not of host1" in result.stderr
    assert shared_cluster.run_json("certificate", "list-revoked") == []
