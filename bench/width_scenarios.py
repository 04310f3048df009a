"""The full-host load at the width of a real fleet: many storage nodes."""

from __future__ import annotations

import dataclasses

from measurement import (WARM_UP_SECONDS, Figures, Settings, measure_bench, set_config_keys,
                         start_cluster, sum_cores)

STORAGE_NODE_COUNTS = (4, 64)


def measure_cpu_per_write(settings: Settings, node_count: int) -> Figures:
    with start_cluster(settings, "--hosts", 2, "--cache-size", "4GiB", "--storage-nodes",
                       node_count, "--storage-shards", 1) as cluster:
        for name in cluster.get_nodes("host"):
            set_config_keys(cluster.directory / name / "node.toml", poll_duration="'0us'")
        cluster.stop()
        cluster.start()
        run = measure_bench(cluster, settings, "--working-set", "6GiB", "--rate-scale", 0.25,
                            "--warm-up", WARM_UP_SECONDS)
    write_count = sum(group["write"]["count"] for group in run.report["groups"])
    microseconds_per_core = 1e6 * run.report["duration_seconds"] / write_count
    back_cores = sum(sum_cores(threads, "back") for threads in run.thread_cores.values())
    cores = {"host": sum_cores(run.get_node_cores(), "host"), "back": back_cores,
             "storage": sum_cores(run.get_node_cores(), "storage")}
    return {name: round(value * microseconds_per_core, 1) for name, value in cores.items()}


def measure_storage_width(settings: Settings) -> Figures:
    """At a quarter of the rate. No node is pinned or polls, so that CPU time is work."""
    settings = dataclasses.replace(settings, is_pinned=False)
    return {f"cpu_us_per_write_{count}_nodes": measure_cpu_per_write(settings, count)
            for count in STORAGE_NODE_COUNTS}
