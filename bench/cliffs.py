#!/usr/bin/python3
"""Measures the loads at which the path to the backend is weakest, and lists the missed targets.

Each scenario runs over NBD on a temporary cluster with 8+3 stripes on tmpfs, and prints one JSON
line. Rates are comparable only on an idle machine with 24 cores or more.

Example: bench/cliffs.py scan full-cluster
"""

from __future__ import annotations

import argparse
import json
import shlex
from collections.abc import Callable
from pathlib import Path

from cliff_loads import (DATA_UNIT_COUNT, READS, SEQUENTIAL, LoadedCluster, drop_caches, get_group,
                         make_workload, release_volume, start_loaded_cluster)
from host_counters import BLOCK_BYTES, summarize_host_rates
from measurement import BenchRun, Figures, Settings, add_pin_option, run_fio_job
from local_cluster import GIB, MIB, Volume, run_program

MAXIMA = {
    "read_p99_beside_scan_us": 2000, "neighbour_write_p99_ratio": 1.3, "longest_write_ms": 100,
    "map_bytes_per_write": 3000, "map_us_per_write": 5, "clone_read_cost_ratio": 1.5,
    "light_backend_bytes_per_byte": 2.5, "busy_raw_bytes_per_byte": 2.75,
    "ordinary_raw_bytes_per_byte": 1.65}
MINIMA = {
    "one_volume_write_mb": 1500, "one_volume_read_mb": 2500, "all_volumes_write_mb": 2200,
    "all_volumes_read_mb": 3200, "cold_read_iops": 150_000, "paid_share_beside_scan": 0.99,
    "rate_share_at_60_percent": 0.5, "rate_share_at_80_percent": 0.25, "fill_at_stop": 0.9}
# An idle volume merges its runs at a 64th of its live blocks, which include them. This exceeds it.
IDLE_MERGE_DIVISOR = 60
LIGHT_WRITES = {"requests_per_second": 5}
# A light volume's longest dirty time and checkpoint interval pass twice.
LIGHT_LOAD_SECONDS = 660


def get_iops(run: BenchRun) -> int:
    return round(float(get_group(run)["achieved_requests_per_second"]))


def get_mb_per_second(run: BenchRun) -> int:
    return round(float(get_group(run)["achieved_bytes_per_second"]) / 1e6)


def measure_throughput(settings: Settings) -> Figures:
    """Sequential rates of one volume and of nine, which the host admits, and their cold reads."""
    figures = {}
    for label, count in (("one_volume", 1), ("all_volumes", 9)):
        with start_loaded_cluster(settings, "--cache-size", "2GiB") as loaded:
            size_bytes = loaded.scale_size(9 * GIB // count)
            volumes = [loaded.create_volume() for _ in range(count)]

            def run_on_all(warm_up_seconds: int = 0, **fields: object) -> BenchRun:
                return loaded.run_loads([make_workload(volume, size_bytes, **fields)
                                         for volume in volumes], warm_up_seconds=warm_up_seconds)

            loaded.fill_volumes(volumes, size_bytes)
            # The warm-up fills the dirty budget.
            figures[f"{label}_write_mb"] = get_mb_per_second(run_on_all(3, **SEQUENTIAL))
            drop_caches(*volumes)
            figures[f"{label}_read_mb"] = get_mb_per_second(run_on_all(0, **SEQUENTIAL, **READS))
            if count > 1:
                drop_caches(*volumes)
                run = run_on_all(0, queue_depth=32, **READS)
                miss_rate = run.host_rates["read_miss_bytes_total"] / BLOCK_BYTES
                figures |= {"cold_read_iops": round(miss_rate), "random_read_iops": get_iops(run)}
    return figures


def measure_scan(settings: Settings) -> Figures:
    """A tenant's cold reads at its paid rate, while another shard's aged volume is scanned."""
    paid_iops = 5000
    with start_loaded_cluster(settings, "--cache-size", "3GiB") as loaded:
        size_bytes = loaded.scale_size(2 * GIB)
        tenant, aged = loaded.create_volume(paid_iops), loaded.create_volume()
        loaded.fill_volumes([tenant, aged], size_bytes)
        loaded.overwrite_randomly(aged, size_bytes, 2)
        reports = []
        for volume_count in (1, 2):
            drop_caches(tenant, aged)
            workloads = [
                make_workload(tenant, size_bytes, requests_per_second=paid_iops, **READS),
                make_workload(aged, size_bytes, **SEQUENTIAL | READS | {"queue_depth": 16}),
            ][:volume_count]
            reports.append(get_group(loaded.run_loads(workloads, warm_up_seconds=1))["volumes"])
    (alone,), (beside, scanner) = reports
    return {"read_p99_alone_us": round(alone["read"]["p99_us"]),
            "read_p99_beside_scan_us": round(beside["read"]["p99_us"]),
            "paid_share_beside_scan": round(
                beside["achieved_paid_iops"] / beside["offered_paid_iops"], 3),
            "scan_paid_iops": round(scanner["achieved_paid_iops"])}


def measure_heavy_writer(settings: Settings) -> Figures:
    """Seven tenants with 1,000 requests a second each, beside a writer that offers 1.5 GB/s."""
    with start_loaded_cluster(settings, "--cache-size", "3GiB") as loaded:
        size_bytes = loaded.scale_size(256 * MIB)
        volumes = [loaded.create_volume(2000) for _ in range(7)]
        loaded.fill_volumes(volumes, size_bytes)
        drop_caches(*volumes)
        tenants = [make_workload(volume, size_bytes, requests_per_second=1000, write_fraction=0.7)
                   for volume in volumes]
        writer = make_workload(loaded.create_volume(), loaded.scale_size(4 * GIB),
                               requests_per_second=1.5e9 / MIB, **SEQUENTIAL)
        runs = [loaded.run_loads(workloads, warm_up_seconds=2)
                for workloads in (tenants, [*tenants, writer])]
    quiet_us, noisy_us = (round(get_group(run)["write_4k"]["p99_us"]) for run in runs)
    return {"neighbour_write_p99_us": [quiet_us, noisy_us],
            "neighbour_write_p99_ratio": round(noisy_us / quiet_us, 2),
            "writer_mb": get_mb_per_second(runs[1]) - get_mb_per_second(runs[0])}


def measure_full_cluster(settings: Settings) -> Figures:
    """Random overwrites while live data takes 30, 60 and 80% of the capacity after parity."""
    drive_bytes = max(round(1536 * settings.scale), 256) * MIB
    capacity_bytes = DATA_UNIT_COUNT * drive_bytes
    figures: Figures = {"longest_write_ms": 0}
    with start_loaded_cluster(settings, "--cache-size", "2GiB",
                              "--storage-size", drive_bytes) as loaded:
        volume = loaded.create_volume()
        for percent in (30, 60, 80, 100):
            size_bytes = capacity_bytes * percent // 100 // MIB * MIB
            error = loaded.fill_volumes([volume], size_bytes, "--timeout", 20,
                                        expected_exit_code=None)
            if "no reply for offset" in error:
                used_bytes = volume.get_report()["used_bytes"]
                return figures | {"fill_at_stop": round(used_bytes / capacity_bytes, 3)}
            if error:
                raise RuntimeError(error)
            run = loaded.run_loads([make_workload(volume, size_bytes, queue_depth=64)],
                                   warm_up_seconds=2 * settings.duration_seconds)
            figures[f"iops_at_{percent}_percent"] = get_iops(run)
            figures[f"backend_bytes_per_byte_at_{percent}_percent"] = round(
                run.compute_cluster_rate("written_bytes") / max(get_iops(run), 1) / BLOCK_BYTES, 1)
            if percent > 30:
                figures[f"rate_share_at_{percent}_percent"] = round(
                    get_iops(run) / figures["iops_at_30_percent"], 2)
            figures["longest_write_ms"] = max(figures["longest_write_ms"],
                                              round(get_group(run)["write"]["max_us"] / 1000))
    raise RuntimeError(f"the cluster took all of capacity_bytes={capacity_bytes}")


def fill_with_zeroes(loaded: LoadedCluster, volume: Volume, size_bytes: int) -> None:
    """Stores zeroes as data, and deallocates their pages in the drives' files to save memory."""
    for offset in range(0, size_bytes, 2 * GIB):
        run_fio_job("--ioengine=nbd", f"--uri={volume.nbd_uri}", "--rw=write", "--bs=1M",
                    "--iodepth=8", "--zero_buffers", f"--offset={offset}",
                    f"--size={min(2 * GIB, size_bytes - offset)}")
        volume.destage()
        loaded.wait_until_idle()
        for node in loaded.cluster.get_nodes("storage").values():
            run_program("fallocate", "--dig-holes", Path(node["data_directory"], "storage.device"))


def measure_large_map(settings: Settings) -> Figures:
    """A full volume of 256 GiB: the checkpoint of 30,000 random writes, and their part of a merge.

    The merge is the earliest, that of an idle volume. It takes 20 minutes.
    """
    def measure_checkpoint(write_count: int) -> tuple[float, float]:
        volume.attach()
        run_fio_job("--ioengine=nbd", f"--uri={volume.nbd_uri}", "--rw=randwrite", "--bs=4k",
                    "--iodepth=32", f"--io_size={write_count * BLOCK_BYTES}", "--randrepeat=0")
        volume.destage()
        first = loaded.wait_until_idle()
        release_volume(volume)  # This forces the checkpoint.
        last = loaded.wait_until_idle()
        costs = {name: (last[name] - first[name]) / write_count for name in last}
        return costs["written_bytes"] + costs["read_bytes"], costs["back_cpu_seconds"] * 1e6

    with start_loaded_cluster(settings, "--cache-size", "4GiB") as loaded:
        size_bytes = loaded.scale_size(256 * GIB)
        volume = loaded.cluster.create_volume(size_bytes, paid_iops=20_000, is_encrypted=False)
        fill_with_zeroes(loaded, volume.attach(), size_bytes)
        release_volume(volume)
        run_bytes, run_us = measure_checkpoint(round(30_000 * settings.scale))
        merge_bytes, merge_us = measure_checkpoint(size_bytes // BLOCK_BYTES // IDLE_MERGE_DIVISOR)
        if (used_bytes := volume.get_report()["used_bytes"]) != size_bytes:
            raise RuntimeError(f"no merge was measured: {used_bytes=} exceeds {size_bytes=}")
    return {"checkpoint_bytes_per_write": round(run_bytes),
            "checkpoint_us_per_write": round(run_us, 1),
            "map_bytes_per_write": round(run_bytes + merge_bytes),
            "map_us_per_write": round(run_us + merge_us, 1)}


def measure_clone_chain(settings: Settings) -> Figures:
    """The back threads' time for a cold read, without ancestors and through 16."""
    def measure_read_cost(volume: Volume) -> float:
        drop_caches(volume)
        run = loaded.run_loads([make_workload(volume, size_bytes, queue_depth=32, **READS)], 2)
        busy_share = sum(rate for name, rate in run.host_rates.items() if "back_busy" in name)
        return round(1e6 * busy_share * BLOCK_BYTES / run.host_rates["read_miss_bytes_total"], 1)

    with start_loaded_cluster(settings, "--cache-size", "256MiB") as loaded:
        size_bytes = loaded.scale_size(GIB)
        volume = loaded.create_volume(3000)
        loaded.fill_volumes([volume], size_bytes)
        plain_us = measure_read_cost(volume)
        for depth in range(1, 17):
            snapshot = f"{volume.name}@base"
            loaded.cluster.run("snapshot", "create", snapshot)
            volume.detach()
            volume = Volume(loaded.cluster, f"clone{depth}")
            loaded.cluster.run("volume", "create", volume.name, "--snapshot", snapshot,
                               "--iops", 3000)
            loaded.run_loads([make_workload(volume.attach(), size_bytes, requests_per_second=2000)],
                             seconds=2)
        clone_us = measure_read_cost(volume)
    return {"back_us_per_read": [plain_us, clone_us],
            "clone_read_cost_ratio": round(clone_us / plain_us, 2)}


def measure_light_writer(settings: Settings) -> Figures:
    """Five random writes a second to a full volume of 2 GiB, for 11 minutes."""
    with start_loaded_cluster(settings, "--cache-size", "1GiB") as loaded:
        size_bytes = loaded.scale_size(2 * GIB)
        volume = loaded.create_volume(500)
        loaded.fill_volumes([volume], size_bytes)
        drop_caches(volume)
        first = loaded.wait_until_idle()
        run = loaded.run_loads([make_workload(volume, size_bytes, **LIGHT_WRITES)],
                               round(LIGHT_LOAD_SECONDS * settings.scale))
        volume.destage()
        last = loaded.wait_until_idle()
    return {"light_backend_bytes_per_byte": round(
        (last["written_bytes"] - first["written_bytes"])
        / get_group(run)["write"]["count"] / BLOCK_BYTES, 2)}


def measure_steady_writer(settings: Settings) -> Figures:
    """Skewed writes, 1,000 a second, to an empty volume whose dirty budget limits no span."""
    with start_loaded_cluster(settings, "--cache-size", "5GiB", "--dirty-fraction", 0.35,
                              shard_count=1) as loaded:
        volume = loaded.create_volume()
        first = loaded.wait_until_idle()
        workload = make_workload(volume, 300 * GIB, requests_per_second=1000, zipf_exponent=0.99)
        writes = get_group(loaded.run_loads([workload], round(180 * settings.scale)))["write"]
        volume.destage()
        last = loaded.wait_until_idle()
    costs = {name: (last[name] - first[name]) / writes["count"] for name in first}
    return {"steady_backend_bytes_per_byte": round(costs["written_bytes"] / BLOCK_BYTES, 2),
            "steady_back_us_per_write": round(costs["back_cpu_seconds"] * 1e6, 1),
            "steady_write_p99_us": round(writes["p99_us"])}


def measure_garbage(settings: Settings) -> Figures:
    """The raw space of a busy volume, the cost of its detach, and its space after a light load."""
    with start_loaded_cluster(settings, "--cache-size", "1GiB") as loaded:
        size_bytes = loaded.scale_size(2 * GIB)
        empty_bytes = loaded.read_raw_bytes()

        def compute_raw_ratio() -> float:
            return round((loaded.read_raw_bytes() - empty_bytes) / size_bytes, 2)

        volume = loaded.create_volume()
        loaded.fill_volumes([volume], size_bytes)
        loaded.overwrite_randomly(volume, size_bytes, 2)
        figures = {"busy_raw_bytes_per_byte": compute_raw_ratio()}
        volume.destage()
        first = loaded.wait_until_idle()
        release_volume(volume)
        figures["detach_written_bytes_per_byte"] = round(
            (loaded.wait_until_idle()["written_bytes"] - first["written_bytes"]) / size_bytes, 2)
        loaded.overwrite_randomly(volume.attach(), size_bytes, 1)
        loaded.run_loads([make_workload(volume, size_bytes, **LIGHT_WRITES)],
                         round(LIGHT_LOAD_SECONDS * settings.scale))
        return figures | {"ordinary_raw_bytes_per_byte": compute_raw_ratio()}


def measure_shard_choice(settings: Settings) -> Figures:
    """The cached reads of nine volumes, each of which was first attached to the idle host."""
    with start_loaded_cluster(settings, "--cache-size", "2GiB") as loaded:
        volumes = []
        for _ in range(9):
            volumes.append(loaded.create_volume(5000))
            release_volume(volumes[-1])
        loaded.fill_volumes([volume.attach() for volume in volumes], 8 * MIB)
        run = loaded.run_loads([make_workload(volume, 8 * MIB, queue_depth=32, **READS)
                                for volume in volumes])
    return {"cached_read_iops": get_iops(run),
            "shard_busy_shares": summarize_host_rates(run.host_rates)["shard_busy_shares"]}


def measure_misaligned(settings: Settings) -> Figures:
    """fio's 4 KiB writes to cold blocks, aligned or shifted by a sector. It verifies no data."""
    figures = {}
    with start_loaded_cluster(settings, "--cache-size", "2GiB") as loaded:
        size_bytes = loaded.scale_size(GIB)
        volume = loaded.create_volume(5000)
        loaded.fill_volumes([volume], size_bytes + MIB)
        for depth in (1, 32):
            for label, offset in (("aligned", 0), ("shifted", 512)):
                drop_caches(volume)
                figures[f"{label}_depth_{depth}"] = run_fio_job(
                    "--ioengine=nbd", f"--uri={volume.nbd_uri}", "--rw=randwrite", "--bs=4k",
                    f"--iodepth={depth}", f"--offset={offset}", f"--size={size_bytes}",
                    "--time_based", "--runtime=2")
    return figures


SCENARIOS: dict[str, Callable[[Settings], Figures]] = {
    function.__name__.removeprefix("measure_").replace("_", "-"): function
    for function in (measure_throughput, measure_scan, measure_heavy_writer, measure_full_cluster,
                     measure_large_map, measure_clone_chain, measure_light_writer,
                     measure_steady_writer, measure_garbage, measure_shard_choice,
                     measure_misaligned)}


def list_missed_targets(figures: Figures) -> dict[str, float]:
    return ({name: limit for name, limit in MAXIMA.items() if figures.get(name, limit) > limit}
            | {name: limit for name, limit in MINIMA.items() if figures.get(name, limit) < limit})


def run_scenarios() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="\n".join(f"{name}: {function.__doc__}" for name, function in SCENARIOS.items()))
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="on tmpfs, with 40 GB free")
    parser.add_argument("--duration", type=int, default=8, choices=range(5, 601),
                        metavar="SECONDS", help="of each timed load")
    parser.add_argument("--scale", type=float, default=1,
                        help="multiplies the data and the light loads' duration, for a quick "
                             "trial; 0.01 to 1. The targets apply only at 1")
    parser.add_argument("--cluster-options", type=shlex.split, default=[],
                        help="more options for `twinblk cluster up`")
    add_pin_option(parser)
    arguments = parser.parse_args()
    if not 0.01 <= arguments.scale <= 1:
        parser.error(f"--scale {arguments.scale} is not from 0.01 to 1")
    settings = Settings("tmpfs", arguments.directory, arguments.directory, arguments.duration,
                        arguments.cluster_options, [], arguments.pin, scale=arguments.scale)
    for name in arguments.scenarios:
        figures = SCENARIOS[name](settings)
        if arguments.scale == 1:
            figures["missed_targets"] = list_missed_targets(figures)
        print(json.dumps({"scenario": name} | figures), flush=True)


if __name__ == "__main__":
    run_scenarios()
