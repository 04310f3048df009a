"""The table of where a full host's time goes. docs/guide/benchmark.md explains its rows."""

from __future__ import annotations

import bisect
import math
import re
import time
from collections import Counter
from typing import NamedTuple

from host_counters import BLOCK_BYTES, GUEST_WRITE_COUNT, read_metrics
from measurement import BenchRun, Figures
from local_cluster import LocalCluster
from metrics_client import get_metrics_urls
from thread_profile import SAMPLES_PER_SECOND, Sample, ThreadKey, ThreadProfile, get_activity

WRITE_SAMPLE_INTERVAL = 4
HOST_CORE_COUNT = 4
DRIVE_WRITE_BYTES_PER_SECOND = 2700e6
# The CPU time of the necessary work, from microbenchmarks on an AMD EPYC (Zen 4). The device's is
# the emulated drive's charge. journal/measurements/host-time.md has what each includes.
NECESSARY_MICROSECONDS = {
    "own_block": 2.4, "mirrored_block": 0.7, "read_block": 1.05, "destaged_block": 2.4,
    "collected_block": 2.6, "message": 7.1, "device_operation": 4.0, "guest_interrupt": 0.3}
ACTIVITY_NAMES = ("computing", "network", "device", "polling")


class SampledWrite(NamedTuple):
    """The times are seconds on CLOCK_MONOTONIC. Instances sort by latency."""

    latency: float
    sent_time: float
    completed_time: float
    owner: ThreadKey
    mirror: ThreadKey


def compute_limit(run: BenchRun) -> Figures:
    """Multiplies the counts of this run by the cost of each, without any batching."""
    rates, group = run.host_rates, run.report["groups"][0]
    counters = run.report["host_counters"]
    mirrored_share = counters["incoming_mirror_bytes"] / counters["write_bytes"]
    miss_share = counters["read_miss_percent"] / 100
    request_rate = group["achieved_requests_per_second"]
    log_write_rate = rates[GUEST_WRITE_COUNT] * (1 + mirrored_share)
    read_rate = request_rate - rates[GUEST_WRITE_COUNT]
    written_block_rate = rates["written_bytes_total"] / BLOCK_BYTES
    work_rates = {
        "own_block": written_block_rate,
        "mirrored_block": written_block_rate * mirrored_share,
        "read_block": (rates["read_hit_bytes_total"] + rates["read_miss_bytes_total"])
        / BLOCK_BYTES,
        "destaged_block": rates["destaged_bytes_total"] / BLOCK_BYTES,
        "collected_block": rates['work_total{kind="relocated_blocks"}'],
        "message": log_write_rate + read_rate * miss_share,
        "device_operation": log_write_rate + read_rate * (1 - miss_share),
        "guest_interrupt": request_rate}
    cores = sum(rate * NECESSARY_MICROSECONDS[name] for name, rate in work_rates.items()) / 1e6
    return {"paid_iops": round(group["achieved_paid_iops"] * HOST_CORE_COUNT / cores),
            "us_per_request": round(cores * 1e6 / request_rate, 1),
            "counts": "/".join(f"{rate / request_rate:.2f}" for rate in work_rates.values())}


def summarize_pass(volumes: list[Figures], key: str, limit_seconds: float) -> Figures:
    """The volumes divide the working set by their paid rates, so the last one has more work."""
    ordered = sorted(volumes, key=lambda volume: float(volume[key]))
    seconds = (ordered[math.ceil(share * len(ordered)) - 1][key] for share in (0.5, 0.9, 1))
    last_share = ordered[-1]["paid_iops"] / sum(volume["paid_iops"] for volume in volumes)
    return {"50/90/last": "/".join(f"{value:.1f}" for value in seconds),
            "limit": round(limit_seconds, 1), "last_data_share": round(last_share, 2)}


def summarize_passes(volumes: list[Figures], working_set_bytes: int) -> Figures:
    def compute_cpu_seconds(*names: str) -> float:
        microseconds = sum(NECESSARY_MICROSECONDS[name] for name in names)
        return working_set_bytes / BLOCK_BYTES * microseconds / 1e6 / HOST_CORE_COUNT

    fill_seconds = max(compute_cpu_seconds("own_block", "destaged_block"),
                       working_set_bytes / DRIVE_WRITE_BYTES_PER_SECOND)
    return {"fill_s": summarize_pass(volumes, "prefill_seconds", fill_seconds),
            "read_back_s": summarize_pass(volumes, "verification_seconds",
                                          compute_cpu_seconds("read_block", "mirrored_block"))}


def summarize_threads(samples: dict[ThreadKey, list[Sample]], duration_seconds: float,
                      request_rate: float) -> Figures:
    """A thread without a sample is off its CPU: asleep, preempted or stopped by the hypervisor."""
    full_count = duration_seconds * SAMPLES_PER_SECOND
    shares = {}
    components: dict[str, Counter[str]] = {"shard": Counter(), "back": Counter()}
    for (host, thread), values in sorted(samples.items()):
        if host != "host0":
            continue
        components["shard" if thread.startswith("shard") else "back"].update(
            component for _, component in values)
        activities = Counter(get_activity(component) for _, component in values)
        counts = [*(activities[name] for name in ACTIVITY_NAMES), max(0, full_count - len(values))]
        if len(values) >= full_count / 100:
            shares[thread] = "/".join(f"{100 * count / full_count:.0f}" for count in counts)
    microseconds = 1e6 / full_count / request_rate
    return {"percent_computing/network/device/polling/off": shares} | {
        f"{role}_us_per_request": {"total": round(counts.total() * microseconds, 1)} | {
            name: round(count * microseconds, 1) for name, count in counts.most_common()
            if count * microseconds >= 0.5}
        for role, counts in components.items()}


def list_sampled_writes(cluster: LocalCluster, volumes: list[Figures]) -> list[SampledWrite]:
    """A mirror's shard has the index of the owner's, unless the mirror has only one."""
    metrics = read_metrics(get_metrics_urls(cluster)["host0"], "volume_shard_index")
    mirrors = {volume["name"]: volume["mirror_host"]
               for volume in cluster.run_json("volume", "list")}
    shard_counts = {name: len(node["ports"]) for name, node in cluster.get_nodes("host").items()}
    writes = []
    for volume in volumes:
        index, mirror = int(metrics[f'{{volume="{volume["name"]}"}}']), mirrors[volume["name"]]
        threads = ("host0", f"shard{index}"), (mirror, f"shard{index % shard_counts[mirror]}")
        times = (value / 1e6 for value in volume["write_samples_us"])
        writes += [SampledWrite(completed - scheduled, sent, completed, *threads)
                   for scheduled, sent, completed in zip(times, times, times)]
    return sorted(writes)


def explain_writes(writes: list[SampledWrite], samples: dict[ThreadKey, list[Sample]]) -> Figures:
    """Returns the mean microseconds that their two shards spent on what while they were sent."""
    service_us = 1e6 * sum(write.completed_time - write.sent_time for write in writes) / len(writes)
    mean_us = 1e6 * sum(write.latency for write in writes) / len(writes)
    figures: Figures = {"mean": round(mean_us), "unsent": round(mean_us - service_us)}
    for side in ("owner", "mirror"):
        counts: Counter[str] = Counter()
        # A stalled write spans thousands of samples, and so do its neighbours.
        selected = writes[::math.ceil(service_us / 10_000)]
        for write in selected:
            values = samples.get(getattr(write, side), [])
            first, end = (bisect.bisect(values, (moment, ""))
                          for moment in (write.sent_time, write.completed_time))
            counts.update(component for _, component in values[first:end])
        microseconds = 1e6 / SAMPLES_PER_SECOND / len(selected)
        activities: Counter[str] = Counter()
        for component, count in counts.items():
            activities[get_activity(component)] += count
        durations = [activities[name] * microseconds for name in ACTIVITY_NAMES]
        figures[side] = "/".join(
            f"{value:.0f}" for value in (*durations, max(0, service_us - sum(durations))))
    return figures


def summarize_waits(run: BenchRun) -> Figures:
    """The host samples the stage of each volume's oldest read and write."""
    waits = {match[1]: rate for name, rate in run.host_rates.items()
             if (match := re.fullmatch(r'wait_seconds_total\{stage="(\w+)"\}', name))}
    total = sum(waits.values())
    return {stage: round(100 * rate / total) for stage, rate in Counter(waits).most_common()
            if rate > total / 100}


def compute_time_table(cluster: LocalCluster, run: BenchRun, profile: ThreadProfile,
                       working_set_bytes: int) -> Figures:
    group, rates = run.report["groups"][0], run.host_rates
    start_time = run.report["interval_unix_seconds"][0] - time.time() + time.monotonic()
    duration_seconds = run.report["duration_seconds"]
    samples = profile.read_samples(start_time, start_time + duration_seconds)
    # An overloaded host answers some after the interval, which has no samples.
    writes = [write for write in list_sampled_writes(cluster, group["volumes"])
              if write.completed_time < start_time + duration_seconds]
    request_rate = group["achieved_requests_per_second"]
    table = {"limit": compute_limit(run)} | summarize_passes(group["volumes"], working_set_bytes)
    table |= summarize_threads(samples, duration_seconds, request_rate)
    table["per_second"] = {
        "requests": round(request_rate),
        "cache_writes": round(rates["cache_writes_total"]),
        "cache_reads": round(rates["cache_reads_total"]),
        "cache_mb": f"{rates['cache_written_bytes_total'] / 1e6:.0f}"
                    f"+{rates['cache_read_bytes_total'] / 1e6:.0f}",
        "storage_ios": round(run.compute_cluster_rate("ios_total"))}
    if len(writes) >= 100:
        percent = len(writes) // 100
        table["median_write_us"] = explain_writes(writes[45 * percent:55 * percent], samples)
        table["slowest_write_us"] = explain_writes(writes[-percent:], samples)
    return table | {"wait_percent": summarize_waits(run)}
