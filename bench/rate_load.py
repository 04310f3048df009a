"""Tenants, their load and its evaluation, for the rate control scenarios."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import re
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from measurement import Figures
from local_cluster import BINARY, KIB, MIB, LocalCluster

PAID_IO_BYTES = 16 * KIB
# With 3+3, a write of 4 KiB takes half an operation, and twice as much again to collect it.
WRITE_COST = 1.5
UNLIMITED_IOPS = 10_000_000
WINDOW_STEP_SECONDS = 0.1
SAMPLE_INTERVAL_SECONDS = 0.5
MIN_BACKEND_FRACTION = 0.02
CPUS = sorted(os.sched_getaffinity(0))
CLIENT_CPUS = CPUS[:max(1, min(3, len(CPUS) // 8))]
# Seconds after the start of the measured interval, and what to do then.
Event = tuple[float, Callable[[], object]]


@dataclass
class Tenant:
    paid_iops: int
    host: str
    write_fraction: float = 0
    queue_depth: int = 32
    working_set_bytes: int = 64 * MIB
    weight: int = 0  # Zero selects the paid rate.
    requests_per_second: float = 0  # Zero selects a closed loop.
    name: str = field(default_factory=lambda: f"rate-{uuid.uuid4().hex[:8]}")
    nbd_uri: str = ""

    def get_device_floor(self) -> float:
        return self.paid_iops * (1 + (WRITE_COST - 1) * self.write_fraction)

    def make_workload(self) -> Figures:
        return {key: getattr(self, key) for key in (
            "name", "nbd_uri", "paid_iops", "write_fraction", "queue_depth", "working_set_bytes",
            "requests_per_second")}


@dataclass
class LoadResult:
    tenants: Sequence[Tenant]
    volumes: list[Figures]  # From the report of `twinblk bench`.
    # The share of each tenant's requests that were not read hits.
    backend_fractions: list[float]
    window_backend_fractions: list[list[float]]
    device_iops: float
    statuses: list[Figures]  # Sampled during the measured interval.
    steal_fraction: float  # The share of this machine's CPU time that its hypervisor withheld.

    def get_windows(self, index: int) -> list[float]:
        """Omits read hits, which would make a floor easier to reach."""
        windows = self.volumes[index]["window_paid_iops"]
        fractions = self.window_backend_fractions[index]
        return [iops * fraction for iops, fraction in zip(windows, fractions)]

    def get_iops(self, index: int) -> float:
        return float(self.volumes[index]["achieved_paid_iops"]) * self.backend_fractions[index]

    def get_worst_window(self, index: int) -> float:
        return min(self.get_windows(index)) / self.tenants[index].paid_iops


class Testbed:
    """A cluster whose hosts run on this machine. Only a local one has modelled devices."""

    def __init__(self, cluster: LocalCluster, warm_up_seconds: int, duration_seconds: int) -> None:
        self.cluster = cluster
        self.warm_up_seconds = warm_up_seconds
        self.duration_seconds = duration_seconds
        self.storage_names = [
            node["name"] for node in cluster.run_json("status")["nodes"]
            if node["role"] == "storage"]
        self.is_modelled = (cluster.directory / "cluster.json").exists()

    def set_node_iops(self, name: str, iops: float) -> None:
        path = self.cluster.directory / name / "node.toml"
        text = re.sub(r"(?m)^(\s*iops = )\d+", rf"\g<1>{round(iops)}", path.read_text())
        text = re.sub(r"(?m)^(\s*bandwidth = )\d+", rf"\g<1>{round(iops) * PAID_IO_BYTES}", text)
        path.with_suffix(".new").write_text(text)
        path.with_suffix(".new").replace(path)

    def set_capacity(self, iops: float | None) -> None:
        for name in self.storage_names if self.is_modelled else []:
            self.set_node_iops(name, iops / len(self.storage_names) if iops else UNLIMITED_IOPS)

    def _attach_volume(self, tenant: Tenant) -> None:
        tenant.nbd_uri = self.cluster.run_json(
            "volume", "attach", tenant.name, "--host", tenant.host)["nbd_uri"]

    def create_volumes(self, tenants: Sequence[Tenant], should_fill: bool = True) -> None:
        def create_volume(tenant: Tenant) -> None:
            self.cluster.run("volume", "create", tenant.name, "--size", tenant.working_set_bytes,
                             "--iops", tenant.paid_iops, "--weight",
                             tenant.weight or tenant.paid_iops)
            self._attach_volume(tenant)

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(create_volume, tenants))
        if should_fill:
            self._run_bench(tenants, "--warm-up", 0, "--duration", "0.01")
            self.drop_cached_data(tenants)

    def drop_cached_data(self, tenants: Sequence[Tenant]) -> None:
        def reattach_volume(tenant: Tenant) -> None:
            self.cluster.run("volume", "destage", tenant.name)
            self.cluster.run("volume", "detach", tenant.name)
            self._attach_volume(tenant)

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(reattach_volume, tenants))

    def update_rates(self, tenants: Sequence[Tenant]) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda tenant: self.cluster.run(
                "volume", "update", tenant.name, "--iops", tenant.paid_iops), tenants))

    def _run_bench(self, tenants: Sequence[Tenant], *options: object) -> Any:
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump([tenant.make_workload() for tenant in tenants], file)
            file.flush()
            command = [BINARY, "bench", "--json", "--require-atomic-blocks", "--workloads",
                       file.name, *options]
            output = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True)
        return json.loads(output.stdout)

    def measure_idle_latency(self, tenant: Tenant, capacity_iops: float) -> float:
        """Returns the mean latency of a tenant of depth 1, in microseconds."""
        self.set_capacity(capacity_iops)
        report = self._run_bench([tenant], "--no-prefill", "--warm-up", "0.2", "--duration", "0.3")
        return 1e6 / float(report["groups"][0]["achieved_paid_iops"])

    def _read_counters(self) -> dict[str, Figures]:
        return {volume["name"]: volume
                for volume in self.cluster.run_json("volume", "list")}

    def run_load(self, tenants: Sequence[Tenant], capacity_iops: float | None,
                 events: Sequence[Event] = (), duration_seconds: int = 0) -> LoadResult:
        """Fails on any error or wrong read."""
        duration_seconds = duration_seconds or self.duration_seconds
        pending = sorted([
            *events,
            (duration_seconds + 1, lambda: self.set_capacity(None)),  # For the verification pass.
        ], key=lambda event: event[0])
        self.set_capacity(capacity_iops)
        statuses: list[tuple[float, Figures]] = []
        counters: list[tuple[float, Figures]] = []
        self.pin_threads()
        first_ticks = read_cpu_ticks()
        start_time = time.time() + self.warm_up_seconds
        with ThreadPoolExecutor(8) as executor:
            bench = executor.submit(
                self._run_bench, tenants, "--no-prefill", "--warm-up", self.warm_up_seconds,
                "--duration", duration_seconds, "--threads", len(CLIENT_CPUS), "--cpus",
                ",".join(map(str, CLIENT_CPUS)))
            calls: list[Future[Any]] = [
                executor.submit(sample_until, samples, read_sample, bench.done)
                for samples, read_sample in ((statuses, lambda: self.cluster.run_json("status")),
                                             (counters, self._read_counters))]
            for offset_seconds, action in pending:
                time.sleep(max(0, start_time + offset_seconds - time.time()))
                calls.append(executor.submit(action))
            for call in calls:
                call.result()
        report = bench.result()
        ticks = [last - first for first, last in zip(first_ticks, read_cpu_ticks())]
        first_time, last_time = report["interval_unix_seconds"][0], start_time + duration_seconds
        statuses = [sample for sample in statuses if first_time <= sample[0] <= last_time]
        volumes = report["groups"][0]["volumes"]
        window_starts = [first_time + index * WINDOW_STEP_SECONDS
                         for index in range(len(volumes[0]["window_paid_iops"]))]
        return LoadResult(
            tenants, volumes,
            [compute_backend_fraction(counters, tenant, first_time, last_time)
             for tenant in tenants],
            [[compute_backend_fraction(counters, tenant, start, start + 1)
              for start in window_starts] for tenant in tenants],
            compute_device_iops(statuses), [status for _, status in statuses],
            ticks[-1] / sum(ticks))

    def pin_threads(self) -> None:
        """Some kernels leave unpinned threads waiting for milliseconds while cores are idle."""
        pids = self.cluster.get_pids().values() if self.is_modelled else []
        tasks = [task for pid in pids for task in sorted(Path(f"/proc/{pid}/task").glob("*"))]
        # The first two threads are those of the busiest host, and share no CPU.
        first_index = len(CLIENT_CPUS)
        cpus = itertools.chain(
            CPUS[first_index:], itertools.cycle(CPUS[first_index + 2:] or CPUS))
        for task in tasks:
            with contextlib.suppress(OSError):  # The thread has ended.
                if (task / "comm").read_text().startswith(("shard", "backend")):
                    os.sched_setaffinity(int(task.name), {next(cpus)})


def read_cpu_ticks() -> list[int]:
    """The last one is the stolen time."""
    return [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]


def sample_until(samples: list[tuple[float, Figures]], read_sample: Callable[[], Figures],
                 is_done: Callable[[], bool]) -> None:
    while not is_done():
        sample = read_sample()
        samples.append((time.time(), sample))
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def compute_backend_fraction(counters: list[tuple[float, Figures]], tenant: Tenant,
                             start_time: float, end_time: float) -> float:
    """Uses the samples that are nearest to the ends of the interval."""
    first, last = (min(counters, key=lambda sample: abs(sample[0] - end))[1][tenant.name]
                   for end in (start_time, end_time))
    hit_bytes, miss_bytes, write_bytes = (
        (last[key] or 0) - (first[key] or 0)
        for key in ("read_hit_bytes", "read_miss_bytes", "write_bytes"))
    fraction = 1 - float(hit_bytes) / max(1, int(hit_bytes + miss_bytes + write_bytes))
    # A tenant that is almost entirely cached offers the backend less than its floor.
    return fraction if fraction >= MIN_BACKEND_FRACTION else 1


def compute_device_iops(samples: list[tuple[float, Figures]]) -> float:
    """Skips the intervals in which a storage node restarted or did not answer."""
    count = seconds = 0.0
    for (first_time, first), (last_time, last) in zip(samples, samples[1:]):
        if all(node["state"] == "up" for node in first["nodes"] + last["nodes"]):
            difference = last.get("backend_io_count", 0) - first.get("backend_io_count", 0)
            if difference >= 0:
                count += difference
                seconds += last_time - first_time
    return count / seconds if seconds else 0


def write_plot(path: Path, title: str, result: LoadResult) -> None:
    import matplotlib.figure

    figure = matplotlib.figure.Figure(figsize=(8, 4), layout="tight")
    axes = figure.subplots()
    styles = {"depth 1": "tab:red", "reads": "tab:blue", "mixed": "tab:green",
              "writes": "tab:orange"}
    for index, tenant in enumerate(result.tenants):
        kind = "depth 1" if tenant.queue_depth == 1 else {0.0: "reads", 1.0: "writes"}.get(
            tenant.write_fraction, "mixed")
        is_labelled = kind in axes.get_legend_handles_labels()[1]
        rates = [iops / tenant.paid_iops for iops in result.get_windows(index)]
        axes.plot([1 + step / 10 for step in range(len(rates))], rates, color=styles[kind],
                  linewidth=0.6, label=None if is_labelled else kind)
    axes.axhline(1, color="black", linestyle="--", linewidth=0.8)
    axes.set(title=title, xlabel="end of the one-second window (s)", ylabel="rate / paid rate")
    axes.set_ylim(bottom=0)
    axes.legend()
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(path, metadata={"Date": None})
