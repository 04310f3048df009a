"""The scenarios of a full host. docs/guide/benchmark.md describes their sizes and figures."""

from __future__ import annotations

import contextlib
import json
import os
import re
import statistics
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from host_counters import Counters, read_metrics, summarize_backend_rates
from measurement import (HOST_SHARD_COUNT, NODE_CPUS, BenchRun, Figures, Settings,
                         list_threads, measure_bench, pin_process, set_config_keys, start_cluster)
from local_cluster import GIB, MIB, LocalCluster
from metrics_client import get_metrics_urls
from thread_profile import record_profile
from time_table import WRITE_SAMPLE_INTERVAL, compute_time_table

GB = 10**9
HOST_CPU_COUNT = HOST_SHARD_COUNT + 1
MAX_PARTNER_COUNT = 16
# One partner may hold the log of the busiest volume of both sides.
PARTNER_CACHE_BYTES = 1536 * MIB
# The largest share gives the other hosts' small caches the dirty budgets of a large one.
PEER_DIRTY_FRACTION = "0.35"
# Without collection, raw space grows by more than one byte for each written byte.
MAX_SETTLED_RAW_GROWTH = 0.1


@dataclass(frozen=True)
class FullHostSizes:
    """The peer stands for all other hosts. `host_keys` are encoded values of a host's file."""

    cache_bytes: int
    working_set_bytes: int
    peer_cache_bytes: int
    peer_working_set_bytes: int
    warm_up_seconds: int
    zipf_exponent: float = 0.99
    host_keys: dict[str, str] = field(default_factory=dict)


# The collection of stripes starts after about 40 s of this load.
SMALL_SIZES = FullHostSizes(4 * GIB, 6 * GIB, 4 * GIB, 6 * GIB, warm_up_seconds=60)


def compute_large_sizes(scale: float) -> FullHostSizes:
    """A production host with time divided by 5 and space by 170. `scale` multiplies both.

    The dirty budgets end most spans before the delays do.
    """
    def scale_size(size_bytes: int) -> int:
        return round(size_bytes * scale / MIB) * MIB

    return FullHostSizes(
        scale_size(19 * GB), scale_size(24 * GB), scale_size(10 * GB), scale_size(3 * GB),
        warm_up_seconds=round(160 * scale), zipf_exponent=0.95,
        host_keys={"dirty_fraction": "0.25", "destage_delay": f"'{round(2000 * scale)}ms'",
                   "max_destage_delay": f"'{round(60_000 * scale)}ms'",
                   "recent_data_size": str(round(26 * MIB * scale)),
                   "leaf_cache_size": str(round(4e6 * scale))})


def configure_hosts(cluster: LocalCluster, settings: Settings, sizes: FullHostSizes) -> None:
    """Restarts it empty. Partners get one shard and one rack, so each mirrors only to host0."""
    cluster.stop()
    state_path = cluster.directory / "cluster.json"
    state = json.loads(state_path.read_text())
    for node in state["nodes"]:
        name = node["name"]
        if node["role"] != "manager":
            cluster.erase_data_directory(name)
        if node["role"] != "host":
            continue
        path = cluster.directory / name / "node.toml"
        set_config_keys(path, **sizes.host_keys)
        cache_bytes = sizes.cache_bytes if name == "host0" else sizes.peer_cache_bytes
        is_partner = name != "host0" and settings.partner_count > 1
        if is_partner or cache_bytes < sizes.cache_bytes:
            set_config_keys(path, dirty_fraction=PEER_DIRTY_FRACTION)
        if is_partner:
            cache_bytes = max(round(PARTNER_CACHE_BYTES * settings.scale) // MIB, 256) * MIB
            node.update(port_count=1, rack="rack1")
            set_config_keys(path, shards="1", rack="'rack1'", cpus=None,
                            metrics_address=f"'127.0.0.1:{node['first_port'] + 1}'",
                            poll_duration="'0us'")
        path.write_text(re.sub(r"(?m)^size = \d+", f"size = {cache_bytes}", path.read_text()))
    state_path.write_text(json.dumps(state))
    cluster.start()


def pin_partners(cluster: LocalCluster) -> None:
    """Too many to have CPUs of their own, they share the remaining ones with the storage nodes."""
    shared_cpus = NODE_CPUS[HOST_CPU_COUNT:-1]  # The last one is for the emulated drive.
    for name, node in cluster.get_nodes().items():
        if name != "host0" and node["role"] in ("host", "storage"):
            pin_process(node["pid"], shared_cpus)


def confine_measured_host(cluster: LocalCluster) -> None:
    """Moves the threads that start before the host applies its `cpus` to the last of them.

    The emulated drive stands for hardware, so it keeps its own CPU.
    """
    node = cluster.get_nodes()["host0"]
    config = tomllib.loads(Path(node["config_file"]).read_text())
    cpus = [int(cpu) for cpu in config["cpus"].split(",")]
    for thread_id, name in list_threads(node["pid"]).items():
        with contextlib.suppress(OSError):  # A worker of io_uring refuses, or has exited.
            if name != "emulated-drive" and not os.sched_getaffinity(thread_id) <= set(cpus):
                os.sched_setaffinity(thread_id, cpus[-1:])


@contextlib.contextmanager
def start_full_host(settings: Settings, sizes: FullHostSizes) -> Iterator[LocalCluster]:
    has_partners = settings.partner_count > 1
    with start_cluster(
        settings, "--hosts", 1 + settings.partner_count, "--host-shards", HOST_SHARD_COUNT,
        "--cache-size", "64MiB", "--storage-nodes", 11, "--storage-shards", 1, "--racks", 6,
        emulated_drive_count=1 if has_partners else None,
        configure=lambda cluster: configure_hosts(cluster, settings, sizes),
    ) as cluster:
        if settings.is_pinned and has_partners:
            pin_partners(cluster)
        if settings.is_pinned:
            confine_measured_host(cluster)
        yield cluster


def read_storage_counters(urls: list[str]) -> Counters:
    """Also returns the time that the hypervisor has withheld from the whole machine."""
    nodes = [read_metrics(url, "storage_") for url in urls]
    steal_ticks = int(Path("/proc/stat").read_text().split()[8])
    return {"steal_seconds": steal_ticks / os.sysconf("SC_CLK_TCK")} | {
        name: sum(node[name] for node in nodes) for name in ("allocated_bytes", "ios_total")}


def summarize_raw_space(run: BenchRun, sizes: FullHostSizes, empty_bytes: float) -> Figures:
    """The figures cover the volumes of all hosts, which write at the same rate."""
    if len(run.cluster_samples) < 2:
        return {}
    times = [time for time, _ in run.cluster_samples]
    raw_sizes = [sample["allocated_bytes"] - empty_bytes for _, sample in run.cluster_samples]
    live_bytes = sizes.working_set_bytes + (
        sizes.peer_working_set_bytes if len(run.report["groups"]) > 1 else 0)
    growth = (statistics.linear_regression(times, raw_sizes).slope
              / max(1, run.host_rates["written_bytes_total"]))
    return {"raw_per_live_byte": round(statistics.mean(raw_sizes) / live_bytes, 2),
            "raw_growth_per_byte": round(growth, 2),
            "is_settled": abs(growth) <= MAX_SETTLED_RAW_GROWTH}


def measure_full_host(settings: Settings, sizes: FullHostSizes = SMALL_SIZES) -> Figures:
    options: list[object] = [
        "--working-set", sizes.working_set_bytes, "--keep-volumes",
        "--warm-up", sizes.warm_up_seconds]
    # Older binaries, which are timed for comparison, lack these options.
    if sizes != SMALL_SIZES:
        options += ["--other-working-set", sizes.peer_working_set_bytes,
                    "--zipf", sizes.zipf_exponent]
    if settings.is_profiled:
        options += ["--sample-writes", WRITE_SAMPLE_INTERVAL]
    # Hosts that share one disk would measure each other's syncs, so on disk only one is loaded.
    if settings.medium.endswith("disk"):
        options.append("--single-host")
    with start_full_host(settings, sizes) as cluster, contextlib.ExitStack() as stack:
        urls = [url for name, url in get_metrics_urls(cluster).items() if "storage" in name]
        empty_bytes = read_storage_counters(urls)["allocated_bytes"]
        profile = stack.enter_context(record_profile(cluster)) if settings.is_profiled else None
        run = measure_bench(cluster, settings, *options,
                            read_cluster_counters=lambda: read_storage_counters(urls))
        figures = (run.summarize_figures() | summarize_backend_rates(run.host_rates)
                   | summarize_raw_space(run, sizes, empty_bytes)
                   | {"steal_cores": round(run.compute_cluster_rate("steal_seconds"), 2)})
        if profile:
            figures["time_table"] = compute_time_table(
                cluster, run, profile, sizes.working_set_bytes)
    return figures


def measure_large_full_host(settings: Settings) -> Figures:
    return measure_full_host(settings, compute_large_sizes(settings.scale))
