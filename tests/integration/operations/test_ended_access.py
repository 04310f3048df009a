"""Access that has ended stays ended: across a manager's restart, and on open connections."""

import signal
import tomllib
from pathlib import Path

import grpc
import pytest

from local_cluster import MIB, LocalCluster, create_client_config, run_twinblk, wait_until
from test_access_control import connect_as, is_closed_within
from test_security import install_certificate, replace_authorities


def open_channel(cluster: LocalCluster, name: str, authorities: bytes) -> grpc.Channel:
    config = tomllib.loads((cluster.directory / "manager0/node.toml").read_text())
    credentials = grpc.ssl_channel_credentials(
        authorities, (cluster.directory / f"{name}.key").read_bytes(),
        (cluster.directory / f"{name}.crt").read_bytes())
    return grpc.secure_channel(config["admin_listen_address"], credentials, [
        ("grpc.ssl_target_name_override", "manager0"), ("grpc.enable_http_proxy", 0),
        ("grpc.use_local_subchannel_pool", 1)])


def start_call(channel: grpc.Channel, method: str, volume_name: str) -> grpc.Future:
    """Field 1 of the request is the name."""
    request = b"\x0a" + bytes([len(volume_name)]) + volume_name.encode()
    return channel.unary_unary(f"/twinblk.admin.v1.Admin/{method}").future(request, timeout=60)


def list_volume_names(cluster: LocalCluster) -> list[str]:
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def has_stored_revocation(cluster: LocalCluster, node: str, name: str) -> bool:
    return any(name.encode() in path.read_bytes()
               for path in cluster.directory.glob(f"{node}/*/revocations.pb"))


def start_before_manager(cluster: LocalCluster, names: list[str]) -> None:
    """With a running manager, the start of a node would wait until a restore admits it."""
    for name in (*names, "manager0"):
        cluster.start_node(name)


def test_manager_that_missed_a_revocation_executes_no_call(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 2)
    cluster.create_volume(MIB, "victim")
    create_client_config(cluster, "former", "admin")
    cluster.kill_nodes(["manager0"])
    cluster.run("certificate", "revoke", "former")
    cluster.signal_nodes(["etcd0"], signal.SIGSTOP)
    cluster.start_node("manager0")
    log_path = cluster.directory / "manager0/node.log"
    with open_channel(cluster, "former", (cluster.directory / "ca.crt").read_bytes()) as channel:
        call = start_call(channel, "DeleteVolume", "victim")
        wait_until(lambda: call.done() or "method=DeleteVolume" in log_path.read_text(),
                   "the manager has the call")
        cluster.signal_nodes(["etcd0"], signal.SIGCONT)
        assert call.code() != grpc.StatusCode.OK
    assert list_volume_names(cluster) == ["victim"]


def test_manager_keeps_its_revocations_when_it_restarts_on_an_emptied_etcd(
    cluster: LocalCluster
) -> None:
    cluster.create_volume(MIB)
    config = create_client_config(cluster, "former", "admin")
    cluster.run("certificate", "revoke", "former")
    wait_until(lambda: has_stored_revocation(cluster, "manager0", "former"), "it is stored", 30)
    cluster.kill_nodes(["etcd0", "manager0"])
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    cluster.start_node("manager0")
    for command in (("status",), ("metadata", "restore")):
        assert "are revoked" in run_twinblk(*command, config=config, expected_exit_code=1).stderr
    cluster.run("metadata", "restore")
    assert cluster.run_json("certificate", "list-revoked") == [{"name": "former"}]


@pytest.mark.parametrize("command", [("metadata", "restore"), ("status",)], ids=" ".join)
def test_manager_that_missed_a_revocation_refuses_the_name_on_an_emptied_etcd(
    unstarted_cluster: LocalCluster, command: tuple[str, ...]
) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 2)
    cluster.create_volume(MIB, "kept")
    config = create_client_config(cluster, "former", "admin")
    cluster.kill_nodes(["manager0"])
    cluster.run("certificate", "revoke", "former")
    cluster.kill_nodes(["etcd0", "manager1"])
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    cluster.start_node("manager0")
    wait_until(lambda: "metadata restore" in cluster.run("status", expected_exit_code=None).stdout,
               "the manager knows of the loss")
    wait_until(lambda: "are revoked" in run_twinblk(
        *command, config=config, expected_exit_code=None).stderr, "the name is refused", 10)
    assert "metadata restore" in cluster.run("status", expected_exit_code=None).stdout
    cluster.run("metadata", "restore")
    assert "are revoked" in run_twinblk("volume", "delete", "kept", config=config,
                                        expected_exit_code=1).stderr
    assert list_volume_names(cluster) == ["kept"]


@pytest.mark.parametrize("holder", ["manager0", "host0"])
def test_refusal_keeps_a_revocation_that_one_node_has_stored(
    cluster: LocalCluster, holder: str
) -> None:
    cluster.create_volume(MIB)
    backup_path = cluster.directory / "cluster.backup"
    cluster.run("metadata", "backup", backup_path)
    cluster.run("certificate", "revoke", "former")
    wait_until(lambda: has_stored_revocation(cluster, holder, "former"), "it is stored")
    names = list(cluster.get_nodes())
    cluster.kill_nodes(names)
    cluster.erase_data_directory("etcd0")
    for pattern in ("*/*/revocations.pb", "*/*/metadata-*.journal"):
        for path in cluster.directory.glob(pattern):
            if path.parent.parent.name != holder:
                path.unlink()
    start_before_manager(cluster, [name for name in names if name != "manager0"])
    assert cluster.run_json("metadata", "restore", backup_path)["refused_volumes"]
    assert cluster.run_json("certificate", "list-revoked") == [{"name": "former"}]


def test_lift_admits_a_host_that_the_refusal_has_revoked_again(cluster: LocalCluster) -> None:
    cluster.create_volume(MIB)
    backup_path = cluster.directory / "cluster.backup"
    cluster.run("certificate", "revoke", "host2")
    cluster.run("metadata", "backup", backup_path)
    wait_until(lambda: has_stored_revocation(cluster, "manager0", "host2"), "it is stored")
    cluster.run("certificate", "reinstate", "host2")
    wait_until(lambda: not has_stored_revocation(cluster, "manager0", "host2"), "it is erased")
    names = [name for name in cluster.get_nodes() if name.startswith("storage")]
    cluster.kill_nodes([*names, "etcd0", "manager0"])
    cluster.erase_data_directory("etcd0")
    journals = {path: path.read_bytes()
                for path in cluster.directory.glob("storage*/*/metadata-*.journal")}
    for path in journals:
        path.unlink()
    start_before_manager(cluster, ["etcd0", *names])
    assert cluster.run_json("metadata", "restore", backup_path)["refused_volumes"]
    assert cluster.run_json("certificate", "list-revoked") == [{"name": "host2"}]

    cluster.kill_nodes([*names, "manager0"])
    for path, contents in journals.items():
        path.write_bytes(contents)
    start_before_manager(cluster, names)
    lift = cluster.run_json("metadata", "restore", backup_path, "--timeout", "30s")
    assert not lift["refused_volumes"]
    assert cluster.run_json("certificate", "list-revoked") == []


def test_name_that_only_the_stored_list_has_is_reinstated(cluster: LocalCluster) -> None:
    config = create_client_config(cluster, "former", "admin")
    path = cluster.directory / "manager0/state-manager0/revocations.pb"
    wait_until(path.exists, "the list is stored")
    cluster.kill_nodes(["manager0"])
    # RevocationRecord{revision: 1, entries: [{name: "former"}]}, as after a restore without it.
    path.write_bytes(b"\x10\x01\x1a\x08\x0a\x06former")
    cluster.start_node("manager0")
    assert "are revoked" in run_twinblk("status", config=config, expected_exit_code=1).stderr
    cluster.run("certificate", "reinstate", "former")
    wait_until(lambda: not run_twinblk("status", config=config, expected_exit_code=None).returncode,
               "the name is accepted", 20)


def test_replaced_authority_ends_open_connections(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster.create_volume(MIB, "victim")
    create_client_config(cluster, "former", "admin")
    cluster.run("certificate", "create-ca", "--directory", scratch_directory)
    new_authority = (scratch_directory / "ca.crt").read_bytes()
    both_authorities = (cluster.directory / "ca.crt").read_bytes() + new_authority
    with (open_channel(cluster, "former", both_authorities) as channel,
          connect_as(cluster, "host2", "storage0") as connection):
        assert start_call(channel, "ShowVolume", "victim").code() == grpc.StatusCode.OK
        replace_authorities(cluster, both_authorities)
        for name, node in {**cluster.get_nodes(), "admin": {"role": "admin"}}.items():
            install_certificate(cluster, name, node["role"], scratch_directory, 365)
        assert not is_closed_within(connection, 0.1)
        replace_authorities(cluster, new_authority)
        assert is_closed_within(connection, 10)
        wait_until(lambda: start_call(channel, "ShowVolume", "victim").code() != grpc.StatusCode.OK,
                   "the old certificate is refused", 10)
        assert start_call(channel, "DeleteVolume", "victim").code() != grpc.StatusCode.OK
    assert list_volume_names(cluster) == ["victim"]
