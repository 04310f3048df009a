#!/usr/bin/python3
"""Measures what a heavy tenant costs its neighbours on its host and on its mirror.

The neighbours write at their paid rates, first alone and then beside a tenant that offers
1.5 GB/s. Prints one JSON line. Example: bench/noisy_neighbour.py --plot isolation.svg
"""

from __future__ import annotations

import argparse
import json
import shlex
from pathlib import Path

from measurement import (CLIENT_CPUS, Figures, Settings, add_pin_option, start_cluster,
                         write_workloads)

from local_cluster import KIB, MIB, LocalCluster

OFFERED_BYTES_PER_SECOND = 1.5e9
HEAVY_REQUEST_BYTES = 256 * KIB
PAID_IO_BYTES = 16 * KIB
WINDOW_STEP_SECONDS = 0.1
# With two hosts, host1 mirrors everything of host0.
NEIGHBOURS = {
    "host-4000": ("host0", 4000),
    "host-1000": ("host0", 1000),
    "mirror-3000": ("host1", 3000),
    "mirror-2000": ("host1", 2000),
}


def create_workload(cluster: LocalCluster, name: str, host: str, paid_iops: int) -> Figures:
    volume = cluster.create_volume("50GB", name, paid_iops).attach(host)
    return {"name": name, "nbd_uri": volume.nbd_uri, "paid_iops": paid_iops,
            "working_set_bytes": 64 * MIB, "requests_per_second": paid_iops, "zipf_exponent": 0.99}


def run_workloads(
    cluster: LocalCluster, workloads: list[Figures], *options: object
) -> dict[str, Figures]:
    """Fails on an error or a wrong read."""
    with write_workloads(workloads) as path:
        report = cluster.run_json(
            "bench", "--workloads", path, "--threads", len(workloads), *options)
    return {volume["name"]: volume for volume in report["groups"][0]["volumes"]}


def convert_to_mb_per_second(paid_iops: float) -> int:
    return round(paid_iops * PAID_IO_BYTES / 1e6)


def summarize_runs(quiet: dict[str, Figures], noisy: dict[str, Figures]) -> Figures:
    figures: Figures = {
        name: {
            "quiet_p99_us": round(quiet[name]["write"]["p99_us"]),
            "noisy_p99_us": round(noisy[name]["write"]["p99_us"]),
            "p99_ratio": round(noisy[name]["write"]["p99_us"] / quiet[name]["write"]["p99_us"], 2),
            "p50_us": [round(run[name]["write"]["p50_us"]) for run in (quiet, noisy)],
            "worst_window": round(noisy[name]["worst_window_of_offered"], 3),
        } for name in NEIGHBOURS}
    windows = noisy["heavy"]["window_paid_iops"]
    figures["heavy_mb_per_second"] = [convert_to_mb_per_second(rate) for rate in windows[::10]]
    return figures


def plot_rates(path: Path, noisy: dict[str, Figures]) -> None:
    from matplotlib import pyplot  # python3-matplotlib, which only --plot requires.

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (heavy_axes, neighbour_axes) = pyplot.subplots(2, sharex=True, figsize=(8, 5))
    heavy = [convert_to_mb_per_second(rate) for rate in noisy["heavy"]["window_paid_iops"]]
    times = [index * WINDOW_STEP_SECONDS for index in range(len(heavy))]
    heavy_axes.plot(times, heavy, color="black")
    heavy_axes.set(ylabel="Heavy tenant, MB/s", ylim=(0, None))
    for name in NEIGHBOURS:
        neighbour_axes.plot(times, noisy[name]["window_paid_iops"], label=name)
    neighbour_axes.set(
        xlabel="Start of the one-second window, s", ylabel="Neighbours, writes/s", ylim=(0, 5200))
    neighbour_axes.legend(ncol=len(NEIGHBOURS), loc="upper center", frameon=False)
    figure.savefig(path, bbox_inches="tight", metadata={"Date": None})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--heavy", choices=["writer", "reader"], default="writer")
    parser.add_argument("--heavy-paid-iops", type=int, default=5000)
    parser.add_argument("--medium", choices=["tmpfs", "disk"], default="tmpfs",
                        help="of the caches; the storage nodes are modelled devices on tmpfs")
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--tmpfs-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--duration", type=int, default=20, help="seconds beside the heavy tenant")
    parser.add_argument("--warm-up", type=int, default=0,
                        help="unmeasured seconds beside it; 5 leaves only the steady state")
    parser.add_argument("--cluster-options", type=shlex.split, default=[],
                        help="more options for `twinblk cluster up`")
    parser.add_argument("--plot", type=Path, help="an SVG file for the rates over time")
    add_pin_option(parser)
    return parser.parse_args()


def run_benchmark() -> None:
    arguments = parse_arguments()
    settings = Settings(arguments.medium, arguments.disk_directory, arguments.tmpfs_directory,
                        arguments.duration, arguments.cluster_options, [], arguments.pin)
    cpu_options = settings.get_cpu_options(CLIENT_CPUS)
    is_writer = arguments.heavy == "writer"
    # One shard per host makes every neighbour share the heavy tenant's threads.
    with start_cluster(settings, "--hosts", 2, "--host-shards", 1, "--cache-size", "4GiB",
                       "--dirty-fraction", 0.3, "--storage-bandwidth", "200MB") as cluster:
        neighbours = [create_workload(cluster, name, *NEIGHBOURS[name]) for name in NEIGHBOURS]
        heavy = create_workload(cluster, "heavy", "host0", arguments.heavy_paid_iops) | {
            "request_size_bytes": HEAVY_REQUEST_BYTES, "zipf_exponent": 0,
            "requests_per_second": OFFERED_BYTES_PER_SECOND / HEAVY_REQUEST_BYTES,
            "write_fraction": int(is_writer),
            "working_set_bytes": (2048 if is_writer else 128) * MIB}
        quiet = run_workloads(cluster, neighbours, *cpu_options, "--no-prefill", "--warm-up", 1,
                              "--duration", max(1, arguments.duration // 4))
        noisy = run_workloads(
            cluster, [*neighbours, heavy], *cpu_options, "--duration", arguments.duration,
            "--warm-up", arguments.warm_up, *(["--no-prefill"] if is_writer else []))
    print(json.dumps(summarize_runs(quiet, noisy)))
    if arguments.plot:
        plot_rates(arguments.plot, noisy)


if __name__ == "__main__":
    run_benchmark()
