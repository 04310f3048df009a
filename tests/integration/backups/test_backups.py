"""`twinblk backup` on real clusters, with a directory and with an S3 server."""

import contextlib
import http.client
import http.server
import os
import random
import re
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from backup_repository import Repository, run_s3_server
from local_cluster import GIB, KIB, MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes

MARKER = b"a marker that the guest wrote"
CURSOR_INTERVAL_SECONDS = 2


class FaultyProxy(http.server.ThreadingHTTPServer):
    """Forwards to the S3 server. It fails some requests, and packs beyond remaining_pack_count."""

    request_queue_size = 64

    def __init__(self, target_port: int) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_port = target_port
        self.lock = threading.Lock()
        self.request_count = 0
        self.continued_listing_count = 0
        self.remaining_pack_count = 1 << 30


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    server: FaultyProxy

    def forward_request(self) -> None:
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with proxy.lock:
            proxy.request_count += 1
            fault_index = proxy.request_count % 16
            proxy.continued_listing_count += "continuation-token" in self.path
            is_pack = len(body) > MIB and fault_index > 1
            proxy.remaining_pack_count -= is_pack
            is_blocked = is_pack and proxy.remaining_pack_count < 0
        if fault_index == 0 or is_blocked:
            self.send_error(503)
            return
        connection = http.client.HTTPConnection("127.0.0.1", proxy.target_port)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        body = response.read()
        connection.close()
        if fault_index != 1:  # Otherwise the request takes effect, and its response is lost.
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = forward_request


@pytest.fixture
def s3_proxy(scratch_directory: Path) -> Iterator[FaultyProxy]:
    """Runs MinIO with the bucket `bucket` behind a proxy, and sets the AWS_ variables."""
    with (run_s3_server(scratch_directory) as server, FaultyProxy(server.port) as proxy,
          pytest.MonkeyPatch.context() as environment):
        threading.Thread(target=proxy.serve_forever).start()
        try:
            environment.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_port}")
            yield proxy
        finally:
            proxy.shutdown()


def test_incremental_backups_restore_alone_in_another_cluster(
    cluster: LocalCluster, shared_cluster: LocalCluster, scratch_directory: Path
) -> None:
    repository = Repository(cluster, scratch_directory)
    volume = cluster.create_volume(500 * GIB, "confidential").attach()
    offset = 300 * GIB - 6 * MIB
    first = random.randbytes(MIB) + MARKER + random.randbytes(7 * MIB - len(MARKER))
    first += b"x" * (4 * MIB)
    write_bytes(volume.nbd_uri, first, offset)
    result = repository.create_backup("confidential@a")
    assert (result["parent"], result["read_bytes"]) == (None, 12 * MIB)
    assert result["stored_bytes"] < 9 * MIB
    assert repository.run_json("create", "confidential@a")["was_present"]

    second = b"y" * (8 * KIB) + bytes(MIB) + first[MIB + 8 * KIB:]
    with connect_nbd(volume.nbd_uri) as handle:
        handle.pwrite(second[:8 * KIB], offset)
        handle.trim(MIB, offset + 8 * KIB)
    result = repository.create_backup("confidential@b")
    assert (result["parent"], result["read_bytes"]) == ("confidential@a", 8 * KIB)

    # A new snapshot with the name of a backup is neither that backup nor a parent.
    volume.detach()
    cluster.run("volume", "revert", volume.name, "--to", "a")
    cluster.run("snapshot", "delete", "confidential@b")
    cluster.run("snapshot", "create", "confidential@b")
    assert "another snapshot" in repository.get_error("create", "confidential@b")
    cluster.run("volume", "rename", volume.name, "renamed")
    assert repository.create_backup("renamed@c")["parent"] == "confidential@a"
    cluster.stop()

    for path in filter(Path.is_file, repository.path.rglob("*")):
        contents = bytes(path) + path.read_bytes()
        assert MARKER not in contents and b"confidential" not in contents
    repository.cluster = shared_cluster
    repository.password_path.write_bytes(b"\xef\xbb\xbfsecret\r\n")
    assert repository.run_json("delete", "confidential@a")["is_space_freed"]
    assert repository.run_json("verify")["backup_count"] == 2
    for name, expected in [("confidential@b", second), ("renamed@c", first)]:
        repository.verify_restore(name, expected, offset)
        repository.run_json("delete", name)
    assert sorted(str(path.relative_to(repository.path)) for path in repository.path.rglob("*")
                  if path.is_file()) == ["backups/sentinel", "config"]
    repository.password_path.write_text("wrong")
    assert "password is wrong" in repository.get_error("list")


def test_damage_fails_restore_and_leaves_no_attachable_volume(
    volume: Volume, scratch_directory: Path
) -> None:
    cluster = volume.cluster
    repository = Repository(cluster, scratch_directory)
    name = f"{volume.name}@a"
    expected = random.randbytes(6 * MIB)
    write_bytes(volume.nbd_uri, expected)
    repository.create_backup(name)
    pack = max(repository.path.glob("data/*/*"), key=os.path.getsize)
    pack.rename(scratch_directory / "pack")
    earlier_names = {entry["name"] for entry in cluster.run_json("volume", "list")}

    assert pack.name in repository.get_error("verify")
    assert pack.name in repository.get_error(
        "restore", name, "--to", f"{volume.name}-a", "--iops", 1000)
    (staging_name,) = {
        entry["name"] for entry in cluster.run_json("volume", "list")} - earlier_names
    for command in [("volume", "attach", staging_name, "--host", "host0", "--force"),
                    ("volume", "rename", staging_name, "other"),
                    ("snapshot", "create", f"{staging_name}@a")]:
        assert "unfinished restore" in cluster.run(*command, expected_exit_code=1).stderr

    (scratch_directory / "pack").rename(pack)
    repository.verify_restore(name, expected)
    assert staging_name not in cluster.run("volume", "list").stdout
    assert "exists" in repository.get_error("restore", name, "--to", volume.name, "--iops", 1000)


def test_killed_backup_resumes_through_s3_errors_and_paged_listings(
    volume: Volume, scratch_directory: Path, s3_proxy: FaultyProxy
) -> None:
    repository = Repository(volume.cluster, scratch_directory, "s3://bucket/a b&c")
    name = f"{volume.name}@a"
    expected = random.randbytes(24 * MIB)
    write_bytes(volume.nbd_uri, expected)
    # Each region has an index and a pack, and a page lists 1,000 objects.
    volume.cluster.run("volume", "update", volume.name, "--size", 512 * GIB)
    with connect_nbd(volume.nbd_uri) as handle:
        for index in range(1, 512):
            handle.pwrite(MARKER, index * GIB)
    volume.cluster.run("snapshot", "create", name)

    s3_proxy.remaining_pack_count = 2
    with repository.start_command("create", name) as process:
        try:
            wait_until(lambda: len(list(scratch_directory.glob("s3/bucket/**/part.1"))) >= 2,
                       "two packs are stored")
        finally:
            process.kill()
    assert [entry["state"] for entry in repository.run_json("list")] == ["incomplete"]
    assert "0 complete" in repository.get_error("restore", name, "--to", "new", "--iops", 1000)

    s3_proxy.remaining_pack_count = 1 << 30
    assert repository.run_json("create", name)["read_bytes"] <= 18 * MIB
    assert s3_proxy.continued_listing_count > 0
    repository.verify_restore(name, expected)
    assert repository.run_json("delete", name)["is_space_freed"]
    # The killed command's request for the manifest could still arrive, so a cancellation stays.
    remaining_keys = sorted(str(path.parent.relative_to(scratch_directory / "s3/bucket/a b&c"))
                            for path in scratch_directory.glob("s3/bucket/**/xl.meta"))
    assert re.fullmatch("backups/sentinel cancelled/[-0-9a-f]+ config", " ".join(remaining_keys))

    assert "NoSuchBucket" in Repository(
        volume.cluster, scratch_directory, "s3://missing").get_error("list")
    os.environ["AWS_SECRET_ACCESS_KEY"] = "wrong"  # run_s3_server() restores the environment.
    assert "SignatureDoesNotMatch" in repository.get_error("list")


def erase_encrypted_blocks(cluster: LocalCluster, role: str) -> None:
    """Only ciphertext has nearly all byte values."""
    for node in cluster.get_nodes(role).values():
        for path in filter(Path.is_file, Path(node["data_directory"]).rglob("*")):
            # SEEK_DATA fails after the last data.
            with path.open("r+b", buffering=0) as file, contextlib.suppress(OSError):
                while True:
                    offset = file.seek(file.tell(), os.SEEK_DATA)
                    if len(set(file.read(4 * KIB))) > 250:
                        os.pwrite(file.fileno(), bytes(4 * KIB), offset)


@pytest.mark.parametrize("erased_role, has_short_timeout",
                         [(None, False), ("storage", False), ("storage", True), ("host", False)])
def test_restore_survives_its_host_and_resumes_after_a_kill(
    unstarted_cluster: LocalCluster, scratch_directory: Path, erased_role: str | None,
    has_short_timeout: bool
) -> None:
    cluster = unstarted_cluster
    cluster.start(*(("--destage-delay", "1h") if erased_role == "host" else ()))
    repository = Repository(cluster, scratch_directory)
    volume = cluster.create_volume(24 * GIB, "vm").attach()
    blocks = [random.randbytes(4 * KIB) for _ in range(24)]
    for index, block in enumerate(blocks):
        write_bytes(volume.nbd_uri, block, index * GIB)
    volume.detach()
    repository.create_backup("vm@a")
    # The restore reads the indexes in order, so pipes in their place control its progress.
    indexes: dict[Path, bytes] = {}

    def create_pipes() -> None:
        indexes.update({path: path.read_bytes() for path in repository.path.glob("data/*/*")
                        if path.stat().st_size < KIB})
        for path in indexes:
            path.unlink()
            os.mkfifo(path)

    def replace_pipe(path: Path) -> None:
        path.unlink()
        path.write_bytes(indexes.pop(path))

    def supply_next_index() -> bool:
        for path, contents in indexes.items():
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
            except OSError:
                continue  # It has no reader.
            os.write(descriptor, contents)
            os.close(descriptor)
            replace_pipe(path)
            return True
        return False

    create_pipes()
    arguments = ("restore", "vm@a", "--to", "vm-a", "--iops", "1000")
    with repository.start_command(*arguments) as process:
        try:
            wait_until(lambda: supply_next_index() and len(indexes) == 20, "4 regions are read")
            cursor_time = time.monotonic() + CURSOR_INTERVAL_SECONDS
            host = cluster.run_json("volume", "list")[0]["attached_host"]
            if erased_role != "host":  # The data would be destaged while a host is down.
                cluster.kill_nodes([host])
                wait_until(supply_next_index, "a write fails")
                wait_until(lambda: cluster.run_json("volume", "list")[0]["attached_host"] != host,
                           "another host serves the restore")
            wait_until(lambda: time.monotonic() > cursor_time, "a cursor is due")
            wait_until(lambda: supply_next_index() and len(indexes) == 1, "one region remains")
        finally:
            process.kill()
    replace_pipe(next(iter(indexes)))
    cluster.run("volume", "show", "vm-a", expected_exit_code=1)
    if erased_role == "host":
        hosts = list(cluster.get_nodes("host"))
        cluster.kill_nodes(hosts)
        erase_encrypted_blocks(cluster, erased_role)
        for name in hosts:
            cluster.start_node(name)
    else:
        cluster.start_node(host)

    if erased_role == "storage":
        staging = Volume(cluster, cluster.run_json("volume", "list")[0]["name"])
        staging.destage()
        staging.detach()
        erase_encrypted_blocks(cluster, erased_role)
    if has_short_timeout:
        cluster.wait_until_healthy()
        create_pipes()
        # The second copy takes longer than --timeout, and makes progress throughout.
        with repository.start_command(*arguments, timeout_seconds=20) as process:
            try:
                while indexes:
                    wait_until(supply_next_index, "the restore reads the next index")
                    time.sleep(0.9)
                assert process.wait() == 0
            finally:
                process.kill()
    else:
        copied_bytes = repository.verify_restore("vm@a", blocks[0])["copied_bytes"]
        assert (copied_bytes == 24 * 4 * KIB if erased_role else 0 < copied_bytes < 24 * 4 * KIB)
    uri = Volume(cluster, "vm-a").attach("host1").nbd_uri
    for index, block in enumerate(blocks):
        verify_bytes(uri, block, index * GIB)
