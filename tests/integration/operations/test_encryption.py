"""Encryption at rest, with master keys from a file and from a real Vault server."""

import json
import mmap
import signal
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes, write_bytes
from programs import get_program_path

MARKER = b"confidential-marker-of-the-guest"
DATA = MARKER * (MIB // len(MARKER))
SMALL_CLUSTER_OPTIONS = ("--storage-nodes", 3, "--storage-size", 128 * MIB)


def contains_text(path: Path, text: str) -> bool:
    if not path.is_file() or path.stat().st_size == 0:
        return False
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
        return contents.find(text.encode()) >= 0


def find_nodes_with(cluster: LocalCluster, text: str) -> set[str]:
    """Searches every device file, log, journal and etcd file of a stopped cluster."""
    return {
        name for name, node in cluster.get_nodes().items()
        for directory in {cluster.directory / name, Path(node["data_directory"])}
        for path in directory.rglob("*") if path.name != "master.key" and contains_text(path, text)
    }


def store_marker(volume: Volume) -> None:
    """Puts DATA in the write log, its mirror, the backend and the read cache."""
    write_bytes(volume.attach().nbd_uri, DATA)
    write_bytes(volume.nbd_uri, DATA[:4096], 8192)
    write_bytes(volume.nbd_uri, MARKER, len(MARKER))
    volume.destage()
    for _ in range(2):
        verify_bytes(volume.nbd_uri, DATA)


def restart_nodes(cluster: LocalCluster, *names: str) -> None:
    cluster.kill_nodes(names)
    for name in names:
        cluster.start_node(name)


def test_marker_is_stored_only_by_an_unencrypted_volume(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start(*SMALL_CLUSTER_OPTIONS)
    store_marker(cluster.create_volume(16 * MIB, "source"))
    cluster.run("snapshot", "create", "source@base")
    export = cluster.run_json("snapshot", "attach", "source@base", "--host", "host1")
    verify_bytes(export["nbd_uri"], DATA)
    cluster.run("volume", "create", "clone", "--snapshot", "source@base", "--iops", 1000)
    clone = Volume(cluster, "clone").attach("host1")
    verify_bytes(clone.nbd_uri, DATA)
    cluster.run("volume", "flatten", "clone")
    destination = cluster.run_json("volume", "migrate", "source", "--to", "host1")
    verify_bytes(destination["nbd_uri"], DATA)
    cluster.run("volume", "migrate", "source", "--commit")
    cluster.stop()
    assert find_nodes_with(cluster, MARKER.decode()) == set()
    secret = (cluster.directory / "master.key").read_text().split()[-1]
    assert find_nodes_with(cluster, secret) == set()

    cluster.start()
    verify_bytes(clone.attach("host1").nbd_uri, DATA)
    plain = cluster.create_volume(16 * MIB, "plain", is_encrypted=False)
    store_marker(plain)
    expected_nodes = {"host0", plain.get_report()["mirror_host"], *cluster.get_nodes("storage")}
    cluster.stop()
    assert find_nodes_with(cluster, MARKER.decode()) >= expected_nodes

    cluster.start()
    report = cluster.run_json("volume", "encrypt", "plain")
    assert (report["is_encrypted"], report["plaintext_bytes"]) == (True, 0)
    verify_bytes(plain.attach("host1", "--force").nbd_uri, DATA)
    cluster.run("volume", "check", "plain")


def test_key_file_is_lost_restored_and_rotated(cluster: LocalCluster) -> None:
    volume = cluster.create_volume(16 * MIB)
    store_marker(volume)
    volume.detach()
    key_file = cluster.directory / "master.key"
    backup = key_file.read_text()
    key_file.unlink()
    cluster.kill_nodes(cluster.get_nodes("manager"))
    cluster.start()
    for arguments in (("create", "other", "--size", MIB, "--iops", 1000),
                      ("attach", volume.name, "--host", "host1")):
        refusal = cluster.run("volume", *arguments, expected_exit_code=1)
        assert "twinblk key generate" in refusal.stderr and "backup" in refusal.stderr

    key_file.write_text(backup)
    key_id = cluster.run_json("key", "generate", key_file)["id"]
    assert cluster.run_json("key", "rotate", key_id)["volume_count"] == 1
    key_file.write_text(key_file.read_text().removeprefix(backup))
    restart_nodes(cluster, *cluster.get_nodes("manager"))
    assert cluster.run_json("key", "list")["keys"] == [
        {"id": key_id, "state": "active", "volume_count": 1}]
    verify_bytes(volume.attach("host1").nbd_uri, DATA)


class Vault:
    """A development server with TLS, whose secrets are in memory."""

    def __init__(self, directory: Path) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.url = f"https://{address}/v1/secret/data/twinblk"
        self.ca_certificate = directory / "vault-ca.pem"
        self.process = subprocess.Popen(
            [get_program_path("vault"), "server", "-dev-tls", f"-dev-tls-cert-dir={directory}",
             f"-dev-listen-address={address}", "-dev-root-token-id=test", "-dev-no-store-token"])

    def try_store_keys(self, text: str) -> bool:
        request = urllib.request.Request(
            self.url, json.dumps({"data": {"keys": text}}).encode(), {"X-Vault-Token": "test"})
        try:
            context = ssl.create_default_context(cafile=self.ca_certificate)
            urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
            ).open(request).close()
        except OSError:
            assert self.process.poll() is None, "Vault has exited"
            return False
        return True


@pytest.fixture
def vault(scratch_directory: Path) -> Iterator[Vault]:
    server = Vault(scratch_directory)
    with server.process:
        yield server
        server.process.kill()


def test_volume_serves_and_its_host_restarts_while_vault_is_down(
    cluster: LocalCluster, vault: Vault, scratch_directory: Path
) -> None:
    key_file = scratch_directory / "master.key"
    token_file = scratch_directory / "token"
    cluster.run("key", "generate", key_file)
    wait_until(lambda: vault.try_store_keys(key_file.read_text()), "Vault stores the key")
    token_file.write_text("wrong\n")
    for name in cluster.get_nodes("manager"):
        with (cluster.directory / name / "node.toml").open("a") as config:
            config.write(f'\n[master_key]\nvault_url = "{vault.url}"\n'
                         f'vault_token_file = "{token_file}"\n'
                         f'vault_ca_certificate = "{vault.ca_certificate}"\n')
        restart_nodes(cluster, name)
    creation = ("volume", "create", "other", "--size", MIB, "--iops", 1000)
    assert "status_code=403" in cluster.run(*creation, expected_exit_code=1).stderr
    token_file.write_text("test\n")
    volume = cluster.create_volume(16 * MIB)
    store_marker(volume)

    key_id = cluster.run_json("key", "generate", key_file)["id"]
    assert vault.try_store_keys(key_file.read_text())
    assert cluster.run_json("key", "rotate", key_id)["volume_count"] == 1

    vault.process.send_signal(signal.SIGSTOP)
    assert "cannot read the master key" in cluster.run(*creation, expected_exit_code=1).stderr
    write_bytes(volume.nbd_uri, DATA, MIB)
    restart_nodes(cluster, "host0")
    verify_bytes(volume.attach().nbd_uri, 2 * DATA)
    verify_bytes(volume.attach("host1", "--force").nbd_uri, 2 * DATA)
    vault.process.send_signal(signal.SIGCONT)
    cluster.run(*creation)
