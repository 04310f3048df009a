"""Master key files, managers whose keys differ, and a Vault that redirects or is slow."""

import http.server
import json
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import MIB, LocalCluster, run_twinblk, wait_until


def test_certificate_replaces_no_master_key(scratch_directory: Path) -> None:
    key_file = scratch_directory / "master.key"
    run_twinblk("key", "generate", key_file)
    keys = key_file.read_text()
    run_twinblk("certificate", "create-ca", "--directory", scratch_directory)
    options = ("--role", "admin", "--directory", scratch_directory)
    refusal = run_twinblk("certificate", "issue", "master", *options, expected_exit_code=1)
    assert "not replaced" in refusal.stderr and key_file.read_text() == keys
    for _ in range(2):
        run_twinblk("certificate", "issue", "operator", *options)


def test_generated_keys_are_all_stored_and_keep_the_mode(scratch_directory: Path) -> None:
    key_file = scratch_directory / "master.key"
    run_twinblk("key", "generate", key_file)
    key_file.chmod(0o644)
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda _: run_twinblk(
            "key", "generate", key_file, "--json", expected_exit_code=None), range(32)))
    key_ids = [json.loads(result.stdout)["id"] for result in results if result.returncode == 0]
    assert key_ids and all(key_id in key_file.read_text() for key_id in key_ids)
    assert key_file.stat().st_mode & 0o777 == 0o644


def test_manager_with_other_keys_is_reported_and_avoided(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 2)
    cluster.create_volume(MIB)
    shared_file = cluster.directory / "master.key"
    own_files = [cluster.directory / name / "master.key" for name in ("manager0", "manager1")]
    own_files[1].unlink()
    own_files[1].write_text(shared_file.read_text())
    key_id = cluster.run_json("key", "generate", shared_file)["id"]
    assert "manager1" in cluster.run("key", "rotate", key_id, expected_exit_code=1).stderr

    cluster.create_volume(MIB)
    status = cluster.run_json("status")
    assert status["health"] == "degraded" and "manager1 lacks master key" in status["problems"][0]
    own_files[1].write_text(shared_file.read_text())
    cluster.wait_until_healthy()

    own_files[0].unlink()
    cluster.create_volume(MIB)
    assert "manager0 cannot read the master key" in cluster.run_json("status")["problems"][0]


class VaultHandler(http.server.BaseHTTPRequestHandler):
    """A standby at /standby. Every other request to the active server exceeds a rate quota."""

    keys = ""
    delay_seconds = 0.0
    request_count = 0

    def do_GET(self) -> None:
        body = b""
        if self.path == "/standby":
            self.send_response(307)
            self.send_header("Location", "/active")
        else:
            VaultHandler.request_count += 1
            is_served = self.request_count % 2 == 0 and self.headers["X-Vault-Token"] == "token"
            if is_served:
                time.sleep(self.delay_seconds)
                body = json.dumps({"data": {"data": {"keys": self.keys}}}).encode()
            self.send_response(200 if is_served else 429)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_key_is_read_from_a_vault_that_redirects_throttles_and_is_slow(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster.run("certificate", "issue", "vault", "--role", "etcd", "--address", "127.0.0.1",
                "--directory", cluster.directory)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.directory / "vault.crt", cluster.directory / "vault.key")
    VaultHandler.keys = (cluster.directory / "master.key").read_text()
    VaultHandler.delay_seconds = 3
    (scratch_directory / "token").write_text("token")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), VaultHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            with (cluster.directory / "manager0/node.toml").open("a") as config:
                config.write('\n[master_key]\n'
                             f'vault_url = "https://127.0.0.1:{server.server_port}/standby"\n'
                             f'vault_token_file = "{scratch_directory}/token"\n'
                             f'vault_ca_certificate = "{cluster.directory}/ca.crt"\n')
            cluster.kill_nodes(["manager0"])
            cluster.start_node("manager0")
            assert cluster.run_json("key", "list")["problem"] is None
            VaultHandler.delay_seconds = 0
            cluster.create_volume(MIB).attach()
            wait_until(lambda: cluster.run_json("status")["health"] == "ok", "health is ok")
        finally:
            server.shutdown()
