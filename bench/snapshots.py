#!/usr/bin/python3
"""Measures snapshots on a local cluster on tmpfs, and prints one JSON line per case.

creation: `snapshot create` of 1 and of 32 volumes of 500 GB with a backlog, and the longest 4 KiB
    write during each command. It alternates with `snapshot list`, which contacts no host.
reuse: a clone of a destaged snapshot, and a revert.
depth: uncached reads, destaged writes and space of volumes with 1,000 snapshots and with none.
diff: `snapshot diff` by the volume's size and data, and by the number of changes.

Times of commands include the start of the process. Example: bench/snapshots.py creation diff
"""

from __future__ import annotations

import argparse
import json
import multiprocessing
import random
import statistics
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from measurement import Figures, Settings, start_cluster
from local_cluster import GIB, KIB, MIB, LocalCluster, Volume
from nbd_client import connect_nbd, verify_bytes, write_bytes

BLOCK_SIZE = 4 * KIB
DATA_BYTES = 64 * MIB


def time_command(cluster: LocalCluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments)
    return time.monotonic() - start_time


def summarize_ms(seconds: list[float]) -> Figures:
    return {"median": round(1000 * statistics.median(seconds), 2),
            "max": round(1000 * max(seconds), 2)}


def write_blocks(handle: Any, offsets: Iterable[int], contents: dict[int, bytes]) -> None:
    for offset in offsets:
        contents[offset] = random.randbytes(BLOCK_SIZE)
        handle.pwrite(contents[offset], offset)


def record_longest_write(uri: str, longest_seconds: Any) -> None:
    with connect_nbd(uri) as handle:
        while True:
            block = random.randbytes(BLOCK_SIZE)
            start_time = time.monotonic()
            handle.pwrite(block, random.randrange(0, 400 * GIB, BLOCK_SIZE))
            longest_seconds.value = max(longest_seconds.value, time.monotonic() - start_time)
            time.sleep(0.0002)


def measure_creation(cluster: LocalCluster) -> Iterator[Figures]:
    volumes = [cluster.create_volume("500GB", paid_iops=20000 if index == 0 else 500)
               .attach(f"host{index % 3}") for index in range(32)]
    longest_seconds = multiprocessing.RawValue("d")
    writer = multiprocessing.Process(
        target=record_longest_write, args=(volumes[0].nbd_uri, longest_seconds), daemon=True)
    writer.start()
    for size in (1, 32):
        samples: dict[str, list[float]] = {}
        dirty_bytes = []
        for index in range(50):
            names = [f"{volume.name}@s{size}-{index}" for volume in volumes[:size]]
            for command, arguments in (("list", [volumes[0].name]), ("create", names)):
                longest_seconds.value = 0
                seconds = time_command(cluster, "snapshot", command, *arguments)
                samples.setdefault(f"{command}_ms", []).append(seconds)
                samples.setdefault(f"write_during_{command}_ms", []).append(longest_seconds.value)
            dirty_bytes.append(volumes[0].get_report()["dirty_bytes"])
        assert writer.is_alive()
        yield {"group_size": size, "median_dirty_bytes": statistics.median(dirty_bytes),
               **{name: summarize_ms(values) for name, values in samples.items()}}
    writer.kill()


def measure_reuse(cluster: LocalCluster) -> Iterator[Figures]:
    volume = cluster.create_volume("500GB", "source", paid_iops=20000).attach()
    contents = random.randbytes(DATA_BYTES)
    write_bytes(volume.nbd_uri, contents)
    cluster.run("snapshot", "create", "source@s")
    clone_seconds, revert_seconds = [], []
    for index in range(10):
        write_bytes(volume.attach().nbd_uri, random.randbytes(MIB))
        volume.destage()
        clone_seconds.append(time_command(
            cluster, "volume", "create", f"clone{index}", "--snapshot", "source@s", "--iops", 500))
        volume.detach()
        revert_seconds.append(time_command(cluster, "volume", "revert", "source", "--to", "s"))
    for name in ("source", "clone9"):
        verify_bytes(Volume(cluster, name).attach().nbd_uri, contents)
    yield {"clone_ms": summarize_ms(clone_seconds), "revert_ms": summarize_ms(revert_seconds)}


def measure_depth(cluster: LocalCluster) -> Iterator[Figures]:
    offsets = range(0, DATA_BYTES // 2, BLOCK_SIZE)
    volumes = {count: cluster.create_volume("500GB", paid_iops=20000).attach()
               for count in (0, 1000)}
    contents: dict[int, dict[int, bytes]] = {count: {} for count in volumes}
    for count, volume in volumes.items():
        with connect_nbd(volume.nbd_uri) as handle:
            write_blocks(handle, offsets, contents[count])
            for index in range(1000):
                if index < count:
                    cluster.run("snapshot", "create", f"{volume.name}@s{index}")
                write_blocks(handle, random.sample(offsets, 8), contents[count])
        volume.destage()
        check = cluster.run_json("volume", "check", volume.name)
        yield {"snapshot_count": count, "live_bytes": check["live_bytes"],
               "expected_bytes": (len(offsets) + 8 * count) * BLOCK_SIZE}
    for run in range(1, 6):
        for count, volume in volumes.items():
            # Another host has an empty cache.
            with connect_nbd(volume.attach(f"host{run % 3}", "--force").nbd_uri) as handle:
                start_time = time.monotonic()
                for offset in random.sample(offsets, 2000):
                    assert handle.pread(BLOCK_SIZE, offset) == contents[count][offset]
                read_time = time.monotonic()
                write_blocks(handle, random.sample(offsets, 2000), contents[count])
            volume.destage()
            yield {"snapshot_count": count, "read_iops": round(2000 / (read_time - start_time)),
                   "destaged_write_iops": round(2000 / (time.monotonic() - read_time))}


def measure_diff(cluster: LocalCluster) -> Iterator[Figures]:
    for size_bytes, block_count in ((GIB, 1000), (500 * GIB, 1000), (500 * GIB, 50000)):
        volume = cluster.create_volume(size_bytes, paid_iops=20000).attach()
        offsets = range(0, size_bytes, BLOCK_SIZE)
        with connect_nbd(volume.nbd_uri) as handle:
            for index, count in enumerate((block_count, 10, 10000)):
                write_blocks(handle, random.sample(offsets, count), {})
                cluster.run("snapshot", "create", f"{volume.name}@s{index}")
                if index > 0:
                    command = ("snapshot", "diff", f"{volume.name}@s{index}",
                               "--since", f"s{index - 1}")
                    extents = cluster.run_json(*command)["extents"]
                    assert sum(extent["size_bytes"] for extent in extents) == count * BLOCK_SIZE
                    seconds = [time_command(cluster, *command) for _ in range(5)]
                    yield {"size_bytes": size_bytes, "block_count": block_count,
                           "changed_block_count": count, "diff_ms": summarize_ms(seconds)}


def main() -> None:
    cases = {"creation": measure_creation, "reuse": measure_reuse, "depth": measure_depth,
             "diff": measure_diff}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    settings = Settings("tmpfs", arguments.directory, arguments.directory, 0, [], [])
    for name in arguments.cases:
        with start_cluster(settings, "--cache-size", "256MiB") as cluster:
            results = list(cases[name](cluster))
        for figures in results:
            print(json.dumps({"case": name, **figures}), flush=True)


if __name__ == "__main__":
    main()
