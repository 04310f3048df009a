"""A backup repository of a local cluster, and an S3 server for it."""

import contextlib
import http.client
import os
import socket
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

from local_cluster import BINARY, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes
from programs import get_program_path


class RunningSchedule(NamedTuple):
    process: subprocess.Popen[bytes]
    port: int

    def scrape_metrics(self) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.port}/metrics", timeout=120) as response:
            return str(response.read().decode())

    def is_listening(self) -> bool:
        assert self.process.poll() is None
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0


class Repository:
    def __init__(self, cluster: LocalCluster, directory: Path, url: str = "") -> None:
        self.cluster = cluster
        self.config = cluster.config  # Of start_command().
        self.path = directory / "repository"
        self.password_path = directory / "password"
        self.password_path.write_text("secret\n")
        self.options = ["--repository", url or f"file://{self.path}",
                        "--password-file", str(self.password_path)]

    def run_json(self, *arguments: object) -> Any:
        return self.cluster.run_json("backup", *arguments, *self.options)

    def get_error(self, *arguments: object) -> str:
        return self.cluster.run("backup", *arguments, *self.options, expected_exit_code=1).stderr

    def start_command(self, *arguments: str,
                      timeout_seconds: int = 300) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [str(BINARY), "backup", *arguments, *self.options, "--config", str(self.config),
             "--timeout", str(timeout_seconds)])

    @contextlib.contextmanager
    def run_schedule(self, *arguments: str) -> Iterator[RunningSchedule]:
        """Kills the process at the end."""
        port = find_free_port()
        with self.start_command("schedule", *arguments,
                                "--metrics-address", f"127.0.0.1:{port}") as process:
            try:
                schedule = RunningSchedule(process, port)
                wait_until(schedule.is_listening, "the schedule serves metrics")
                yield schedule
            finally:
                process.kill()

    def list_complete_names(self, *arguments: str) -> list[str]:
        return [entry["name"] for entry in self.run_json("list", *arguments)
                if entry["state"] == "complete"]

    def create_backup(self, name: str) -> Any:
        self.cluster.run("snapshot", "create", name)
        return self.run_json("create", name)

    def verify_restore(self, name: str, expected: bytes | bytearray, offset: int = 0) -> Any:
        target = name.replace("@", "-")
        result = self.run_json("restore", name, "--to", target, "--iops", 1000)
        verify_bytes(Volume(self.cluster, target).attach("host1").nbd_uri, expected, offset)
        return result


class S3Server(NamedTuple):
    port: int
    pid: int


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextlib.contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    """Runs MinIO with the bucket `bucket` in `directory`/s3, and sets the AWS_ variables."""
    port = find_free_port()
    (directory / "s3" / "bucket").mkdir(parents=True)
    server_environment = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_ROOT_USER": "test",
                          "MINIO_ROOT_PASSWORD": "testtest", "HOME": str(directory)}
    environment = {name: value for name, value in os.environ.items()
                   if not name.startswith("AWS_") and not name.lower().endswith("_proxy")}
    environment.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}", AWS_ACCESS_KEY_ID="test",
                       AWS_SECRET_ACCESS_KEY="testtest")

    def is_ready() -> bool:
        connection = http.client.HTTPConnection("127.0.0.1", port)
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False

    with subprocess.Popen(
        [get_program_path("minio"), "server", directory / "s3", "--address", f"127.0.0.1:{port}",
         "--quiet"],
        env=server_environment, stdout=subprocess.DEVNULL,
    ) as server, mock.patch.dict(os.environ, environment, clear=True):
        try:
            wait_until(is_ready, "MinIO is ready")
            yield S3Server(port, server.pid)
        finally:
            server.kill()
