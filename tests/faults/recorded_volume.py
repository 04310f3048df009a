"""Volumes whose clients and attachments are recorded for nbd_history."""

from __future__ import annotations

import json
import os
import subprocess
import time
import uuid
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import (
    BINARY, CLUSTER_LIFETIME_SECONDS, COMMAND_TIMEOUT_SECONDS, LocalCluster, Volume, run_program,
    wait_until,
)
from volume_state import wait_for_report

HISTORY_BINARY = BINARY.with_name("nbd_history")
PROGRESS_REQUEST_COUNT = 300


class Recorder:
    """One `nbd_history record` process, with its files in `directory`.

    `uri` is an NBD URI, or the path of a vhost-user socket.
    """

    def __init__(
        self, directory: Path, volume_name: str, host: str, uri: str, *options: object
    ) -> None:
        self.uri = uri
        name = f"{volume_name}-{host}-{len(list(directory.glob('*.progress')))}"
        self._progress_path = directory / f"{name}.progress"
        command = [
            # The timeout ends the recorder if the test process is killed.
            "timeout", "--foreground", CLUSTER_LIFETIME_SECONDS, HISTORY_BINARY, "record",
            "--uri" if "://" in uri else "--vhost-user-socket", uri, "--volume", volume_name,
            "--host", host, "--output", directory / f"{name}.history",
            "--seed", zlib.crc32(name.encode()), *options,
        ]
        with self._progress_path.open("w") as output:
            self._process = subprocess.Popen([str(word) for word in command], stdout=output)

    def get_progress(self) -> dict[str, int]:
        assert self._process.poll() in (None, 0), "the recorder has failed"
        with self._progress_path.open("rb") as file:
            file.seek(max(0, file.seek(0, os.SEEK_END) - 1024))
            lines = file.read().split(b"\n")[:-1]
        return dict(json.loads(lines[-1])) if lines else {}

    def list_reports(self, start_time_ns: int) -> list[dict[str, int]]:
        reports = map(json.loads, self._progress_path.read_text().split("\n")[:-1])
        return [report for report in reports if report["time_ns"] > start_time_ns]

    def wait_for_increase(self, key: str, count: int) -> None:
        """Counts from the first report after the call, so earlier replies are excluded."""
        start_time_ns = time.monotonic_ns()
        wait_until(lambda: self.get_progress().get("time_ns", 0) > start_time_ns, "a new report")
        target = self.get_progress()[key] + count
        wait_until(
            lambda: self.get_progress()[key] >= target,
            f"{self._progress_path.stem} reaches {key}={target}",
        )

    def wait_for_progress(self, request_count: int = PROGRESS_REQUEST_COUNT) -> None:
        self.wait_for_increase("write_count", request_count)
        self.wait_for_increase("read_count", 1)

    def wait_for_exit(self) -> None:
        assert self._process.wait(COMMAND_TIMEOUT_SECONDS) == 0, "the recorder has failed"

    def stop(self) -> None:
        self._process.terminate()
        self._process.wait(COMMAND_TIMEOUT_SECONDS)


def check_histories(
    directory: Path, *options: str, expected_exit_code: int = 0
) -> subprocess.CompletedProcess[str]:
    return run_program(
        HISTORY_BINARY, "check", *options, *sorted(directory.glob("*.history")),
        expected_exit_code=expected_exit_code,
    )


class RecordedVolume(Volume):
    """Every host that it was attached to keeps a client, so fenced hosts receive requests too."""

    def __init__(
        self, cluster: LocalCluster, directory: Path, size_mib: int, iops: int = 2000,
        is_encrypted: bool = True,
    ) -> None:
        super().__init__(cluster, f"test-{uuid.uuid4().hex[:8]}")
        cluster.create_volume(
            f"{size_mib}MiB", self.name, paid_iops=iops, is_encrypted=is_encrypted)
        self.host = ""
        self.recorders: dict[str, Recorder] = {}
        self._directory = directory
        self._options = ("--size-mib", size_mib, "--iops", iops)
        self._events_path = directory / f"{self.name}.history"
        self._events_path.write_text(f"history 1 {self.name} - monotonic\n")

    @contextmanager
    def record_attachment(self, host: str) -> Iterator[None]:
        """Logs only the beginning if the body fails, since the outcome is then unknown."""
        with self._events_path.open("a", buffering=1) as events:
            events.write(f"{time.monotonic_ns()} attach-begin {host}\n")
            yield
            events.write(f"{time.monotonic_ns()} attach-end {host}\n")
        self.host = host

    def attach(self, host: str = "host0", *options: str) -> RecordedVolume:
        with self.record_attachment(host):
            super().attach(host, *options)
        if host in self.recorders and self.recorders[host].uri != self.nbd_uri:
            # The client of an earlier attachment to this host cannot reach the new export (I24).
            previous_recorder = self.recorders.pop(host)
            previous_recorder.get_progress()  # Fails if the recorder has.
            previous_recorder.stop()
            self.start_load()
        return self

    def detach(self) -> None:
        with self.record_attachment("-"):
            super().detach()

    def attach_and_expect_failure(self, host: str) -> str:
        with self._events_path.open("a") as events:
            events.write(f"{time.monotonic_ns()} attach-begin {host}\n")
        return self.cluster.run(
            "volume", "attach", self.name, "--host", host, "--force", expected_exit_code=1
        ).stderr

    def start_load(self) -> Recorder:
        if self.host not in self.recorders:
            self.recorders[self.host] = self._start_recorder()
        return self.recorders[self.host]

    def stop_load(self) -> None:
        while self.recorders:
            self.recorders.popitem()[1].stop()

    def wait_for_progress(self, request_count: int = PROGRESS_REQUEST_COUNT) -> None:
        self.start_load().wait_for_progress(request_count)

    def scan_blocks(self) -> None:
        """Reads every block on the attached host, whose load is stopped until start_load()."""
        if self.host in self.recorders:
            self.recorders.pop(self.host).stop()
        recorder = self._start_recorder("--scan")
        try:
            recorder.wait_for_exit()
        finally:
            recorder.stop()

    def get_mirror(self) -> str:
        """Returns a host with a remote copy, which the owner may replace at any time."""
        report = wait_for_report(
            self, lambda report: report["lease_holder"] == self.host and report["mirror_host"]
        )
        return str(report["mirror_host"])

    def wait_for_copies(self, lost_host: str) -> None:
        """Waits until the dirty data has two copies without lost_host."""
        wait_for_report(
            self, lambda report: report["single_copy_bytes"] == 0
            and lost_host not in (report["lease_holder"], *report["copy_hosts"])
        )

    def _start_recorder(self, *options: str) -> Recorder:
        return Recorder(
            self._directory, self.name, self.host, self.nbd_uri, *self._options, *options
        )
