"""Merges the machines' results of one scenario into its figures."""

from __future__ import annotations

import collections
from collections.abc import Iterable

from fleet_machine import Json

# A rate of fewer requests a second says nothing about a share of 90%.
MIN_WINDOW_IOPS = 20


def summarize_values(values: Iterable[float]) -> Json:
    ordered = sorted(values)
    return {"count": len(ordered)} | {
        name: round(ordered[min(len(ordered) - 1, int(fraction * len(ordered)))], 3)
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1)) if ordered}


def compute_percentile_ms(histogram: collections.Counter[int], fraction: float) -> float:
    remaining_count = fraction * histogram.total()
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return round(1.1 ** (bucket + 1) / 1000, 1)
    return 0


def summarize_operations(operations: list[Json]) -> Json:
    figures = {}
    for name in dict.fromkeys(operation["type"] for operation in operations):
        selected = [operation for operation in operations if operation["type"] == name]
        errors = [operation["error"] for operation in selected if operation["error"]]
        figures[name] = summarize_values(
            (operation["end_ns"] - operation["begin_ns"]) / 1e9 for operation in selected) | {
            "total_seconds": (max(operation["end_ns"] for operation in selected)
                              - min(operation["begin_ns"] for operation in selected)) / 1e9,
            "error_count": len(errors), "errors": errors[:2]}
    return figures


def summarize_guests(guests: list[Json], event_time: float) -> Json:
    staying = [guest for guest in guests if not guest["is_moving"] and guest["connection_count"]]
    arriving = [guest for guest in guests if guest["is_arriving"]]
    writers = [guest for guest in arriving if guest["iops"]]
    worst_shares = []
    for guest in staying:
        seconds = range(guest["start_ns"] // 10**9 + 3, guest["end_ns"] // 10**9)
        if guest["iops"] >= MIN_WINDOW_IOPS and seconds:
            counts = dict(guest["reply_counts"])
            worst_shares.append(min(counts.get(second, 0) for second in seconds) / guest["iops"])
    return {
        "guest_error_count": sum(guest["error_count"] for guest in staying + arriving),
        "staying_longest_request_seconds": summarize_values(
            guest["max_latency_ns"] / 1e9 for guest in staying),
        "staying_stalled_1s_count": sum(guest["max_latency_ns"] > 1e9 for guest in staying),
        "busy_volumes": {"count": len(worst_shares), "worst_window": min(worst_shares, default=1),
                         "below_90_percent_count": sum(share < 0.9 for share in worst_shares)},
        "arriving_unwritten_count": sum(not guest["first_write_end_ns"] for guest in writers),
        "unread_count": sum(guest["should_scan"] and not guest["scan_end_ns"] for guest in guests),
        "arriving_first_write_ms": summarize_values(
            guest["first_write_latency_ns"] / 1e6 for guest in writers),
        "arriving_writable_after_event_seconds": summarize_values(
            guest["first_write_end_ns"] / 1e9 - event_time
            for guest in writers if guest["first_write_end_ns"]),
        "arriving_read_after_event_seconds": summarize_values(
            guest["scan_end_ns"] / 1e9 - event_time for guest in arriving if guest["scan_end_ns"]),
    }


def summarize_usage(results: list[Json]) -> Json:
    figures: Json = {}
    for role in ("host", "storage", "manager", "etcd"):
        processes = [process | {"machine_cpu_percent": result["machine_cpu_percent"]}
                     for result in results for process in result["processes"]
                     if process["role"] == role]
        for key in ("cpu_percent", "memory_mib", "socket_count", "machine_cpu_percent"):
            figures[f"{role}_{key}"] = summarize_values(process[key] for process in processes)
    return figures | {
        "stopped_node_count": sum(result["stopped_count"] for result in results),
        "etcd_writes_per_second": max(result.get("etcd_writes_per_second", 0)
                                      for result in results)}


def summarize_run(results: list[Json]) -> Json:
    start_time = results[0]["start_time"]
    event_time = min((result["fault_time"] for result in results if "fault_time" in result),
                     default=results[0]["event_time"])
    histograms: dict[int, collections.Counter[int]] = collections.defaultdict(collections.Counter)
    messages: collections.Counter[str] = collections.Counter()
    for result in results:
        messages.update(result["messages"])
        for second, buckets in result.get("write_latencies", []):
            histograms[second].update(dict(buckets))
    seconds = [histograms[int(start_time) + index] for index in range(int(results[0]["seconds"]))]

    def collect_lists(key: str) -> list[Json]:
        return [item for result in results for item in result.get(key, [])]

    return (
        {"machine_count": len(results), "event_seconds": round(event_time - start_time, 2)}
        | summarize_usage(results) | summarize_operations(collect_lists("operations"))
        | summarize_guests(collect_lists("guests"), event_time)
        | {"writes_by_second": [histogram.total() for histogram in seconds],
           "write_p50_ms_by_second": [compute_percentile_ms(item, 0.5) for item in seconds],
           "write_p99_ms_by_second": [compute_percentile_ms(item, 0.99) for item in seconds],
           "commands": [sample | {"time": round(sample["time"] - start_time, 1)}
                        for sample in collect_lists("commands")],
           "log_messages": dict(messages.most_common(12))})
