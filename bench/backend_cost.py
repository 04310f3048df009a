#!/usr/bin/python3
"""Counts what the storage nodes' devices, CPUs and links spend on each guest request.

Every drive is a loop device, so the kernel counts its operations. Requires root. The volume is
written in full and overwritten at random until collection has settled, and then measured.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from cache_devices import attach_loop_device, find_device_counters, read_device_counters
from host_counters import BLOCK_BYTES, sum_socket_bytes
from measurement import Figures, read_cpu_seconds, run_fio_job

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/integration"))
from local_cluster import MIB, LocalCluster, Volume, wait_until  # noqa: E402


class CostMeter:
    def __init__(self, cluster: LocalCluster, volume: Volume, devices: list[Path]) -> None:
        self.cluster = cluster
        self.volume = volume
        self.counter_paths = [path for path in map(find_device_counters, devices) if path]
        self.figures: Figures = {}

    def read_totals(self) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        for path in self.counter_paths:
            counters = read_device_counters(path)
            totals["device_operations"] += counters["reads"] + counters["writes"]
            totals["device_read_bytes"] += counters["read_mb"] * 1e6
            totals["device_written_bytes"] += counters["written_mb"] * 1e6
        for role in ("storage", "host"):
            pids = [node["pid"] for node in self.cluster.get_nodes(role).values()]
            totals[f"{role}_cpu_us"] = sum(map(read_cpu_seconds, pids)) * 1e6
            if role == "storage":
                totals["storage_received_bytes"] = sum_socket_bytes(pids, "bytes_received")
        return totals

    def run_fio(self, *options: str) -> Figures:
        return run_fio_job("--ioengine=nbd", f"--uri={self.volume.nbd_uri}", *options)

    def measure_phase(self, name: str, size_bytes: int, run_phase: Callable[[], object]) -> None:
        """Records the cost for each 4 KiB of `size_bytes`. Writes count until they are destaged."""
        initial, start_time = self.read_totals(), time.monotonic()
        run_phase()
        self.volume.destage()
        duration_seconds = time.monotonic() - start_time
        figures = {key: round((value - initial[key]) * BLOCK_BYTES / size_bytes, 2)
                   for key, value in self.read_totals().items()}
        figures["mb_per_second"] = round(size_bytes / 1e6 / duration_seconds)
        self.record_figures(name, figures)

    def get_allocated_bytes(self) -> int:
        return sum(self.cluster.get_storage_figures("allocated_bytes").values())

    def record_figures(self, name: str, figures: object) -> None:
        self.figures[name] = figures
        print(name, figures, file=sys.stderr)

    def move_volume(self, host: str) -> None:
        self.volume.detach()
        wait_until(lambda: self.volume.get_report()["lease_holder"] is None,
                   "the lease is released", 600)
        self.volume.attach(host)


def measure_costs(meter: CostMeter, arguments: argparse.Namespace) -> None:
    size_bytes = arguments.size_mib * MIB
    random_writes = ("--rw=randwrite", "--bs=4k", "--iodepth=32", "--randrepeat=0")
    empty_bytes = meter.get_allocated_bytes()

    def record_space(name: str) -> None:
        raw_bytes = meter.get_allocated_bytes() - empty_bytes
        meter.record_figures(name, round(raw_bytes / size_bytes, 2))

    meter.measure_phase("sequential_write", size_bytes,
                        lambda: meter.run_fio("--rw=write", "--bs=1M", "--iodepth=8"))
    record_space("raw_ratio_after_fill")
    meter.run_fio(*random_writes, f"--io_size={round(arguments.warm_up_factor * size_bytes)}")
    meter.volume.destage()
    meter.measure_phase("random_write", size_bytes,
                        lambda: meter.run_fio(*random_writes, f"--io_size={size_bytes}"))
    record_space("raw_ratio_when_busy")

    # The reads verify these blocks, so they also show that no write was lost or misplaced.
    sample_bytes = size_bytes // 32
    sample = ("--rw=randwrite", "--bs=4k", "--iodepth=32", f"--io_size={sample_bytes}",
              "--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0", "--norandommap=0")
    meter.run_fio(*sample, "--do_verify=0")
    meter.move_volume("host1")
    record_space("raw_ratio_at_rest")
    meter.measure_phase("cold_random_read", sample_bytes,
                        lambda: meter.run_fio(*sample, "--verify_only"))
    meter.move_volume("host2")
    meter.measure_phase("fragmented_sequential_read", size_bytes,
                        lambda: meter.run_fio("--rw=read", "--bs=1M", "--iodepth=8"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--size-mib", type=int, default=4096, help="of the volume")
    parser.add_argument("--warm-up-factor", type=float, default=2,
                        help="random writes before the measurement, in volume sizes")
    parser.add_argument("--cluster-options", default="")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        contextlib.ExitStack() as loop_devices,
        contextlib.redirect_stdout(sys.stderr),
        LocalCluster(Path(directory) / "cluster") as cluster,
    ):
        cluster.start("--storage-nodes", 11, "--racks", 6, "--storage-shards", 1,
                      "--host-shards", 1, "--storage-size", f"{2 * arguments.size_mib}MiB",
                      "--cache-size", f"{max(arguments.size_mib // 4, 256)}MiB",
                      *arguments.cluster_options.split())
        devices = [path for node in cluster.get_nodes("storage").values()
                   for path in Path(node["data_directory"]).glob("*.device")]
        cluster.stop()
        for path in devices:
            loop_devices.enter_context(attach_loop_device(path))
        cluster.start()
        volume = cluster.create_volume(arguments.size_mib * MIB, paid_iops=20000).attach()
        meter = CostMeter(cluster, volume, devices)
        measure_costs(meter, arguments)
    print(json.dumps(meter.figures))


if __name__ == "__main__":
    main()
