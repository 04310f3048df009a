"""Migrates one volume back and forth under a verifying NBD client, which stands for the guest.

The pause lasts from the client's last completion on the source until its first write and a read
after it have completed on the destination.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import os
import random
import re
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd

from failover_benchmark import run_fio
from local_cluster import GIB, KIB, MIB, LocalCluster, Volume
from measurement import Settings, start_cluster
from nbd_client import connect_nbd, write_bytes

BLOCK_BYTES = 4 * KIB
# The dirty budget is 35% of the device, and allows one record for each 64 KiB.
CACHE_BYTES_PER_DIRTY_BYTE = 72
QUEUE_DEPTH = 16
ZIPF_EXPONENT = 0.99


class Client:
    """Issues skewed 4 KiB requests to the start of a volume, and checks every read."""

    def __init__(self, uri: str, size_bytes: int, write_fraction: float) -> None:
        self._contents = bytearray(os.urandom(size_bytes))
        self._write_fraction = write_fraction
        self._busy_offsets: set[int] = set()
        self._wrong_offsets: list[int] = []
        write_bytes(uri, bytes(self._contents))
        offsets = random.sample(range(0, size_bytes, BLOCK_BYTES), size_bytes // BLOCK_BYTES)
        weights = [rank ** -ZIPF_EXPONENT for rank in range(1, len(offsets) + 1)]
        self._offsets = itertools.cycle(random.choices(offsets, weights, k=4_000_000))

    def _start_request(self, handle: Any, offset: int, is_write: bool) -> None:
        block = slice(offset, offset + BLOCK_BYTES)
        if is_write:
            self._contents[block] = os.urandom(BLOCK_BYTES)
        buffer = self._contents[block] if is_write else bytearray(BLOCK_BYTES)

        def complete_request(error: Any) -> int:
            if error.value != 0 or buffer != self._contents[block]:
                self._wrong_offsets.append(offset)
            self._busy_offsets.remove(offset)
            return 1

        self._busy_offsets.add(offset)
        (handle.aio_pwrite if is_write else handle.aio_pread)(buffer, offset, complete_request)

    def _wait_for_requests(self, handle: Any) -> None:
        while self._busy_offsets:
            handle.poll(-1)
        assert not self._wrong_offsets, f"errors or wrong data at offsets={self._wrong_offsets}"

    def run_until(self, handle: Any, is_finished: Callable[[], bool]) -> None:
        while not is_finished():
            if len(self._busy_offsets) >= QUEUE_DEPTH:
                handle.poll(-1)
            elif (offset := next(self._offsets)) not in self._busy_offsets:
                self._start_request(handle, offset, random.random() < self._write_fraction)
        self._wait_for_requests(handle)

    def run_for(self, handle: Any, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        self.run_until(handle, lambda: time.monotonic() >= deadline)

    def time_write_and_read(self, handle: Any) -> float:
        start_time = time.monotonic()
        for is_write in (True, False):
            self._start_request(handle, next(self._offsets), is_write)
            self._wait_for_requests(handle)
        return (time.monotonic() - start_time) * 1000


def compute_hit_ratio(first: dict[str, Any], last: dict[str, Any]) -> float:
    hit_bytes, miss_bytes = (
        last[key] - first[key] for key in ("read_hit_bytes", "read_miss_bytes"))
    return float(hit_bytes / (hit_bytes + miss_bytes))


class Migrator:
    """Holds the client's connection to the attached host."""

    def __init__(self, volume: Volume, client: Client, stack: contextlib.ExitStack) -> None:
        self._volume = volume
        self._client = client
        self._stack = stack
        self._hosts = itertools.cycle(["host1", "host0"])
        self._executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        self.handle = stack.enter_context(connect_nbd(volume.nbd_uri))

    def _run_under_load(self, function: Callable[..., Any], *arguments: object) -> Any:
        result = self._executor.submit(function, *arguments)
        self._client.run_until(self.handle, result.done)
        return result.result()

    def get_report(self) -> Any:
        return self._run_under_load(self._volume.get_report)

    def migrate_volume(self, is_forced_attach: bool, load_seconds: float) -> dict[str, float]:
        """The client runs on the source for load_seconds after the preparation."""
        volume, host, source = self._volume, next(self._hosts), self.handle
        start_time = time.monotonic()
        if not is_forced_attach:
            uri = self._run_under_load(
                volume.cluster.run_json, "volume", "migrate", volume.name, "--to", host)["nbd_uri"]
            destination = self._stack.enter_context(connect_nbd(uri))
        result = {"preparation_ms": (time.monotonic() - start_time) * 1000}
        first_report = self.get_report()
        self._client.run_for(source, load_seconds)
        report = self.get_report()
        result["same_requests_on_source_ms"] = self._client.time_write_and_read(source)
        start_time = time.monotonic()
        if is_forced_attach:
            uri = volume.attach(host, "--force").nbd_uri
            destination = self._stack.enter_context(connect_nbd(uri))
        self._client.time_write_and_read(destination)
        result["pause_ms"] = (time.monotonic() - start_time) * 1000
        self.handle = destination
        log = (volume.cluster.directory / host / "node.log").read_text()
        for duration_us in re.findall(r"transaction_us=(\d+)", log)[-1:]:
            result["transaction_ms"] = int(duration_us) / 1000
            result["rest_of_pause_ms"] = result["pause_ms"] - result["transaction_ms"]
        with contextlib.suppress(nbd.Error):
            source.shutdown()
        return result | {"dirty_gib": report["dirty_bytes"] / GIB,
                         "source_hit_ratio": compute_hit_ratio(first_report, report)}


def print_distribution(name: str, values: list[float]) -> None:
    values = sorted(values)
    print(f"{name:26} count={len(values)} min={values[0]:.3f} p50={statistics.median(values):.3f} "
          f"p99={values[-1 - len(values) // 100]:.3f} max={values[-1]:.3f}", flush=True)


def enlarge_cache_devices(cluster: LocalCluster, size_bytes: int) -> None:
    """A sparse device needs space only for the data that the run writes."""
    for name, node in cluster.get_nodes("host").items():
        (path,) = Path(node["data_directory"]).glob("*.device")
        cluster.kill_nodes([name])
        os.truncate(path, 0)
        os.truncate(path, size_bytes)
        cluster.start_node(name)


def run_benchmark(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    dirty_bytes = arguments.dirty_gib * GIB
    options: list[object] = ["--host-shards", 1, "--cache-size", "256MiB"]
    if dirty_bytes:
        options += ["--dirty-fraction", 0.35]
    settings = Settings(arguments.medium, arguments.directory, Path("/dev/shm"), 0, [], [])
    cluster = stack.enter_context(start_cluster(settings, *options))
    if dirty_bytes:
        enlarge_cache_devices(cluster, CACHE_BYTES_PER_DIRTY_BYTE * dirty_bytes)
        # Every new holder starts to destage at once, so only this keeps the data dirty.
        cluster.wait_until_healthy()
        storage_nodes = list(cluster.get_nodes("storage"))
        cluster.signal_nodes(storage_nodes, signal.SIGSTOP)
        stack.callback(cluster.signal_nodes, storage_nodes, signal.SIGCONT)
    volume = cluster.create_volume(8 * GIB + dirty_bytes, paid_iops=20000).attach("host0")
    if dirty_bytes:
        run_fio(volume, BLOCK_BYTES, dirty_bytes, "--do_verify=0")
    is_hit_ratio_run = arguments.figure == "hit-ratio"
    working_set_bytes = (512 if is_hit_ratio_run else 16) * MIB
    client = Client(volume.nbd_uri, working_set_bytes, arguments.write_fraction)
    migrator = Migrator(volume, client, stack)
    client.run_for(migrator.handle, 15 if is_hit_ratio_run else 1)
    print(f"measuring with core_count={os.cpu_count()} load_average={os.getloadavg()[0]:.1f}",
          file=arguments.output, flush=True)
    results = []
    for _ in range(arguments.count or (5 if is_hit_ratio_run else 100)):
        result = migrator.migrate_volume(arguments.forced_attach, 1 if is_hit_ratio_run else 0)
        if is_hit_ratio_run:
            first_report = volume.get_report()
            client.run_for(migrator.handle, 1)
            result["first_second_hit_ratio"] = compute_hit_ratio(first_report, volume.get_report())
            result["hit_ratio_quotient"] = (
                result["first_second_hit_ratio"] / result["source_hit_ratio"])
            client.run_for(migrator.handle, 3)
        results.append(result)
    with contextlib.redirect_stdout(arguments.output):
        for key in results[0]:
            print_distribution(key, [result[key] for result in results])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/migration", description=__doc__)
    parser.add_argument("figure", choices=["pause", "hit-ratio"])
    parser.add_argument("--count", type=int, help="migrations (default: 100, or 5 for hit-ratio)")
    parser.add_argument("--dirty-gib", type=int, default=0, help="in 4 KiB records")
    parser.add_argument("--write-fraction", type=float, default=0.3)
    parser.add_argument("--forced-attach", action="store_true",
                        help="for comparison, move the volume with `attach --force`")
    parser.add_argument("--medium", choices=["tmpfs", "disk"], default="disk",
                        help="of the cache devices and of etcd")
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()),
                        help="on the disk")
    # The cluster redirects standard output to its log.
    parser.set_defaults(output=sys.stdout)
    arguments = parser.parse_args()
    if arguments.dirty_gib and arguments.medium == "tmpfs":
        # A host maps and populates a device on tmpfs, so there it would not stay sparse.
        parser.error("--dirty-gib needs --medium disk, and 5 times that much space")
    return arguments


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(parse_arguments(), exit_stack)
