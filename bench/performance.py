#!/usr/bin/python3
"""Runs performance scenarios on temporary local clusters and prints one JSON line for each.

Example: bench/performance.py full-host depth-1 --medium disk
"""

from __future__ import annotations

import argparse
import json
import os
import shlex
import signal
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cache_devices import measure_reference_writes
from failure_scenarios import measure_failure
from full_host import MAX_PARTNER_COUNT, measure_full_host, measure_large_full_host
from measurement import (CpuSampler, Figures, Settings, add_pin_option,
                         measure_floor, run_bench, run_fio, run_fio_job, start_cluster, sum_cores)
from width_scenarios import measure_storage_width

MIN_SCALE = 0.02
# The summary leaves these out.
DETAILS = {"medium", "mb_per_second", "large_write_us", "log_wrap_count", "destaged_over_written",
           "host0_threads", "host_cores", "device_per_second", "generator_lag_us", "read_leaf_hits",
           "device_writes_per_write", "sends_per_write"}

FIO_JOBS = {
    "depth-1": ["--rw=randwrite", "--bs=4k", "--iodepth=1"],
    "depth-32": ["--rw=randwrite", "--bs=4k", "--iodepth=32"],
    "sequential": ["--rw=write", "--bs=1M", "--iodepth=8"],
    "cached-read": ["--rw=randread", "--bs=4k", "--iodepth=1", "--size=32M"],
}


def measure_full_host_with_fio(settings: Settings) -> Figures:
    return {"medium": "disk"} | {
        f"batches_of_{batch_size}": measure_reference_writes(
            settings.disk_directory, settings.duration_seconds, batch_size)
        for batch_size in (1, 8)}


def measure_sequential_burst(settings: Settings) -> Figures:
    """Each pass writes 1 GiB, which is not paced. The first also faults in the hosts' memory."""
    with start_cluster(settings, "--hosts", 2, "--host-shards", 1, "--cache-size", "6GiB",
                       "--dirty-fraction", 0.35) as cluster:
        volume = cluster.create_volume("1GiB", paid_iops=20000).attach()
        rates = []
        for _ in range(4):
            figures = run_fio_job("--ioengine=nbd", f"--uri={volume.nbd_uri}", "--size=1G",
                                  *FIO_JOBS["sequential"])
            rates.append(figures["mb_per_second"])
            volume.destage()
    return {"mb_per_second_by_pass": rates}


def measure_device_limit(settings: Settings) -> Figures:
    """Two jobs overwrite one file each with synced 1 MiB writes, as the two copies do."""
    with tempfile.TemporaryDirectory(dir=settings.disk_directory) as directory:
        figures = run_fio(
            [f"--directory={directory}", "--numjobs=2", "--group_reporting", "--direct=1",
             "--sync=dsync", "--ioengine=io_uring"], settings, *FIO_JOBS["sequential"])
    return {"two_copy_mb_per_second": figures["mb_per_second"] // 2}


def measure_single_write(settings: Settings) -> Figures:
    """Like depth-1, but with `twinblk bench`, which has a driver for each protocol."""
    with start_cluster(settings, "--cache-size", "4GiB") as cluster:
        return run_bench(cluster, settings, "--profile", "simple", "--working-set", "2GiB",
                         "--no-prefill", "--warm-up", 1)


def measure_burst(settings: Settings) -> Figures:
    with start_cluster(settings, "--cache-size", "4GiB") as cluster:
        return run_bench(cluster, settings, "--profile", "simple", "--volumes", 16, "--rate", 18750,
                         "--zipf", 0.99, "--working-set", "2GiB", "--warm-up", 5)


def measure_efficiency(settings: Settings) -> Figures:
    with start_cluster(settings, "--cache-size", "4GiB") as cluster:
        figures = run_bench(cluster, settings, "--profile", "simple", "--volumes", 16,
                            "--queue-depth", 32, "--zipf", 0.99, "--working-set", "2GiB",
                            "--warm-up", 5)
    iops = figures["achieved_paid_iops"]
    return figures | {
        "writes_per_host_core": round(iops / figures["host_cores"]),
        "writes_per_core": round(iops / (figures["host_cores"] + figures["storage_cores"])),
    }


def measure_idle(settings: Settings) -> Figures:
    with start_cluster(settings, "--cache-size", "2GiB") as cluster:
        for _ in range(30):
            cluster.create_volume("50GB").attach()
        start_time = time.time()
        with CpuSampler(cluster) as sampler:
            time.sleep(settings.duration_seconds)
        return {"host0_cores": sum_cores(sampler.compute_cores(start_time, time.time()), "host0")}


def measure_with_fio(name: str, settings: Settings) -> Figures:
    with start_cluster(settings, "--cache-size", "4GiB") as cluster:
        volume = cluster.create_volume("2GiB", paid_iops=20000).attach()
        return run_fio(["--ioengine=nbd", f"--uri={volume.nbd_uri}"], settings, *FIO_JOBS[name])


SCENARIOS: dict[str, Callable[[Settings], Figures]] = {
    "floor": measure_floor,
    "full-host-large": measure_large_full_host,
    "full-host": measure_full_host,
    "full-host-fio": measure_full_host_with_fio,
    "storage-width": measure_storage_width,
    "no-failure": partial(measure_failure, "host1", None),
    "mirror-failure": partial(measure_failure, "host1", signal.SIGKILL),
    "mirror-pause": partial(measure_failure, "host1", signal.SIGSTOP),
    "storage-failure": partial(measure_failure, "storage0", signal.SIGKILL),
    "storage-pause": partial(measure_failure, "storage0", signal.SIGSTOP),
    "sequential-burst": measure_sequential_burst,
    "device-limit": measure_device_limit,
    "single-write": measure_single_write,
    "burst": measure_burst,
    "efficiency": measure_efficiency,
    "idle": measure_idle,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=[*SCENARIOS, *FIO_JOBS])
    parser.add_argument("--medium", choices=["emulated", "tmpfs", "loop", "disk", "all-disk"],
                        default="emulated",
                        help="emulated (a modelled NVMe drive), loop (a block device over tmpfs, "
                             "which requires root) and disk keep the storage nodes on tmpfs")
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--tmpfs-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--duration", type=int, default=20, help="measured seconds")
    parser.add_argument("--cluster-options", type=shlex.split, default=[],
                        help="more options for `twinblk cluster up`")
    parser.add_argument("--bench-options", type=shlex.split, default=[],
                        help="more options for `twinblk bench`")
    parser.add_argument("--protocol", choices=["nbd", "vhost-user"], default="vhost-user",
                        help="of `twinblk bench`; fio always uses NBD")
    parser.add_argument("--io-uring", action="store_true",
                        help="access tmpfs caches through io_uring, as on NVMe, not a mapping")
    add_pin_option(parser)
    parser.add_argument("--peer", type=shlex.split, metavar="FIO_ARGUMENTS",
                        help="run the fio scenarios on this 2 GiB target instead, OVERWRITING it")
    parser.add_argument("--partners", type=int, default=1, metavar="N",
                        choices=range(1, MAX_PARTNER_COUNT + 1),
                        help="full-host, full-host-large: the hosts that share the mirror traffic")
    parser.add_argument("--scale", type=float, default=1,
                        help="full-host-large: multiplies its sizes, dirty time and warm-up; "
                             f"{MIN_SCALE} to 1. It needs up to 125 GB of memory at 1")
    parser.add_argument("--profile", action="store_true",
                        help="full-host, full-host-large: add the table of where the time goes, "
                             "which needs perf and the right to sample the kernel")
    parser.add_argument("--summary", action="store_true", help="print compact text, not JSON")
    arguments = parser.parse_args()
    if not MIN_SCALE <= arguments.scale <= 1:
        parser.error(f"--scale {arguments.scale} is not from {MIN_SCALE} to 1")
    if arguments.scale != 1 and set(arguments.scenarios) != {"full-host-large"}:
        parser.error("--scale applies only to full-host-large")
    return arguments


def format_pairs(figures: Figures) -> str:
    return " ".join(f"{name}={str(value).replace(' ', '')}" for name, value in figures.items())


def format_summary(figures: Figures) -> str:
    """Returns a line for each row of the time table, and then one for the other figures."""
    rows = [f"{name}: {format_pairs(row)}" for name, row in figures.get("time_table", {}).items()]
    return "\n".join([*rows, format_pairs({name: value for name, value in figures.items()
                                           if name not in {*DETAILS, "time_table"}})])


def run_scenarios() -> None:
    arguments = parse_arguments()
    if arguments.io_uring:
        os.environ["TWINBLK_TMPFS_IO_URING"] = "1"
    settings = Settings(arguments.medium, arguments.disk_directory, arguments.tmpfs_directory,
                        arguments.duration, arguments.cluster_options,
                        ["--protocol", arguments.protocol, *arguments.bench_options], arguments.pin,
                        arguments.partners, arguments.scale, arguments.profile)
    for name in arguments.scenarios:
        labels = {"scenario": name, "medium": settings.medium}
        if name in SCENARIOS:
            figures = SCENARIOS[name](settings)
        elif arguments.peer:
            labels["medium"] = "peer"
            figures = run_fio(arguments.peer, settings, *FIO_JOBS[name])
        else:
            figures = measure_with_fio(name, settings)
        figures = labels | figures
        print(format_summary(figures) if arguments.summary else json.dumps(figures), flush=True)


if __name__ == "__main__":
    run_scenarios()
