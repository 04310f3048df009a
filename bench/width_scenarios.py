"""The full-host load at the width of a real fleet: many partners, and many storage nodes."""

from __future__ import annotations

import dataclasses
import json
import re
from pathlib import Path

from measurement import (HOST_SHARD_COUNT, NODE_CPUS, WARM_UP_SECONDS, Figures, Settings,
                         measure_bench, run_bench, start_cluster, sum_cores)
from local_cluster import LocalCluster

PARTNER_COUNT = 8
STORAGE_NODE_COUNTS = (4, 64)


def set_config_keys(path: Path, **values: str | None) -> None:
    """Replaces top-level keys of a TOML file with encoded values. None removes a key."""
    text = path.read_text()
    for key, value in values.items():
        text = re.sub(rf"^{key} = .*\n", "", text, flags=re.MULTILINE)
        text = text if value is None else f"{key} = {value}\n{text}"
    path.write_text(text)


def configure_partners(cluster: LocalCluster, settings: Settings) -> None:
    """Restarts it empty. Partners get one shard and one rack, so each mirrors only to host0."""
    cluster.stop()
    # The last one is for the emulated drive.
    free_cpus = NODE_CPUS[:-1] if settings.is_pinned else []
    state_path = cluster.directory / "cluster.json"
    state = json.loads(state_path.read_text())
    for node in state["nodes"]:
        name = node["name"]
        if node["role"] != "manager":
            cluster.erase_data_directory(name)
        if node["role"] not in ("host", "storage"):
            continue
        path = cluster.directory / name / "node.toml"
        cpu_count = 1 if node["role"] == "storage" else 2
        if name == "host0":
            cpu_count = HOST_SHARD_COUNT + 1
            path.write_text(re.sub(r"size = \d+", "size = '4GiB'", path.read_text()))
        elif node["role"] == "host":
            node.update(port_count=1, rack="rack1")
            set_config_keys(path, shards="1", rack="'rack1'",
                            metrics_address=f"'127.0.0.1:{node['first_port'] + 1}'")
        cpus, free_cpus = free_cpus[:cpu_count], free_cpus[cpu_count:]
        if node["role"] == "storage":
            free_cpus += cpus  # They follow the hosts, and share the remaining CPUs.
        set_config_keys(
            path, cpus=f"'{','.join(map(str, cpus))}'" if len(cpus) == cpu_count else None,
            poll_duration="'0us'" if node["role"] == "storage" else None)
    state_path.write_text(json.dumps(state))
    cluster.start()


def measure_partners(settings: Settings) -> Figures:
    with start_cluster(settings, "--hosts", 1 + PARTNER_COUNT, "--host-shards", HOST_SHARD_COUNT,
                       "--cache-size", "1536MiB", emulated_drive_count=1,
                       configure=lambda cluster: configure_partners(cluster, settings)) as cluster:
        return run_bench(cluster, settings, "--working-set", "6GiB", "--warm-up", WARM_UP_SECONDS)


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
