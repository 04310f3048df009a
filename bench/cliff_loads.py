"""Clusters with 8+3 stripes, and the loads that bench/cliffs.py composes."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import time
from collections.abc import Iterator

from host_counters import BLOCK_BYTES, Counters, read_metrics, sum_socket_bytes
from measurement import (BenchRun, Figures, Settings, measure_bench, read_thread_cpu_seconds,
                         start_cluster, write_workloads)
from local_cluster import GIB, MIB, LocalCluster, Volume, wait_until
from metrics_client import get_metrics_urls

STORAGE_NODE_COUNT = 11
DATA_UNIT_COUNT = 8
MAX_PAID_IOPS = 20_000
LIFETIME_SECONDS = 2 * 3600
SEQUENTIAL = {"request_size_bytes": MIB, "queue_depth": 8, "is_sequential": True}
READS = {"write_fraction": 0}
# An idle cluster's polls and scrubs stay below this.
MAX_IDLE_BYTES_PER_SECOND = 200_000


class LoadedCluster:
    """All volumes are attached to host0. Every load fails on an error or a wrong read."""

    def __init__(self, cluster: LocalCluster, settings: Settings) -> None:
        self.cluster = cluster
        self.settings = settings
        self._seeds = itertools.count(1)  # Successive loads choose different blocks.
        self._nodes = cluster.get_nodes()
        self._metrics_urls = get_metrics_urls(cluster)

    def scale_size(self, size_bytes: int) -> int:
        return max(round(size_bytes * self.settings.scale / MIB), 1) * MIB

    def create_volume(self, paid_iops: int = MAX_PAID_IOPS) -> Volume:
        return self.cluster.create_volume(512 * GIB, paid_iops=paid_iops).attach()

    def run_loads(self, workloads: list[Figures], seconds: int | None = None,
                  warm_up_seconds: int = 0) -> BenchRun:
        """A block of an earlier load must be intact, but may be any of its versions or zeroes."""
        settings = dataclasses.replace(
            self.settings, duration_seconds=seconds or self.settings.duration_seconds)
        with write_workloads(workloads) as path:
            return measure_bench(self.cluster, settings, "--workloads", path, "--no-prefill",
                                 "--warm-up", warm_up_seconds, "--seed", next(self._seeds),
                                 read_cluster_counters=self.read_counters)

    def fill_volumes(self, volumes: list[Volume], size_bytes: int, *options: object,
                     expected_exit_code: int | None = 0) -> str:
        """Writes the first `size_bytes` of each, reads them back, and returns standard error."""
        with write_workloads([make_workload(volume, size_bytes, **READS)
                              for volume in volumes]) as path:
            return self.cluster.run("bench", "--workloads", path, "--warm-up", 0, "--duration",
                                    "10ms", *options, expected_exit_code=expected_exit_code).stderr

    def overwrite_randomly(self, volume: Volume, size_bytes: int, factor: float) -> None:
        """Writes at least `factor` times `size_bytes` in blocks of 4 KiB."""
        remaining_count = factor * size_bytes / BLOCK_BYTES
        while remaining_count > 0:
            run = self.run_loads([make_workload(volume, size_bytes, queue_depth=64)], seconds=5)
            remaining_count -= get_group(run)["write"]["count"]

    def read_counters(self) -> Counters:
        """Returns host0's traffic with the storage nodes, and its back threads' CPU time."""
        pid = self._nodes["host0"]["pid"]
        ports = " or ".join(f"dport = :{node['ports'][0]}" for node in self._nodes.values()
                            if node["role"] == "storage")
        seconds = read_thread_cpu_seconds(pid)
        return {"written_bytes": sum_socket_bytes([pid], "bytes_sent", ports),
                "read_bytes": sum_socket_bytes([pid], "bytes_received", ports),
                "back_cpu_seconds": sum(seconds[name] for name in seconds if "back" in name)}

    def read_raw_bytes(self) -> float:
        return sum(read_metrics(url, "storage_")["allocated_bytes"]
                   for name, url in self._metrics_urls.items() if name.startswith("storage"))

    def wait_until_idle(self) -> Counters:
        """Returns the counters after a second without backend work."""
        samples = [self.read_counters()]

        def is_idle() -> bool:
            time.sleep(1)
            samples.append(self.read_counters())
            return all(samples[-1][name] - samples[-2][name] < MAX_IDLE_BYTES_PER_SECOND
                       for name in ("written_bytes", "read_bytes"))

        wait_until(is_idle, "the backend is idle", timeout_seconds=600)
        return samples[-1]


@contextlib.contextmanager
def start_loaded_cluster(settings: Settings, *options: object,
                         shard_count: int = 3) -> Iterator[LoadedCluster]:
    with start_cluster(settings, "--hosts", 2, "--storage-nodes", STORAGE_NODE_COUNT, "--racks", 6,
                       "--storage-shards", 1, "--host-shards", shard_count, *options,
                       lifetime_seconds=LIFETIME_SECONDS) as cluster:
        yield LoadedCluster(cluster, settings)


def make_workload(volume: Volume, size_bytes: int, **fields: object) -> Figures:
    return {"name": volume.name, "nbd_uri": volume.nbd_uri, "working_set_bytes": size_bytes,
            **fields}


def get_group(run: BenchRun) -> Figures:
    group: Figures = run.report["groups"][0]
    return group


def release_volume(volume: Volume) -> None:
    volume.destage()
    volume.detach()
    wait_until(lambda: volume.get_report()["lease_holder"] is None, "the lease is released", 600)


def drop_caches(*volumes: Volume) -> None:
    """Attaches each volume again, with an empty read cache and no cached leaves."""
    for volume in volumes:
        release_volume(volume)
    for volume in volumes:
        volume.attach()
