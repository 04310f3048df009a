"""Roles, rotation of certificates, the audit log, and reuse of a deleted volume's space."""

import os
import re
import shutil
import socket
import ssl
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import (
    CACHE_SIZE_BYTES, KIB, MIB, LocalCluster, run_program, run_twinblk, wait_until,
)
from nbd_client import connect_nbd, verify_bytes, write_bytes

CREDENTIALS_CHECK_SECONDS = 1


def replace_file(path: Path, contents: bytes) -> None:
    temporary_path = path.with_suffix(".new")
    temporary_path.write_bytes(contents)
    temporary_path.replace(path)


def install_certificate(cluster: LocalCluster, name: str, role: str, pki: Path, days: int) -> None:
    cluster.run("certificate", "issue", name, "--role", role, "--address", "127.0.0.1",
                "--directory", pki, "--days", days)
    stem = cluster.directory / ("admin" if role == "admin" else f"{name}/node")
    for suffix in (".key", ".crt"):
        replace_file(stem.with_suffix(suffix), (pki / (name + suffix)).read_bytes())


def get_problems(cluster: LocalCluster) -> list[str]:
    result = cluster.run("status", "--timeout", "10s", expected_exit_code=None)
    lines = (result.stdout + result.stderr).splitlines()
    return [line for line in lines if line.startswith("  - ") or result.returncode != 0]


def replace_authorities(cluster: LocalCluster, certificates: bytes) -> None:
    replace_file(cluster.directory / "ca.crt", certificates)
    cluster.kill_nodes(["etcd0"])  # etcd reads its authorities only when it starts.
    cluster.start_node("etcd0")
    wait_until(lambda: not get_problems(cluster), "the cluster has no problem")


def connect_to_etcd(cluster: LocalCluster, node_name: str) -> None:
    """Completes a handshake with the certificate of a node, or raises OSError."""
    member = tomllib.loads((cluster.directory / "etcd0/node.toml").read_text())["members"][0]
    host, port = member["client_address"].split(":")
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # Its handshake reports a refusal.
    node_directory = cluster.directory / node_name
    context.load_cert_chain(node_directory / "node.crt", node_directory / "node.key")
    with socket.create_connection((host, int(port))) as connection:
        context.wrap_socket(connection, server_hostname="etcd0").close()


def test_only_managers_reach_etcd(shared_cluster: LocalCluster) -> None:
    connect_to_etcd(shared_cluster, "manager0")
    for name in ("host0", "storage0"):
        with pytest.raises(OSError):
            connect_to_etcd(shared_cluster, name)


def test_administrative_actions_are_logged_with_the_caller(shared_cluster: LocalCluster) -> None:
    shared_cluster.create_volume(MIB, "audited").delete()
    shared_cluster.run("volume", "detach", 'a" result="ok', expected_exit_code=None)
    log = (shared_cluster.directory / "manager0/node.log").read_text()
    lines = [line for line in log.splitlines() if "audit:" in line]
    assert all('caller="admin" role="admin" address=ipv4:127.0.0.1:' in line for line in lines)
    for method in ("CreateVolume", "DeleteVolume"):
        assert any(f'method={method} request={{ name: "audited"' in line
                   and line.endswith('result="ok"') for line in lines), lines
    assert r'name: "a\" result=\"ok"' in lines[-1] and "is invalid" in lines[-1]
    assert "method=BindCommand" in log
    assert "GetStatus" not in log


def test_authority_and_certificates_rotate_under_load(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    volume = cluster.create_volume(8 * MIB).attach()
    contents = bytearray(os.urandom(4 * MIB))
    write_bytes(volume.nbd_uri, bytes(contents))
    nodes = cluster.get_nodes()
    is_stopped = threading.Event()

    def write_until_stopped() -> None:
        with connect_nbd(volume.nbd_uri) as handle:
            while not is_stopped.wait(0.01):
                contents[:4 * KIB] = os.urandom(4 * KIB)
                handle.pwrite(bytes(contents[:4 * KIB]), 0)

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_stopped)
        try:
            cluster.run("certificate", "create-ca", "--directory", scratch_directory)
            new_authority = (scratch_directory / "ca.crt").read_bytes()
            replace_authorities(cluster,
                                (cluster.directory / "ca.crt").read_bytes() + new_authority)
            for days, problem_count in ((10, len(nodes)), (365, 0)):
                for name, node in nodes.items():
                    install_certificate(cluster, name, node["role"], scratch_directory, days)
                wait_until(
                    lambda: ["expires within 10 days" in line for line in get_problems(cluster)]
                    == [True] * problem_count, f"status reports {problem_count} certificates")
            old_client = shutil.copytree(cluster.directory, scratch_directory / "old", ignore=(
                shutil.ignore_patterns(*nodes)))
            install_certificate(cluster, "admin", "admin", scratch_directory, 365)
            replace_authorities(cluster, new_authority)
            wait_until(lambda: cluster.run("status", "--config", old_client, "--timeout", "1s",
                                           expected_exit_code=None).returncode == 1,
                       "the old authority is refused")
            # It must accept new connections, and refuse the capability of the old authority.
            cluster.kill_nodes(["storage0"])
            cluster.start_node("storage0")
            cluster.wait_until_healthy()
        finally:
            is_stopped.set()
        writer.result()
    write_bytes(volume.nbd_uri, bytes(contents))
    volume.destage()
    verify_bytes(volume.attach("host1", "--force").nbd_uri, contents)
    unchanged = set(nodes) - {"etcd0", "storage0"}
    assert all(cluster.get_pids()[name] == nodes[name]["pid"] for name in unchanged)


def test_volume_needs_no_manager_after_the_authority_is_replaced(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    volume = cluster.create_volume(8 * MIB).attach()
    contents = os.urandom(MIB)
    write_bytes(volume.nbd_uri, contents)
    volume.destage()
    volume.detach()
    volume.attach("host1")  # No storage node has seen the capability of this lease.
    # The managers defer the renewal of this volume's capability.
    returning_volume = cluster.create_volume(MIB).attach("host1").attach("host2", "--force")
    cluster.run("volume", "migrate", returning_volume.name, "--to", "host1")
    cluster.run("certificate", "create-ca", "--directory", scratch_directory)
    new_authority = (scratch_directory / "ca.crt").read_bytes()
    replace_authorities(cluster, (cluster.directory / "ca.crt").read_bytes() + new_authority)
    for name, node in {**cluster.get_nodes(), "admin": {"role": "admin"}}.items():
        install_certificate(cluster, name, node["role"], scratch_directory, 365)
    replace_authorities(cluster, new_authority)

    def has_renewed_capabilities() -> bool:
        log = (cluster.directory / "host1/node.log").read_text()
        ids_by_thread = dict(re.findall(r"\[(\d+)\] capabilities to renew: (.*)", log))
        return not any(str(volume.get_report()["id"]) in ids for ids in ids_by_thread.values())

    time.sleep(5 * CREDENTIALS_CHECK_SECONDS)
    wait_until(has_renewed_capabilities, "host1 renews its capabilities")
    cluster.kill_nodes(["etcd0"])
    run_program("timeout", 60, "nbdcopy", volume.nbd_uri, "null:")
    verify_bytes(volume.nbd_uri, contents)


def test_manager_certificate_may_come_from_an_intermediate_authority(cluster: LocalCluster) -> None:
    cluster.stop()
    key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 300]
    run_program("openssl", "req", "-x509", *key_options, "-subj", "/CN=root",
                "-keyout", "root.key", "-out", "root.crt", cwd=cluster.directory)
    for stem, issuer, subject, extensions in (
        ("intermediate", "root", "/CN=intermediate", ["basicConstraints=critical,CA:TRUE"]),
        ("manager0/node", "intermediate", "/OU=manager/CN=manager0",
         ["basicConstraints=CA:FALSE", "subjectAltName=DNS:manager0,DNS:etcd-access.twinblk"]),
    ):
        run_program("openssl", "req", "-x509", *key_options, "-subj", subject,
                    "-keyout", f"{stem}.key", "-out", f"{stem}.crt",
                    "-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key",
                    *(word for extension in extensions for word in ("-addext", extension)),
                    cwd=cluster.directory)
    for source, target in (("intermediate.crt", "manager0/node.crt"), ("root.crt", "ca.crt")):
        with (cluster.directory / target).open("a") as file:
            file.write((cluster.directory / source).read_text())
    cluster.start()
    volume = cluster.create_volume(MIB).attach()
    write_bytes(volume.nbd_uri, b"data")
    volume.destage()
    verify_bytes(volume.attach("host1", "--force").nbd_uri, b"data")


def test_recycled_space_never_shows_a_deleted_volume(unstarted_cluster: LocalCluster) -> None:
    """The first volume fills the logs, the read cache and most of each storage device."""
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3, "--storage-size", 128 * MIB,
                  "--host-shards", 1, "--storage-shards", 1)
    size_bytes = CACHE_SIZE_BYTES + 16 * MIB
    secret = b"\xa5" * size_bytes
    first = cluster.create_volume(size_bytes, "tenant", paid_iops=20000).attach()
    write_bytes(first.nbd_uri, secret)
    first.destage()
    verify_bytes(first.nbd_uri, secret)
    first.detach()
    first.delete()

    # A sector in each chunk allocates its slot and a cache line, and leaves the rest unwritten.
    second = cluster.create_volume(size_bytes, "tenant", paid_iops=20000).attach()
    expected = bytearray(size_bytes)
    verify_bytes(second.nbd_uri, expected)
    for offset in range(512, size_bytes, MIB):
        expected[offset:offset + 512] = b"\x01" * 512
        write_bytes(second.nbd_uri, b"\x01" * 512, offset)
    verify_bytes(second.nbd_uri, expected)
    second.destage()
    verify_bytes(second.nbd_uri, expected)
    # The logs are replayed, and then a host with an empty cache reads the backend.
    cluster.kill_nodes(cluster.get_nodes("host"))
    cluster.start()
    verify_bytes(second.attach().nbd_uri, expected)
    verify_bytes(second.attach("host1", "--force").nbd_uri, expected)


def test_start_between_the_two_files_of_a_rotation_can_be_repeated(cluster: LocalCluster) -> None:
    """systemd restarts a daemon after every exit code but 2."""
    nodes = cluster.get_nodes()
    cluster.stop()
    for name in ("etcd0", "manager0", "storage0", "host0"):
        key_path = cluster.directory / name / "node.key"
        key = key_path.read_bytes()
        replace_file(key_path, (cluster.directory / "admin.key").read_bytes())
        command = (nodes[name]["role"], "--config", nodes[name]["config_file"])
        assert "mismatch" in run_twinblk(*command, expected_exit_code=1).stderr
        assert "mismatch" in run_twinblk(*command, "--check", expected_exit_code=2).stderr
        replace_file(key_path, key)
    cluster.start()


@pytest.mark.parametrize("is_authority_expiring", [False, True])
def test_expiry_of_an_etcd_member_is_reported(
    cluster: LocalCluster, scratch_directory: Path, is_authority_expiring: bool
) -> None:
    """The member has the name of another node, as if both were named after their machine."""
    cluster.run("certificate", "create-ca", "--directory", scratch_directory,
                "--days", 1 if is_authority_expiring else 365)
    replace_authorities(cluster, (cluster.directory / "ca.crt").read_bytes()
                        + (scratch_directory / "ca.crt").read_bytes())
    cluster.kill_nodes(["manager0"])
    cluster.run("certificate", "issue", "manager0", "--role", "etcd", "--address", "127.0.0.1",
                "--directory", scratch_directory, "--days", 365 if is_authority_expiring else 1)
    for suffix in (".key", ".crt"):
        replace_file(cluster.directory / f"etcd0/node{suffix}",
                     (scratch_directory / f"manager0{suffix}").read_bytes())
    config_path = cluster.directory / "manager0/node.toml"
    config_path.write_text(config_path.read_text().replace("etcd0", "manager0"))
    cluster.start_node("manager0")
    cluster.run("volume", "list")
    wait_until(lambda: "certificate of manager0" in str(get_problems(cluster)),
               "status names the member")
