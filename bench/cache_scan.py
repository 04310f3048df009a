#!/usr/bin/python3
"""Measures the read cache through NBD on a temporary cluster, and prints one JSON line per case.

Exits with 1 if a scan or a neighbour lowers a hot set's hit ratio by 2 points or more.
Example: bench/cache_scan.py scan read-ahead isolation
"""

from __future__ import annotations

import argparse
import itertools
import json
import random
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import nbd
from measurement import Figures, Settings, start_cluster
from local_cluster import KIB, MIB, LocalCluster

BLOCK_SIZE = 4 * KIB
DEVICE_SIZE = 64 * MIB
CACHE_SIZE = DEVICE_SIZE * 3 // 4
CACHE_BLOCK_COUNT = CACHE_SIZE // BLOCK_SIZE
SCAN_SIZE = 10 * CACHE_SIZE
HOT_REGION_SIZE = 4 * CACHE_SIZE
MAX_DROP_POINTS = 2


class Client:
    """A volume whose data is all on the backend. Reads of unwritten blocks would not be cached."""

    def __init__(self, cluster: LocalCluster, size: int) -> None:
        self._volume = cluster.create_volume(size, paid_iops=20000).attach()
        self.read_seconds = 0.0  # The duration of the last read_offsets().
        self._handle = nbd.NBD()
        self._handle.connect_uri(self._volume.nbd_uri)
        for offset in range(0, size, MIB):
            self._handle.pwrite(random.randbytes(MIB), offset)
        self._volume.destage()

    def read_offsets(self, offsets: Iterable[int], size: int = BLOCK_SIZE) -> None:
        start_time = time.monotonic()
        for offset in offsets:
            self._handle.pread(size, offset)
        self.read_seconds = time.monotonic() - start_time

    def measure_hit_percent(self, offsets: Iterable[int], size: int = BLOCK_SIZE) -> float:
        before = self._volume.get_report()
        self.read_offsets(offsets, size)
        after = self._volume.get_report()
        hits, misses = (after[key] - before[key] for key in ("read_hit_bytes", "read_miss_bytes"))
        return float(round(100 * hits / (hits + misses), 2))


def choose_hot_offsets(block_count: int) -> list[int]:
    return random.sample(range(0, HOT_REGION_SIZE, BLOCK_SIZE), block_count)


def make_uniform_hot_set(block_count: int) -> Callable[[], list[int]]:
    """The result returns reads. Each block is read once, so one that was evicted is a miss."""
    offsets = choose_hot_offsets(block_count)
    return lambda: random.sample(offsets, len(offsets))


def make_zipf_hot_set(block_count: int) -> Callable[[], list[int]]:
    offsets = choose_hot_offsets(block_count)
    weights = [rank ** -0.99 for rank in range(1, block_count + 1)]
    return lambda: random.choices(offsets, weights, k=CACHE_BLOCK_COUNT)


def compare_hit_ratios(before: float, after: float) -> Figures:
    return {"hit_percent_before": before, "hit_percent_after": after,
            "drop_points": round(before - after, 2)}


def measure_scans(cluster: LocalCluster) -> Iterator[Figures]:
    owner, neighbour = (Client(cluster, HOT_REGION_SIZE + SCAN_SIZE) for _ in range(2))
    hot_sets = {"uniform": make_uniform_hot_set(CACHE_BLOCK_COUNT * 6 // 10),
                "zipf": make_zipf_hot_set(CACHE_BLOCK_COUNT * 5 // 2)}
    for name, draw_reads in hot_sets.items():
        for _ in range(8):
            owner.read_offsets(draw_reads())
        for scanner, size in itertools.product((owner, neighbour), (4 * KIB, 64 * KIB, MIB)):
            owner.read_offsets(draw_reads())
            before = owner.measure_hit_percent(draw_reads())
            scanner.read_offsets(range(HOT_REGION_SIZE, HOT_REGION_SIZE + SCAN_SIZE, size), size)
            yield {"hot_set": name, "scanner": "same" if scanner is owner else "neighbour",
                   "request_size": size,
                   **compare_hit_ratios(before, owner.measure_hit_percent(draw_reads()))}


def measure_read_ahead(cluster: LocalCluster) -> Iterator[Figures]:
    """Descending reads are the control: the same requests, without read-ahead."""
    region_size = 2 * CACHE_SIZE
    cases = list(itertools.product((4 * KIB, 64 * KIB), ("descending", "ascending")))
    client = Client(cluster, len(cases) * region_size)
    for index, (size, order) in enumerate(cases):
        offsets = range(index * region_size, (index + 1) * region_size, size)
        hit_percent = client.measure_hit_percent(offsets[::1 if order == "ascending" else -1], size)
        yield {"request_size": size, "order": order, "hit_percent": hit_percent,
               "mb_per_second": round(region_size / client.read_seconds / 1e6)}


def measure_isolation(cluster: LocalCluster) -> Iterator[Figures]:
    """The owner is idle while a neighbour with the same rate rereads 1.5 times the cache."""
    owner, neighbour = (Client(cluster, HOT_REGION_SIZE) for _ in range(2))
    draw_reads = make_uniform_hot_set(CACHE_BLOCK_COUNT * 35 // 100)
    owner.read_offsets(draw_reads())
    before = owner.measure_hit_percent(draw_reads())
    offsets = random.choices(choose_hot_offsets(CACHE_BLOCK_COUNT * 3 // 2),
                             k=10 * CACHE_BLOCK_COUNT)
    yield {"neighbour_hit_percent": neighbour.measure_hit_percent(offsets),
           **compare_hit_ratios(before, owner.measure_hit_percent(draw_reads()))}


SCENARIOS = {"scan": measure_scans, "read-ahead": measure_read_ahead,
             "isolation": measure_isolation}


def run_scenarios() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="needs 5 GiB")
    arguments = parser.parse_args()
    # With more dirty data, the log would take part of CACHE_SIZE while the volumes are written.
    options = ["--dirty-fraction", "0.04"]
    settings = Settings("tmpfs", arguments.directory, arguments.directory, 0, options, [])
    output = sys.stdout  # start_cluster redirects sys.stdout.
    has_failed = False
    for name in arguments.scenarios:
        with start_cluster(settings, "--hosts", 2, "--cache-size", DEVICE_SIZE) as cluster:
            for figures in SCENARIOS[name](cluster):
                print(json.dumps({"scenario": name} | figures), file=output, flush=True)
                has_failed |= figures.get("drop_points", 0) >= MAX_DROP_POINTS
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(run_scenarios())
