"""The counts of a host's work for each guest write, from its Prometheus endpoint."""

from __future__ import annotations

import re
import subprocess
import urllib.request

Counters = dict[str, float]

BLOCK_BYTES = 4096
STRIPE_BLOCK_COUNT = 1024
GUEST_WRITE_COUNT = 'request_duration_seconds_count{operation="write"}'
# The numerator and denominator of each figure. The numerators include incoming mirror traffic.
RATIOS = {
    "cache_bytes_per_byte": ("cache_written_bytes_total", "written_bytes_total"),
    "device_writes_per_write": ("cache_writes_total", GUEST_WRITE_COUNT),
    "sends_per_write": ("sends_total", GUEST_WRITE_COUNT),
}
BUSY_SHARE_PREFIXES = {"shard_busy_shares": "busy_", "back_busy_shares": "back_busy_"}


def read_metrics(metrics_url: str, prefix: str) -> Counters:
    """Returns the series that start with `prefix`, without it, or none if a shard is silent."""
    with urllib.request.urlopen(metrics_url, timeout=5) as response:
        series = re.findall(rf"(?m)^twinblk_{prefix}(\S+) (\S+)$", response.read().decode())
    return {name: float(value) for name, value in series}


def sum_socket_bytes(pids: list[int], field: str, socket_filter: str = "") -> int:
    """Sums a field of `ss --info` over the TCP connections that the processes have open."""
    output = subprocess.check_output(["ss", "-HOtinp", *socket_filter.split()], text=True)
    return sum(int(count) for row in output.splitlines()
               if any(f"pid={pid}," in row for pid in pids)
               for count in re.findall(rf"{field}:(\d+)", row))


def summarize_host_rates(rates: Counters) -> dict[str, object]:
    """Omits the figures whose counters an older binary lacks."""
    figures: dict[str, object] = {
        name: round(rates[numerator] / rates[denominator], 2)
        for name, (numerator, denominator) in RATIOS.items()
        if numerator in rates and rates.get(denominator)}
    for figure, prefix in BUSY_SHARE_PREFIXES.items():
        if shares := [round(rate, 2) for name, rate in rates.items() if name.startswith(prefix)]:
            figures[figure] = shares
    return figures


def summarize_backend_rates(rates: Counters) -> dict[str, object]:
    """Returns the ratios that full-host-large is fitted to. An older binary lacks their counts."""
    work = {match[1]: rate for name, rate in rates.items()
            if (match := re.fullmatch(r'work_total\{kind="(\w+)"\}', name))}
    if not work:
        return {}
    written_block_count = rates["written_bytes_total"] / BLOCK_BYTES
    destaged_block_count = rates["destaged_bytes_total"] / BLOCK_BYTES
    fractions = {
        "absorbed": (written_block_count - destaged_block_count, written_block_count),
        "stripe_fill": (work["destaged_stripe_blocks"],
                        work["destaged_stripes"] * STRIPE_BLOCK_COUNT),
        "copies_per_block": (work["relocated_blocks"], written_block_count),
        "map_pages_per_block": (work["written_map_pages"], written_block_count),
        # A checkpoint looks up nearly every leaf, so its hits are the cached share of the leaves.
        "cached_leaves": (work["merge_leaf_hits"],
                          work["merge_leaf_hits"] + work["merge_leaf_misses"]),
        "read_leaf_hits": (work["read_leaf_hits"],
                           work["read_leaf_hits"] + work["read_leaf_misses"]),
        "destaged_from_device": (work["destaged_log_blocks"], destaged_block_count),
    }
    return {name: round(numerator / denominator, 2) if denominator else None
            for name, (numerator, denominator) in fractions.items()}
