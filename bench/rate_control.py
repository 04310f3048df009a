#!/usr/bin/python3
"""Saturates a backend, and prints one JSON line and writes one plot for each scenario.

Example: bench/rate_control.py saturated halved hot-node --workload mixed --output-directory /tmp

By default it starts a temporary cluster with modelled storage devices. With --config it uses, and
leaves its volumes on, a running cluster whose hosts host0 to host2 are on this machine; it measures
that backend's capacity first and scales the paid rates to it.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import signal
import statistics
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from measurement import Figures, Settings, start_cluster
from local_cluster import GIB, MIB, LocalCluster
from rate_load import CPUS, UNLIMITED_IOPS, Event, LoadResult, Tenant, Testbed, write_plot

BUSY_RATES = [20000, 4000, 2000, 1000, 1000] + [500] * 51
DEPTH_1_RATES = [500, 500, 500, 1000]
WRITE_FRACTIONS = {"reads": [0.0], "writes": [1.0], "mixed": [0.5, 1.0, 0.0]}
# The cache of each host, and the working set of all volumes. Writers need a dirty budget, and
# readers a working set far beyond the cache.
SIZES = {"reads": (128 * MIB, 3 * GIB), "writes": (GIB, 3 * GIB), "mixed": (512 * MIB, 6 * GIB)}
EVENT_SECONDS = 2
CALIBRATION_SCALE = 0.04


def make_fleet(workload: str, working_set_bytes: int) -> list[Tenant]:
    """host0 has 60% of the paid rates, and host2 12%."""
    fractions = WRITE_FRACTIONS[workload]
    tenants = [
        Tenant(rate, "host0" if index < 16 else "host1" if index < 44 else "host2",
               fractions[index % len(fractions)], min(256, max(32, rate // 32)))
        for index, rate in enumerate(BUSY_RATES)]
    tenants += [
        Tenant(rate, f"host{index % 3}", fractions[-1], queue_depth=1)
        for index, rate in enumerate(DEPTH_1_RATES)]
    # A reader at depth 1 with a small working set would end up in the cache, and test nothing.
    shares = [tenant.paid_iops + (1000 if tenant.queue_depth > 1 else 10000) for tenant in tenants]
    for tenant, share in zip(tenants, shares):
        tenant.working_set_bytes = round(share / sum(shares) * working_set_bytes / MIB) * MIB
    return tenants


class Scenarios:
    def __init__(self, testbed: Testbed, arguments: argparse.Namespace) -> None:
        self._testbed = testbed
        self._workload = arguments.workload
        self._output_directory = arguments.output_directory
        self._single_capacity_iops = arguments.single_capacity
        self._working_set_bytes = arguments.working_set_mib * MIB or SIZES[self._workload][1]
        self._fleet: list[Tenant] = []
        self._initial_rates: list[int] = []
        self._rate_scale = arguments.rate_scale
        self._floor_fraction = arguments.floor_fraction
        self._quota_iops = arguments.quota
        self._real_capacity_iops = 0.0
        self.name = ""

    def _run_load(self, tenants: list[Tenant], capacity_iops: float | None,
                  events: list[Event], duration_seconds: int = 0, suffix: str = "") -> LoadResult:
        result = self._testbed.run_load(tenants, capacity_iops, events, duration_seconds)
        title = f"{self.name}-{self._workload}{suffix}"
        if self._output_directory:
            self._output_directory.mkdir(parents=True, exist_ok=True)
            write_plot(self._output_directory / f"{title}.svg", title, result)
        return result

    def _prepare_fleet(self, floor_fraction: float) -> float:
        """Returns the capacity, of which the floors are `floor_fraction`."""
        if not self._fleet:
            self._fleet = make_fleet(self._workload, self._working_set_bytes)
            self._initial_rates = [tenant.paid_iops for tenant in self._fleet]
            self._testbed.create_volumes(self._fleet)
        else:
            self._testbed.drop_cached_data(self._fleet)
        for tenant, paid_iops in zip(self._fleet, self._initial_rates):
            tenant.paid_iops = paid_iops
        floor_iops = sum(tenant.get_device_floor() for tenant in self._fleet)
        if self._testbed.is_modelled:
            self._scale_rates(self._rate_scale)
            return float(self._rate_scale * floor_iops / floor_fraction)
        if self._quota_iops:
            read_iops = sum(t.paid_iops * (1 - t.write_fraction) for t in self._fleet)
            floor_iops = max(read_iops, floor_iops - read_iops)
        if not self._real_capacity_iops:
            # This run also lets the shards learn a quota. Its floors are low, so that they fit.
            self._scale_rates(CALIBRATION_SCALE)
            measured_iops = self._testbed.run_load(self._fleet, None, (), 4).device_iops
            self._testbed.drop_cached_data(self._fleet)
            self._real_capacity_iops = self._quota_iops or measured_iops
        self._scale_rates(floor_fraction * self._real_capacity_iops / floor_iops)
        return self._real_capacity_iops

    def _scale_rates(self, scale: float) -> None:
        for tenant, paid_iops in zip(self._fleet, self._initial_rates):
            tenant.paid_iops = max(1, round(paid_iops * scale))
        self._testbed.update_rates(self._fleet)

    def _limit_depth_1_rates(self, idle_latency_us: float) -> None:
        """A floor is promised only while the paid rate times the idle latency is at most 0.5."""
        tenants = [tenant for tenant in self._fleet if tenant.queue_depth == 1]
        for tenant in tenants:
            tenant.paid_iops = min(tenant.paid_iops, int(0.5e6 / idle_latency_us))
        self._testbed.update_rates(tenants)

    def _measure_fleet(self, capacity_iops: float, event: Callable[[], object] = lambda: None,
                       final_capacity_iops: float = 0) -> Figures:
        idle_latency_us = self._testbed.measure_idle_latency(self._fleet[-1], capacity_iops)
        self._limit_depth_1_rates(idle_latency_us)
        result = self._run_load(self._fleet, capacity_iops, [(EVENT_SECONDS, event)])
        indexes = range(len(self._fleet))
        worst_index = min(indexes, key=result.get_worst_window)
        worst = self._fleet[worst_index]
        deep = [index for index in indexes if self._fleet[index].queue_depth > 1]
        shares = [result.get_iops(index) / self._fleet[index].paid_iops for index in deep]
        early_fraction = EVENT_SECONDS / self._testbed.duration_seconds
        mean_capacity_iops = (early_fraction * capacity_iops
                              + (1 - early_fraction) * (final_capacity_iops or capacity_iops))
        return {
            "capacity_iops": round(capacity_iops),
            "utilization": round(result.device_iops / mean_capacity_iops, 3),
            "worst_window": round(result.get_worst_window(worst_index), 3),
            "worst_volume": [worst.paid_iops, worst.write_fraction, worst.queue_depth],
            "worst_volume_windows": [
                round(iops / worst.paid_iops, 2) for iops in result.get_windows(worst_index)[::5]],
            "worst_window_by_write_fraction": {
                str(fraction): round(min(
                    result.get_worst_window(index) for index in deep
                    if self._fleet[index].write_fraction == fraction), 3)
                for fraction in WRITE_FRACTIONS[self._workload]},
            "worst_window_above_depth_1": round(min(map(result.get_worst_window, deep)), 3),
            "depth_1_paid_iops": [
                self._fleet[index].paid_iops for index in indexes if index not in deep],
            "depth_1_worst_windows": [
                round(result.get_worst_window(index), 3) for index in indexes if index not in deep],
            "mean_over_paid": [
                round(share, 2) for share in (min(shares), statistics.median(shares), max(shares))],
            "depth_1_idle_latency_us": round(idle_latency_us),
            "depth_1_mean_latency_us": [
                round(1e6 / result.volumes[index]["achieved_paid_iops"])
                for index in indexes if index not in deep],
            "largest_mean_over_paid": round(shares[0], 2),
            "hit_percent": round(100 - 100 * statistics.mean(result.backend_fractions)),
            "steal_percent": round(100 * result.steal_fraction, 1),
            "status_samples": {
                "all": len(result.statuses),
                "saturated": sum(bool(s.get("saturated_shard_count")) for s in result.statuses),
                "oversubscribed": sum(bool(s.get("is_oversubscribed")) for s in result.statuses),
                "degraded": sum(s["health"] != "ok" for s in result.statuses),
            },
        }

    def measure_saturated(self) -> Figures:
        return self._measure_fleet(self._prepare_fleet(self._floor_fraction))

    def measure_oversubscribed(self) -> Figures:
        return self._measure_fleet(self._prepare_fleet(1.4))

    def measure_halved(self) -> Figures:
        capacity_iops = self._prepare_fleet(0.42)
        return self._measure_fleet(
            capacity_iops, lambda: self._testbed.set_capacity(capacity_iops / 2), capacity_iops / 2)

    def measure_hot_node(self) -> Figures:
        """One node has 1.7 times the others' load for its speed, and its writes still fit."""
        capacity_iops = self._prepare_fleet(0.5)
        node_iops = capacity_iops / len(self._testbed.storage_names)
        return self._measure_fleet(
            capacity_iops, lambda: self._testbed.set_node_iops("storage0", node_iops / 1.7),
            capacity_iops - node_iops + node_iops / 1.7)

    def measure_rebuild(self) -> Figures:
        """The rebuild may outlast the scenario, so run it last."""
        cluster = self._testbed.cluster

        def replace_disk() -> None:
            cluster.kill_nodes(["storage0"])
            cluster.erase_data_directory("storage0")
            cluster.start_node("storage0")
            self._testbed.pin_threads()

        return self._measure_fleet(self._prepare_fleet(0.6), replace_disk)

    def measure_weights(self) -> Figures:
        """The first three volumes share a host, and the others have one each."""
        write_fraction = WRITE_FRACTIONS[self._workload][0]
        hosts = ["host0"] * 3 + ["host0", "host1", "host2"]
        size_bytes = self._working_set_bytes // len(hosts) // MIB * MIB
        paid_iops = round(500 * self._rate_scale)
        tenants = [Tenant(paid_iops, host, write_fraction, 256, size_bytes, 1 << index % 3)
                   for index, host in enumerate(hosts)]
        self._testbed.create_volumes(tenants, should_fill=write_fraction < 1)
        capacity_iops = 8 * sum(tenant.get_device_floor() for tenant in tenants)
        result = self._run_load(tenants, capacity_iops, [])
        spare = [(result.get_iops(index) - tenant.paid_iops) / tenant.weight
                 for index, tenant in enumerate(tenants)]
        return {"device_iops": round(result.device_iops), "modelled_capacity_iops": capacity_iops,
                "spare_over_weight": [round(value / statistics.mean(spare), 3) for value in spare]}

    def measure_single(self) -> Figures:
        """Set TWINBLK_BINARY to a build without the controller for the uncontrolled figure."""
        figures: Figures = {}
        tenant = Tenant(500, "host0", WRITE_FRACTIONS[self._workload][0], 256, GIB)
        self._testbed.create_volumes([tenant])
        for weight in (1, 1_000_000):
            self._testbed.cluster.run("volume", "update", tenant.name, "--weight", weight)
            result = self._run_load([tenant], self._single_capacity_iops, [], suffix=f"-{weight}")
            figures[f"iops_at_weight_{weight}"] = round(result.get_iops(0))
        return figures

    def measure_outage(self) -> Figures:
        """The storage nodes are paused for 60 s. One writer offers its paid rate, one far more."""
        cluster = self._testbed.cluster
        tenants = [Tenant(2000, "host0", 1, working_set_bytes=GIB, requests_per_second=2000),
                   Tenant(2000, "host0", 1, working_set_bytes=GIB, requests_per_second=6000)]
        self._testbed.create_volumes(tenants, should_fill=False)
        status_path = Path(f"/proc/{cluster.get_pids()['host0']}/status")
        memory_mib: list[int] = []

        def sample_memory() -> None:
            memory_mib.append(int(status_path.read_text().split("VmRSS:")[1].split()[0]) // 1024)

        names = self._testbed.storage_names
        events: list[Event] = [(5, lambda: cluster.signal_nodes(names, signal.SIGSTOP)),
                               (65, lambda: cluster.signal_nodes(names, signal.SIGCONT))]
        events += [(seconds, sample_memory) for seconds in range(4, 85, 10)]
        result = self._run_load(tenants, None, events, duration_seconds=85)
        windows = result.volumes[0]["window_paid_iops"]
        return {"host_memory_mib_every_10_s": memory_mib,
                "paid_writer_iops_every_5_s": [round(iops) for iops in windows[::50]]}


SCENARIOS: dict[str, Callable[[Scenarios], Figures]] = {
    "saturated": Scenarios.measure_saturated,
    "oversubscribed": Scenarios.measure_oversubscribed,
    "weights": Scenarios.measure_weights,
    "single": Scenarios.measure_single,
    # These need the temporary cluster.
    "halved": Scenarios.measure_halved,
    "hot-node": Scenarios.measure_hot_node,
    "rebuild": Scenarios.measure_rebuild,
    "outage": Scenarios.measure_outage,
}


@contextlib.contextmanager
def open_cluster(arguments: argparse.Namespace) -> Iterator[LocalCluster]:
    if arguments.config:
        cluster = LocalCluster(arguments.config.parent)
        cluster.config = arguments.config
        yield cluster
        return
    directory = arguments.tmpfs_directory
    settings = Settings("tmpfs", directory, directory, arguments.duration, [], [])
    with start_cluster(settings, "--storage-nodes", 6, "--storage-iops", UNLIMITED_IOPS,
                       "--cache-size", arguments.cache_mib * MIB or SIZES[arguments.workload][0],
                       "--dirty-fraction", 0.35,
                       "--host-shards", 3 if len(CPUS) >= 24 else 1) as cluster:
        yield cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--workload", choices=WRITE_FRACTIONS, default="reads")
    parser.add_argument("--config", type=Path, help="the client.toml of a running cluster")
    parser.add_argument("--quota", type=int, default=0, help="with --config: the IOPS that all "
                        "disks together allow for reads, and for writes (default: measure)")
    parser.add_argument("--floor-fraction", type=float, default=0.7, help="for `saturated`")
    parser.add_argument("--rate-scale", type=float, default=1,
                        help="multiplies the paid rates and the modelled capacity, for few cores")
    parser.add_argument("--duration", type=int, default=8, help="measured seconds")
    parser.add_argument("--warm-up", type=int, default=3, help="seconds")
    parser.add_argument("--working-set-mib", type=int, default=0, help="of all volumes")
    parser.add_argument("--cache-mib", type=int, default=0, help="of each host")
    parser.add_argument("--single-capacity", type=int,
                        help="the modelled capacity for `single` (default: unlimited)")
    parser.add_argument("--output-directory", type=Path, help="for the plots (default: no plots)")
    parser.add_argument("--tmpfs-directory", type=Path, default=Path("/dev/shm"))
    return parser.parse_args()


def run_scenarios() -> None:
    arguments = parse_arguments()
    output = sys.stdout  # The temporary cluster redirects it.
    with open_cluster(arguments) as cluster:
        testbed = Testbed(cluster, arguments.warm_up, arguments.duration)
        scenarios = Scenarios(testbed, arguments)
        for name in arguments.scenarios:
            scenarios.name = name
            labels = {"scenario": name, "workload": arguments.workload}
            print(json.dumps(labels | SCENARIOS[name](scenarios)), file=output, flush=True)


if __name__ == "__main__":
    run_scenarios()
