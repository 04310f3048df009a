"""Clusters, clients and CPU accounting for the performance scenarios."""

from __future__ import annotations

import argparse
import contextlib
import json
import math
import os
import re
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/integration"))
from local_cluster import (CLUSTER_LIFETIME_SECONDS, LocalCluster, run_program,  # noqa: E402
                           run_twinblk)
from metrics_client import get_metrics_urls  # noqa: E402

from cache_devices import (attach_loop_device, configure_emulated_drives,  # noqa: E402
                           find_device_counters, get_cache_paths, read_device_counters)
from host_counters import Counters, read_metrics, summarize_host_rates  # noqa: E402

Figures = dict[str, Any]

WARM_UP_SECONDS = 5
CPUS = sorted(os.sched_getaffinity(0))
MIN_PINNED_CPU_COUNT = 16
HOST_SHARD_COUNT = 3  # With the back thread, a host has four cores.
SHARDS_PER_BACK_THREAD = 4
HAS_FEW_CPUS = len(CPUS) < 24
CONTROL_CPUS, CLIENT_CPUS, NODE_CPUS = (
    (CPUS[:1], CPUS[1:3], CPUS[3:]) if HAS_FEW_CPUS
    else (CPUS[:2], CPUS[2:len(CPUS) // 4], CPUS[len(CPUS) // 4:]))


@dataclass(frozen=True)
class Settings:
    """`medium` is tmpfs, all-disk, or that of the caches alone: disk, loop or emulated."""

    medium: str
    disk_directory: Path
    tmpfs_directory: Path
    duration_seconds: int
    cluster_options: list[str]
    bench_options: list[str]
    is_pinned: bool = False
    # These apply to the scenarios of a full host.
    partner_count: int = 1
    scale: float = 1
    is_profiled: bool = False

    def get_cpu_options(self, cpus: list[int]) -> tuple[str, ...]:
        return ("--cpus", ",".join(map(str, cpus))) if self.is_pinned else ()

    def get_cache_directory(self) -> Path:
        return self.disk_directory if self.medium.endswith("disk") else self.tmpfs_directory


def merge_options(options: tuple[object, ...], overrides: list[str]) -> list[object]:
    """Omits each option that `overrides` repeats, together with its value."""
    is_replaced = False
    kept = []
    for word in options:
        if str(word).startswith("--"):
            is_replaced = word in overrides
        if not is_replaced:
            kept.append(word)
    return kept + list(overrides)


def get_option_value(options: list[object], name: str, default: int) -> int:
    return int(str(options[options.index(name) + 1])) if name in options else default


def set_config_keys(path: Path, **values: str | None) -> None:
    """Replaces top-level keys of a TOML file with encoded values. None removes a key."""
    text = path.read_text()
    for key, value in values.items():
        text = re.sub(rf"^{key} = .*\n", "", text, flags=re.MULTILINE)
        text = text if value is None else f"{key} = {value}\n{text}"
    path.write_text(text)


def list_threads(pid: int) -> dict[int, str]:
    """Returns the name of each thread by its id."""
    names = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # A worker may exit while it is read.
            names[int(task.name)] = (task / "comm").read_text().strip()
    return names


def pin_process(pid: int, cpus: list[int]) -> None:
    for thread_id in list_threads(pid):
        with contextlib.suppress(OSError):  # A worker of io_uring refuses, or has exited.
            os.sched_setaffinity(thread_id, cpus)


def pin_nodes(cluster: LocalCluster, role: str, cpus: list[int]) -> None:
    for node in cluster.get_nodes(role).values():
        pin_process(node["pid"], cpus)


@contextlib.contextmanager
def start_cluster(
    settings: Settings, *options: object, configure: Callable[[LocalCluster], None] | None = None,
    emulated_drive_count: int | None = None, lifetime_seconds: int = CLUSTER_LIFETIME_SECONDS,
) -> Iterator[LocalCluster]:
    """`configure` may restart the nodes. Hosts beyond `emulated_drive_count` use tmpfs."""
    storage_parent = (
        settings.disk_directory if settings.medium == "all-disk" else settings.tmpfs_directory)
    with (
        tempfile.TemporaryDirectory(dir=settings.get_cache_directory()) as directory,
        tempfile.TemporaryDirectory(dir=storage_parent) as storage_directory,
        # The cluster prints its logs when it stops.
        open(os.environ.get("TWINBLK_BENCH_LOG", os.devnull), "a") as log,
        contextlib.redirect_stdout(log),
        contextlib.ExitStack() as loop_devices,
        LocalCluster(Path(directory) / "cluster",
                     lifetime_seconds + settings.duration_seconds) as cluster,
    ):
        # The shards of one storage node would share the inode lock of its file.
        if "--storage-nodes" not in options:
            options += ("--storage-nodes", 6, "--storage-shards", 1)
        if settings.is_pinned and "--host-shards" not in options:
            options += ("--host-shards", HOST_SHARD_COUNT)
        merged = merge_options(options, settings.cluster_options)
        host_count = get_option_value(merged, "--hosts", 3)
        shard_count = get_option_value(merged, "--host-shards", 1)
        thread_count = shard_count + get_option_value(
            merged, "--host-back-threads", math.ceil(shard_count / SHARDS_PER_BACK_THREAD))
        host_cpus = NODE_CPUS[:host_count * thread_count]
        drive_count = emulated_drive_count or host_count
        drive_cpus = NODE_CPUS[-drive_count:] if settings.medium == "emulated" else []
        # Then the storage nodes and the control plane share the CPUs that hosts and drives leave.
        are_cpus_shared = HAS_FEW_CPUS or shard_count > HOST_SHARD_COUNT
        options += settings.get_cpu_options(host_cpus if are_cpus_shared else NODE_CPUS)
        cluster.start("--storage-directory", storage_directory,
                      *merge_options(options, settings.cluster_options))
        if configure:
            configure(cluster)
        if settings.medium == "loop":
            cluster.stop()
            for path in get_cache_paths(cluster):
                loop_devices.enter_context(attach_loop_device(path))
            cluster.start()
        if settings.medium == "emulated":
            cluster.stop()
            configure_emulated_drives(cluster, drive_count,
                                      drive_cpus if settings.is_pinned else CPUS)
            cluster.start()
        if settings.is_pinned:
            pin_nodes(cluster, "manager", CONTROL_CPUS)
            pin_nodes(cluster, "etcd", CONTROL_CPUS)
            if are_cpus_shared:
                pin_nodes(cluster, "storage", sorted(
                    set(CONTROL_CPUS + NODE_CPUS) - set(host_cpus + drive_cpus)))
            os.sched_setaffinity(0, CONTROL_CPUS)
        try:
            yield cluster
        finally:
            os.sched_setaffinity(0, CPUS)


def add_pin_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pin", action=argparse.BooleanOptionalAction,
                        default=len(CPUS) >= MIN_PINNED_CPU_COUNT,
                        help="pin the threads to CPUs, by default if there are at least "
                             f"{MIN_PINNED_CPU_COUNT}")


def read_cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(task.read_text().split()[0]) for task in tasks) / 1e9


def read_thread_cpu_seconds(pid: int) -> dict[str, float]:
    """Sums by thread name, without an emulated drive. The workers of io_uring are one entry."""
    seconds: dict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # A worker may exit while it is read.
            name = re.sub(r"^(iou-wrk)-.*", r"\1", (task / "comm").read_text().strip())
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    seconds.pop("emulated-drive", None)
    return seconds


def compute_rates(all_samples: list[tuple[float, Counters]], start_time: float,
                  end_time: float) -> Counters:
    """Per second, or nothing with fewer than two samples in the interval."""
    samples = [sample for sample in all_samples if start_time <= sample[0] <= end_time]
    if len(samples) < 2:
        return {}
    (first_time, first), (last_time, last) = samples[0], samples[-1]
    return {name: (last[name] - first[name]) / (last_time - first_time) for name in last}


class CpuSampler:
    """A context manager that samples the CPU time of every node, and host0's counters.

    It calls `read_cluster_counters` at every fourth sample.
    """

    def __init__(self, cluster: LocalCluster,
                 read_cluster_counters: Callable[[], Counters] = dict) -> None:
        self._read_cluster_counters = read_cluster_counters
        self._cluster_samples: list[tuple[float, Counters]] = []
        self._pids = {name: pid for name, pid in cluster.get_pids().items() if pid}
        self._samples: list[tuple[float, dict[str, dict[str, float]]]] = []
        self._counters_path = find_device_counters(get_cache_paths(cluster)[0])
        self._device_samples: list[tuple[float, dict[str, float]]] = []
        self._metrics_url = get_metrics_urls(cluster)["host0"]
        self._host_samples: list[tuple[float, Counters]] = []
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._sample_continuously)

    def __enter__(self) -> CpuSampler:
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop.set()
        self._thread.join()

    def _sample_continuously(self) -> None:
        while not self._stop.wait(0.5):
            seconds = {}
            for node, pid in self._pids.items():
                with contextlib.suppress(OSError):  # The scenario may have killed the node.
                    seconds[node] = read_thread_cpu_seconds(pid)
            self._samples.append((time.time(), seconds))
            if self._counters_path:
                self._device_samples.append(
                    (time.time(), read_device_counters(self._counters_path)))
            with contextlib.suppress(OSError):
                if counters := read_metrics(self._metrics_url, "host_"):
                    self._host_samples.append((time.time(), counters))
            if len(self._samples) % 4 == 0:
                with contextlib.suppress(OSError, KeyError):  # A node did not answer.
                    self._cluster_samples.append((time.time(), self._read_cluster_counters()))

    def list_cluster_samples(self, start_time: float,
                             end_time: float) -> list[tuple[float, Counters]]:
        return [sample for sample in self._cluster_samples if start_time <= sample[0] <= end_time]

    def compute_device_rates(self, start_time: float, end_time: float) -> dict[str, int]:
        """Per second, or nothing if the cache is not on a block device."""
        rates = compute_rates(self._device_samples, start_time, end_time)
        return {name: round(rate) for name, rate in rates.items()}

    def compute_host_rates(self, start_time: float, end_time: float) -> Counters:
        return compute_rates(self._host_samples, start_time, end_time)

    def compute_thread_cores(self, start_time: float,
                             end_time: float) -> dict[str, dict[str, float]]:
        """By node and thread name, for the nodes that ran throughout."""
        samples = [sample for sample in self._samples if start_time <= sample[0] <= end_time]
        (first_time, first), (last_time, last) = samples[0], samples[-1]
        return {node: {name: max(0, seconds - first[node].get(name, 0)) / (last_time - first_time)
                       for name, seconds in last[node].items()}
                for node in first if node in last}

    def compute_cores(self, start_time: float, end_time: float) -> dict[str, float]:
        return {node: sum(threads.values())
                for node, threads in self.compute_thread_cores(start_time, end_time).items()}


def sum_cores(cores: dict[str, float], name_prefix: str) -> float:
    return round(sum(value for name, value in cores.items() if name.startswith(name_prefix)), 3)


def format_thread_cores(cores: dict[str, float]) -> str:
    return " ".join(f"{name}={value:.2f}" for name, value in sorted(cores.items()) if value >= 0.01)


def format_latency(summary: Figures) -> str:
    return " / ".join(f"{summary[key]:.0f}" for key in ("p50_us", "p99_us", "p999_us"))


def measure_floor(settings: Settings) -> Figures:
    floor = json.loads(run_twinblk("floor", settings.get_cache_directory(), "--json").stdout)
    return {f"floor_{mode}_us": format_latency(floor[mode]) for mode in ("polling", "sleeping")}


@dataclass(frozen=True)
class BenchRun:
    report: Figures
    thread_cores: dict[str, dict[str, float]]  # By node and thread name.
    device_rates: dict[str, int]
    host_rates: Counters
    cluster_samples: list[tuple[float, Counters]]

    def compute_cluster_rate(self, name: str) -> float:
        return compute_rates(self.cluster_samples, 0, math.inf).get(name, math.nan)

    def get_node_cores(self) -> dict[str, float]:
        return {node: sum(threads.values()) for node, threads in self.thread_cores.items()}

    def summarize_figures(self) -> Figures:
        """Latencies are p50 / p99 / p99.9."""
        cores = self.get_node_cores()
        group = self.report["groups"][0]
        counters = self.report["host_counters"] or {}
        return {
            "offered_paid_iops": round(group["offered_paid_iops"]),
            "achieved_paid_iops": round(group["achieved_paid_iops"]),
            "mb_per_second": round(group["achieved_bytes_per_second"] / 1e6),
            "write_us": format_latency(
                group["write_4k" if group["write_4k"]["count"] else "write"]),
            # Older binaries, which are timed for comparison, lack this figure.
            "large_write_us": (
                format_latency(group["write_large"]) if "write_large" in group else None),
            "read_us": format_latency(group["read"]),
            "generator_lag_us": format_latency(group["scheduling_lag"]),
            "worst_window": round(min(v["worst_window_of_offered"] for v in group["volumes"]), 3),
            "verified_reads": group.get("verified_read_count"),
            "wrong_reads": group["wrong_read_count"],
            "read_miss_percent": round(counters.get("read_miss_percent") or 0, 1),
            "dirty_budget_mb": round(counters.get("dirty_budget_bytes", 0) / 1e6),
            "log_wrap_count": round(counters.get("log_wrap_count") or 0, 1),
            "destaged_over_written": round(
                counters.get("destaged_bytes", 0) / max(1, counters.get("write_bytes", 0)), 2),
            "mirrored_over_written": round(
                counters.get("incoming_mirror_bytes", 0) / max(1, counters.get("write_bytes", 0)),
                2),
            "host0_cores": sum_cores(cores, "host0"),
            "host0_threads": format_thread_cores(self.thread_cores["host0"]),
            "host_cores": sum_cores(cores, "host"),
            "storage_cores": sum_cores(cores, "storage"),
            "device_per_second": self.device_rates,
        } | summarize_host_rates(self.host_rates)


@contextlib.contextmanager
def write_workloads(workloads: list[Figures]) -> Iterator[str]:
    """Yields the path of a file for `twinblk bench --workloads`."""
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(workloads, file)
        file.flush()
        yield file.name


def measure_bench(cluster: LocalCluster, settings: Settings, *options: object,
                  read_cluster_counters: Callable[[], Counters] = dict) -> BenchRun:
    """Runs `twinblk bench`, which fails on a wrong read."""
    with CpuSampler(cluster, read_cluster_counters) as sampler:
        report = json.loads(cluster.run(
            "bench", "--json", "--duration", settings.duration_seconds,
            *merge_options(options + settings.get_cpu_options(CLIENT_CPUS), settings.bench_options),
            timeout_seconds=CLUSTER_LIFETIME_SECONDS + settings.duration_seconds).stdout)
    interval = report["interval_unix_seconds"]
    return BenchRun(report, sampler.compute_thread_cores(*interval),
                    sampler.compute_device_rates(*interval), sampler.compute_host_rates(*interval),
                    sampler.list_cluster_samples(*interval))


def run_bench(cluster: LocalCluster, settings: Settings, *options: object) -> Figures:
    return measure_bench(cluster, settings, *options).summarize_figures()


def run_fio(target_arguments: list[str], settings: Settings, *options: str) -> Figures:
    """Fills the target, then runs one job in steady state."""
    run_fio_job(*target_arguments, "--size=2G", "--rw=write", "--bs=1M", "--iodepth=4")
    return run_fio_job(*target_arguments, "--size=2G", "--time_based", "--ramp_time=3",
                       f"--runtime={settings.duration_seconds}", *options)


def run_fio_job(*options: str) -> Figures:
    """Writes new, incompressible data."""
    output = run_program("fio", "--name=job", "--output-format=json", "--refill_buffers",
                         "--norandommap", "--lat_percentiles=1", *options).stdout
    job = json.loads(output[output.index("{"):])["jobs"][0]
    result = max(job["read"], job["write"], key=lambda direction: float(direction["iops"]))
    percentiles = result["lat_ns"]["percentile"]
    return {
        "iops": round(result["iops"]),
        "mb_per_second": round(result["bw_bytes"] / 1e6),
        "latency_us": " / ".join(
            f"{percentiles[key] / 1000:.0f}" for key in ("50.000000", "99.000000", "99.900000")),
    }
