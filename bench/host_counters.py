"""The counts of a host's work for each guest write, from its Prometheus endpoint."""

from __future__ import annotations

import re
import urllib.request

Counters = dict[str, float]

GUEST_WRITE_COUNT = 'request_duration_seconds_count{operation="write"}'
# The numerator and denominator of each figure. The numerators include incoming mirror traffic.
RATIOS = {
    "cache_bytes_per_byte": ("cache_written_bytes_total", "written_bytes_total"),
    "device_writes_per_write": ("cache_writes_total", GUEST_WRITE_COUNT),
    "sends_per_write": ("sends_total", GUEST_WRITE_COUNT),
}
BUSY_SHARE_PREFIXES = {"shard_busy_shares": "busy_", "back_busy_shares": "back_busy_"}


def read_host_counters(metrics_url: str) -> Counters:
    """Returns no counter if a shard did not answer."""
    with urllib.request.urlopen(metrics_url, timeout=5) as response:
        series = re.findall(r"^twinblk_host_(\S+) (\S+)$", response.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in series}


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
