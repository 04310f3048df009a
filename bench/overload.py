#!/usr/bin/python3
"""Overloads a local cluster, and prints each figure beside its target.

cpu, cache-device, backend: eight volumes offer a multiple of that resource's capacity, beside eight
    small ones at their paid rates.
restart: hosts and storage nodes restart with full dirty budgets, on a slow backend.
moves: busy volumes migrate or are force-attached, on a saturated backend.
pauses: one host or storage node pauses for 50 ms to 10 s, on a saturated backend.

Exits with 1 if a target is missed. Example: bench/overload.py cpu backend --duration 120
"""

from __future__ import annotations

import argparse
import contextlib
import functools
import itertools
import shlex
import signal
import statistics
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from measurement import CpuSampler, Figures, Settings, format_thread_cores, start_cluster
from overload_load import (
    BLOCK_BYTES, WINDOW_STEP_SECONDS, MovingGuest, count_in_worst_window,
    create_workloads, find_longest_gap, get_windows, limit_cache_bandwidth, list_seal_reasons,
    list_suspended_nodes, run_generator, set_paid_iops, start_generator, update_workloads)
from rate_load import read_cpu_ticks

from local_cluster import KIB, MIB, LocalCluster, wait_until

VOLUME_COUNT = 8  # Of large volumes, and again of small ones.
PAID_IO_BYTES = 16 * KIB
SMALL_TO_LARGE_RATE = 0.1
GOODPUT_WINDOW_SECONDS = 5
RECOVERY_SECONDS = 2
MOVE_INTERVAL_SECONDS = 3
PAUSE_SECONDS = (0.05, 0.15, 0.5, 1.5, 4, 10)


class Report:
    def __init__(self) -> None:
        self.scenario = ""
        self.miss_count = 0
        self._output = sys.stdout  # start_cluster() redirects it.

    def print_figure(self, name: str, value: object) -> None:
        print(f"{self.scenario}: {name}={value}", file=self._output, flush=True)

    def _compare_figure(self, name: str, value: float, target: str, is_met: bool) -> None:
        self.miss_count += not is_met
        self.print_figure(name, f"{round(value, 3)} (target {target}){'' if is_met else ' MISSED'}")

    def expect_at_least(self, name: str, value: float, target: float) -> None:
        self._compare_figure(name, value, f">= {target}", value >= target)

    def expect_at_most(self, name: str, value: float, target: float) -> None:
        self._compare_figure(name, value, f"<= {target}", value <= target)


@dataclass(frozen=True)
class Bottleneck:
    """A cluster and a request size with which one resource saturates first."""

    cluster_options: tuple[object, ...]
    request_size_bytes: int = BLOCK_BYTES
    large_volume_bytes: int = 256 * MIB
    cache_bytes_per_second: int = 0


BOTTLENECKS = {
    "cpu": Bottleneck(("--cache-size", "1GiB")),
    "cache-device": Bottleneck(("--cache-size", "1GiB"), 64 * KIB, 64 * MIB, 400 * MIB),
    "backend": Bottleneck(("--cache-size", "256MiB", "--storage-iops", 6000), 4 * KIB, 64 * MIB),
}


def open_cluster(arguments: argparse.Namespace,
                 *options: object) -> contextlib.AbstractContextManager[LocalCluster]:
    settings = Settings(
        "tmpfs", Path(), arguments.tmpfs_directory, 0, arguments.cluster_options, [])
    return start_cluster(settings, "--host-shards", 1, *options)


def measure_peak(large: list[Figures]) -> float:
    """The best steady rate of closed loops that are too shallow to overload anything."""
    return max(
        float(run_generator(update_workloads(large, queue_depth=depth), 3, warm_up_seconds=3,
                            thread_count=2)["achieved_paid_iops"]) for depth in (4, 16))


def report_goodput(report: Report, groups: list[Figures], end_time: float, peak: float) -> None:
    totals = [sum(rates) for rates in zip(*(
        get_windows(group, volume, end_time) for group in groups for volume in group["volumes"]))]
    step = round(1 / WINDOW_STEP_SECONDS)
    seconds = totals[::step]
    length = min(GOODPUT_WINDOW_SECONDS, len(seconds))
    report.print_figure("mean_goodput_of_peak", round(statistics.mean(seconds) / peak, 2))
    report.expect_at_least("worst_goodput_of_peak", min(
        statistics.mean(seconds[index:index + length])
        for index in range(len(seconds) - length + 1)) / peak, 0.9)


def run_overload(bottleneck: Bottleneck, arguments: argparse.Namespace, report: Report) -> None:
    with open_cluster(arguments, *bottleneck.cluster_options) as cluster:
        if bottleneck.cache_bytes_per_second:
            limit_cache_bandwidth(cluster, bottleneck.cache_bytes_per_second)
        hosts = ["host0"] * VOLUME_COUNT
        large = update_workloads(
            create_workloads(cluster, "large", hosts, bottleneck.large_volume_bytes, 1000),
            write_fraction=0.7, request_size_bytes=bottleneck.request_size_bytes)
        small = create_workloads(cluster, "small", hosts, 32 * MIB, 100)
        run_generator(large + small, 0.5, should_prefill=True)
        peak = measure_peak(large)
        large_iops = peak * arguments.floor_fraction / VOLUME_COUNT / (1 + SMALL_TO_LARGE_RATE)
        set_paid_iops(cluster, large, large_iops)
        set_paid_iops(cluster, small, large_iops * SMALL_TO_LARGE_RATE)
        small = update_workloads(
            small, write_fraction=0.7, requests_per_second=small[0]["paid_iops"])
        report.print_figure("peak_paid_iops", round(peak))
        quiet = run_generator(small, 2, warm_up_seconds=1)
        request_cost = -(-bottleneck.request_size_bytes // PAID_IO_BYTES)
        large = update_workloads(
            large, requests_per_second=arguments.factor * peak / VOLUME_COUNT / request_cost)

        with (
            CpuSampler(cluster) as sampler,
            start_generator(small, arguments.duration) as small_generator,
            start_generator(large, arguments.duration + 1, thread_count=2) as large_generator,
        ):
            start_time = time.time()
            time.sleep(arguments.duration - 1)
            volumes = cluster.run_json("volume", "list")
            time.sleep(max(0, start_time + arguments.duration - time.time()))
            with large_generator.suspend_load():
                end_time = time.time()
                small_report = small_generator.wait_for_report()
                recovered = run_generator(small, 2, warm_up_seconds=round(
                    max(0, end_time + RECOVERY_SECONDS - time.time()), 3))
            large_report = large_generator.wait_for_report()

        report.print_figure("host0_threads", format_thread_cores(
            sampler.compute_thread_cores(start_time, end_time)["host0"]))
        report.print_figure("throttle_reasons", sorted(
            {f"{volume['name'][:5]}:{volume['throttle_reason']}" for volume in volumes}))
        report.print_figure("small_write_us", [
            round(small_report["write"][key]) for key in ("p50_us", "p99_us")])
        report_goodput(report, [small_report, large_report], end_time, peak)
        report.expect_at_least("small_worst_window", min(
            volume["worst_window_of_offered"] for volume in small_report["volumes"]), 0.9)
        report.expect_at_least("large_worst_window", min(
            min(get_windows(large_report, volume, end_time))
            for volume in large_report["volumes"]) / large[0]["paid_iops"], 0.9)
        report.expect_at_most("recovered_over_quiet_write_p50",
                              recovered["write"]["p50_us"] / quiet["write"]["p50_us"], 1.5)
        seal_reasons = list_seal_reasons(cluster)
        report.expect_at_most("seal_count", len(seal_reasons), 0)
        for reason in seal_reasons[:1]:
            report.print_figure("first_seal_reason", reason)
        report.expect_at_most("suspension_count", len(list_suspended_nodes(cluster)), 0)


def sum_volume_figure(cluster: LocalCluster, key: str) -> int:
    return sum(volume[key] or 0 for volume in cluster.run_json("volume", "list"))


def run_restart(arguments: argparse.Namespace, report: Report) -> None:
    storage_iops = 1000  # With three nodes, each device stores every block.
    with open_cluster(arguments, "--cache-size", "512MiB", "--storage-nodes", 3,
                      "--storage-shards", 1, "--storage-iops", storage_iops) as cluster:
        hosts = list(cluster.get_nodes("host"))
        workloads = create_workloads(cluster, "volume", hosts * 20, 64 * MIB, 10)
        nodes = [*cluster.get_nodes("storage"), *hosts]
        with start_generator(update_workloads(workloads, queue_depth=4), 600):
            wait_until(lambda: all("dirty_budget" in (volume["throttle_reason"] or "")
                                   for volume in cluster.run_json("volume", "list")),
                       "every dirty budget limits its volume")
            time.sleep(3)
        cluster.kill_nodes(nodes)
        with ThreadPoolExecutor(len(nodes)) as executor:
            start_time = time.monotonic()
            list(executor.map(cluster.start_node, nodes))
        wait_until(lambda: all(volume["dirty_bytes"] == 0 and volume["destaged_bytes"]
                               for volume in cluster.run_json("volume", "list")),
                   "every volume is destaged", 600)
        duration_seconds = time.monotonic() - start_time
        limit_seconds = sum_volume_figure(cluster, "destaged_bytes") / (16 * KIB) / storage_iops
        report.print_figure("device_limit_s", round(limit_seconds, 1))
        report.expect_at_most("drain_over_device_limit", duration_seconds / limit_seconds, 1.2)


def open_saturated_cluster(
        arguments: argparse.Namespace) -> contextlib.AbstractContextManager[LocalCluster]:
    return open_cluster(arguments, "--hosts", 4, "--cache-size", "128MiB", "--storage-iops", 3000)


def create_busy_workloads(cluster: LocalCluster, prefix: str, count: int) -> list[Figures]:
    hosts = list(itertools.islice(itertools.cycle(cluster.get_nodes("host")), count))
    workloads = update_workloads(create_workloads(cluster, prefix, hosts, 32 * MIB, 500),
                                 write_fraction=0.5, queue_depth=16)
    run_generator(workloads, 0.5, should_prefill=True)
    return workloads


def move_repeatedly(cluster: LocalCluster, workload: Figures, host_index: int,
                    end_time: float) -> list[tuple[float, float]]:
    """Returns the longest gap between writes and the worst window of each stay on a host.

    A stay begins when its first write completes, which ends the handoff.
    """
    guest = MovingGuest(workload["working_set_bytes"])
    hosts, name, uri = list(cluster.get_nodes("host")), workload["name"], workload["nbd_uri"]
    results = []
    with ThreadPoolExecutor(1) as executor:
        for move_index in itertools.count(1):
            stop, write_count = threading.Event(), len(guest.write_times)
            load = executor.submit(guest.run_until, uri, stop)
            wait_until(lambda: len(guest.write_times) > write_count or load.done(), "a write")
            time.sleep(MOVE_INTERVAL_SECONDS + host_index / 3)
            host = hosts[(host_index + move_index) % len(hosts)]
            is_last, is_migration = time.monotonic() > end_time, move_index % 2 == 0
            if is_migration and not is_last:
                uri = cluster.run_json("volume", "migrate", name, "--to", host)["nbd_uri"]
            stay = (guest.write_times[write_count], time.monotonic())
            stop.set()
            load.result()
            results.append((find_longest_gap(guest.write_times, *stay),
                            count_in_worst_window(guest.request_times, *stay)
                            / workload["paid_iops"]))
            if is_last:
                break
            if not is_migration:
                uri = cluster.run_json(
                    "volume", "attach", name, "--host", host, "--force")["nbd_uri"]
    return results


def run_moves(arguments: argparse.Namespace, report: Report) -> None:
    with open_saturated_cluster(arguments) as cluster, ThreadPoolExecutor() as executor:
        staying = create_busy_workloads(cluster, "staying", 6)
        moving = create_busy_workloads(cluster, "moving", 2)
        with start_generator(staying, arguments.duration, 3) as generator:
            time.sleep(3)
            end_time = time.monotonic() + arguments.duration - MOVE_INTERVAL_SECONDS
            movers = [executor.submit(move_repeatedly, cluster, workload, index, end_time)
                      for index, workload in enumerate(moving)]
            time.sleep(MOVE_INTERVAL_SECONDS)
            report.expect_at_least(
                "saturated_shard_count", cluster.run_json("status")["saturated_shard_count"], 1)
            gaps, windows = zip(*(stay for mover in movers for stay in mover.result()))
            volumes = generator.wait_for_report()["volumes"]
        report.print_figure("move_count", len(gaps) - len(moving))
        report.expect_at_most("moved_longest_write_gap_ms", 1000 * max(gaps), 100)
        report.expect_at_least("moved_worst_window", min(windows), 0.9)
        report.expect_at_least("staying_worst_window",
                               min(volume["worst_window_of_paid"] for volume in volumes), 0.9)


def run_pauses(arguments: argparse.Namespace, report: Report) -> None:
    with (
        open_saturated_cluster(arguments) as cluster,
        start_generator(create_busy_workloads(cluster, "volume", 8), 600),
    ):
        time.sleep(3)
        for node, pause_seconds in itertools.product(("host1", "storage1"), PAUSE_SECONDS):
            cluster.signal_nodes([node], signal.SIGSTOP)
            try:
                time.sleep(pause_seconds)
            finally:
                cluster.signal_nodes([node], signal.SIGCONT)
            time.sleep(2)
            if node == "host1" and pause_seconds == PAUSE_SECONDS[-1]:
                report.expect_at_most(
                    "suspensions_after_host_pauses", len(list_suspended_nodes(cluster)), 0)
        suspended = list_suspended_nodes(cluster)
        report.print_figure("suspensions_of_paused_node", suspended.count("storage1"))
        report.expect_at_most(
            "suspensions_of_other_nodes", len(suspended) - suspended.count("storage1"), 0)


SCENARIOS: dict[str, Callable[[argparse.Namespace, Report], None]] = {
    **{name: functools.partial(run_overload, value) for name, value in BOTTLENECKS.items()},
    "restart": run_restart, "moves": run_moves, "pauses": run_pauses}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--duration", type=int, default=120, help="seconds of overload or of moves")
    parser.add_argument("--factor", type=float, default=10, help="the offered load over the peak")
    parser.add_argument("--floor-fraction", type=float, default=0.7,
                        help="the sum of the paid rates over the peak")
    parser.add_argument("--tmpfs-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--cluster-options", type=shlex.split, default=[],
                        help="more options for `twinblk cluster up`")
    return parser.parse_args()


def run_scenarios() -> int:
    arguments = parse_arguments()
    report = Report()
    for report.scenario in arguments.scenarios:
        first_ticks = read_cpu_ticks()
        SCENARIOS[report.scenario](arguments, report)
        ticks = [last - first for first, last in zip(first_ticks, read_cpu_ticks())]
        # Capacity that a hypervisor withholds can fall below the paid rates.
        report.print_figure("stolen_cpu_fraction", round(ticks[-1] / sum(ticks), 3))
    return int(report.miss_count > 0)


if __name__ == "__main__":
    sys.exit(run_scenarios())
