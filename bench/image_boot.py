#!/usr/bin/python3
"""Measures what booting clones costs the backend, and prints one JSON line per case.

amplification: the bytes that the storage nodes serve for 30 boots on a cold host, over those for
    one. Exits with 1 above 1.2.
spread: the busiest storage node's share when every host reads the same part of an image.
space: the raw bytes of a clone with 1% of its blocks overwritten at random, over its image's, for
    each code. Exits with 1 above 3%.
rate: the read rates of a clone and a plain volume with equal paid rates, on a saturated backend.
latency: cached reads of a clone and of a plain volume, and writes while images are being created.

Example: bench/image_boot.py amplification spread space rate latency
"""

from __future__ import annotations

import argparse
import json
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import Figures, Settings, start_cluster
from local_cluster import KIB, MIB, LocalCluster, Volume, run_program
from nbd_client import connect_nbd, verify_bytes, write_bytes

IMAGE_SIZE = 512 * MIB
BOOT_SIZE = 96 * MIB
CLONE_COUNT = 30
MAX_AMPLIFICATION = 1.2
MAX_CLONE_SPACE_PERCENT = 3
SPREAD_HOST_COUNT = 6
SPREAD_STORAGE_COUNT = 18

Read = tuple[int, int]


def create_image(cluster: LocalCluster) -> tuple[Volume, bytes, Figures]:
    contents = b"".join(random.randbytes(MIB) for _ in range(IMAGE_SIZE // MIB))
    source = cluster.create_volume(IMAGE_SIZE, "source", paid_iops=20000).attach()
    write_bytes(source.nbd_uri, contents)
    start_time = time.monotonic()
    cluster.run("image", "create", "base", "--from-volume", source.name)
    return source, contents, {"case": "creation", "data_bytes": IMAGE_SIZE,
                              "seconds": round(time.monotonic() - start_time, 2)}


def generate_boot() -> list[list[Read]]:
    """Returns files of 4 KiB to 16 MiB, each as the reads of up to 128 KiB that a guest sends."""
    files: list[list[Read]] = []
    while sum(size for reads in files for _, size in reads) < BOOT_SIZE:
        size = 4 * KIB * min(int(random.lognormvariate(2, 1.9)) + 1, 4096)
        start = random.randrange(0, IMAGE_SIZE - size, 4 * KIB)
        files.append([(offset, min(128 * KIB, start + size - offset))
                      for offset in range(start, start + size, 128 * KIB)])
    return files


def boot_clone(clone: Volume, contents: bytes, files: list[list[Read]], delay: float) -> None:
    """Reads the files in an order of its own within each group of 16, and writes a log."""
    time.sleep(delay)
    log_offset = IMAGE_SIZE
    with connect_nbd(clone.nbd_uri) as handle:
        for first in range(0, len(files), 16):
            group = files[first:first + 16]
            for reads in random.sample(group, len(group)):
                for offset, size in reads:
                    assert handle.pread(size, offset) == contents[offset:offset + size]
            handle.pwrite(random.randbytes(4 * KIB), log_offset)
            log_offset += 4 * KIB


def measure_boots(cluster: LocalCluster, host: str, contents: bytes, files: list[list[Read]],
                  delays: list[float]) -> Figures:
    clones = [cluster.create_clone("base", "--size", 2 * IMAGE_SIZE).attach(host) for _ in delays]
    initial_bytes = sum(cluster.get_storage_figures("read_bytes").values())
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clones)) as executor:
        list(executor.map(lambda clone, delay: boot_clone(clone, contents, files, delay),
                          clones, delays))
    seconds = round(time.monotonic() - start_time, 2)
    backend_bytes = sum(cluster.get_storage_figures("read_bytes").values()) - initial_bytes
    return {"clone_count": len(clones), "seconds": seconds, "backend_bytes": backend_bytes}


def measure_amplification(settings: Settings) -> Iterator[Figures]:
    options = ("--hosts", 4, "--host-shards", 4, "--cache-size", "1GiB")
    with start_cluster(settings, *options) as cluster:
        _, contents, creation = create_image(cluster)
        yield creation
        files = generate_boot()
        single = measure_boots(cluster, "host1", contents, files, [0])
        yield {"case": "one boot", **single,
               "guest_bytes": sum(size for reads in files for _, size in reads)}
        for case, host, interval in (("at once", "host2", 0.0), ("staggered", "host3", 0.05)):
            figures = measure_boots(cluster, host, contents, files,
                                    [index * interval for index in range(CLONE_COUNT)])
            yield {"case": case, **figures,
                   "amplification": round(figures["backend_bytes"] / single["backend_bytes"], 3)}


def measure_spread(settings: Settings) -> Iterator[Figures]:
    with start_cluster(settings, "--hosts", SPREAD_HOST_COUNT, "--cache-size", "128MiB",
                       "--storage-nodes", SPREAD_STORAGE_COUNT, "--storage-shards", 1) as cluster:
        _, contents, _ = create_image(cluster)
        for offset, size in ((0, MIB), (16 * MIB, 4 * MIB), (32 * MIB, 32 * MIB)):
            initial_bytes = cluster.get_storage_figures("read_bytes")
            for host in cluster.get_nodes("host"):
                clone = cluster.create_clone("base").attach(host)
                verify_bytes(clone.nbd_uri, contents[offset:offset + size], offset)
            served = [count - initial_bytes[name]
                      for name, count in cluster.get_storage_figures("read_bytes").items()]
            yield {"case": "spread", "hot_bytes": size, "node_count": len(served),
                   "used_node_count": sum(count > 0 for count in served),
                   "busiest_node_percent": round(100 * max(served) / sum(served), 1)}


def measure_space(settings: Settings) -> Iterator[Figures]:
    for node_count, rack_count in ((3, 3), (6, 3), (12, 6)):
        with start_cluster(settings, "--cache-size", "128MiB", "--storage-nodes", node_count,
                           "--racks", rack_count) as cluster:
            source, _, _ = create_image(cluster)
            start_time = time.monotonic()
            clone = cluster.create_clone("base")
            seconds = round(time.monotonic() - start_time, 3)
            offsets = range(0, IMAGE_SIZE, 4 * KIB)
            with connect_nbd(clone.attach("host1").nbd_uri) as handle:
                for offset in random.sample(offsets, len(offsets) // 100):
                    handle.pwrite(random.randbytes(4 * KIB), offset)
            clone.destage()
            image_bytes, clone_bytes = (
                cluster.run_json("volume", "check", volume.name)["raw_bytes"]
                for volume in (source, clone))
            yield {"case": "space", "node_count": node_count, "creation_seconds": seconds,
                   "image_bytes": image_bytes, "clone_bytes": clone_bytes,
                   "clone_percent": round(100 * clone_bytes / image_bytes, 2)}


def run_jobs(*options: str) -> list[Figures]:
    output = run_program("fio", "--output-format=json", "--ioengine=nbd", "--time_based",
                         "--ramp_time=2", "--runtime=5", *options).stdout
    jobs: list[Figures] = json.loads(output[output.index("{"):])["jobs"]
    return jobs


def measure_rate(settings: Settings) -> Iterator[Figures]:
    with start_cluster(settings, "--host-shards", 4, "--cache-size", "64MiB", "--storage-nodes", 4,
                       "--storage-iops", 2000) as cluster:
        source, _, _ = create_image(cluster)
        source.destage()
        clone = cluster.create_clone("base").attach("host1")
        for paid_iops in ((1000, 1000), (500, 3000), (3000, 500)):
            jobs: list[str] = []
            for volume, iops in zip((clone, source), paid_iops):
                cluster.run("volume", "update", volume.name, "--iops", iops)
                jobs += [f"--name={volume.name}", f"--uri={volume.nbd_uri}"]
            results = run_jobs("--rw=randread", "--bs=16k", "--iodepth=128", *jobs)
            yield {"case": "clone, plain volume", "paid_iops": paid_iops,
                   "iops": [round(job["read"]["iops"]) for job in results]}


def measure_requests(case: str, volume: Volume, direction: str, *options: str) -> Figures:
    result = run_jobs(f"--rw=rand{direction}", "--bs=4k", *options, "--name=job",
                      f"--uri={volume.nbd_uri}")[0][direction]
    percentiles = result["clat_ns"]["percentile"]
    return {"case": case, "iops": round(result["iops"]), "p50_us": percentiles["50.000000"] // 1000,
            "p99_us": percentiles["99.000000"] // 1000, "max_us": result["clat_ns"]["max"] // 1000}


def measure_latency(settings: Settings) -> Iterator[Figures]:
    with start_cluster(settings, "--host-shards", 4, "--cache-size", "2GiB") as cluster:
        source, contents, _ = create_image(cluster)
        source.destage()
        clone = cluster.create_clone("base").attach()
        for case, volume in (("plain volume hit", source), ("image hit", clone)):
            verify_bytes(volume.nbd_uri, contents[:32 * MIB])
            yield measure_requests(case, volume, "read", "--size=32m")
        write_options = ("--iodepth=16", "--rate_iops=5000")
        yield measure_requests("write", source, "write", *write_options)
        with ThreadPoolExecutor() as executor:
            writes = executor.submit(
                measure_requests, "write during creation", source, "write", *write_options)
            while not writes.done():
                name = f"image{time.monotonic_ns()}"
                cluster.run("image", "create", name, "--from-volume", source.name)
                cluster.run("image", "delete", name)
            yield writes.result()


def main() -> int:
    measurements = {"amplification": measure_amplification, "spread": measure_spread,
                    "space": measure_space, "rate": measure_rate, "latency": measure_latency}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurements", nargs="+", choices=measurements)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    settings = Settings("tmpfs", arguments.directory, arguments.directory, 0, [], [])
    exit_code = 0
    for name in arguments.measurements:
        for figures in measurements[name](settings):
            print(json.dumps(figures), file=sys.__stdout__, flush=True)
            exit_code |= figures.get("amplification", 0) > MAX_AMPLIFICATION
            exit_code |= figures.get("clone_percent", 0) > MAX_CLONE_SPACE_PERCENT
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
