#!/usr/bin/python3
"""Measures the operator's commands, alone and in storms, on a fleet of local processes.

All nodes run in a private network namespace, and every packet passes a proxy that delays it, so it
needs root. It prints one JSON line for each phase. A command that runs alone shows its round trips,
and a storm shows the CPU time and the Raft entries of each command. Example:
bench/storms.py --volumes 600 --round-trip-ms 6
"""

from __future__ import annotations

import argparse
import contextlib
import ctypes
import json
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import write_deployment
from fleet_layout import Layout, Node, format_volume_name
from fleet_machine import Json, Machine
from fleet_report import summarize_values
from fleet_scenarios import IMAGE_NAME, sleep_until, time_command, wait_for_backend

CLONE_NEWNET = 0x40000000
DEVICE_NAME = "delay0"
OWN_ADDRESS = "10.77.0.1"
DELAYED_ADDRESS = "10.77.0.2"
PROXY_COUNT = 4  # Each also does the kernel's work for the packets that it delivers.
SINGLE_COMMAND_COUNT = 5
IDLE_SECONDS = 5
PAID_IOPS = 100  # A host then admits 600 volumes.
VOLUME_SIZE_BYTES = 128 << 30


@contextlib.contextmanager
def run_delay_proxy(binary_directory: Path, round_trip_ms: float) -> Iterator[list[int]]:
    """Moves this process into a new network namespace. Yields the proxies' process ids."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "a network namespace needs root")
    for command in ("link set lo up", f"tuntap add dev {DEVICE_NAME} mode tun multi_queue",
                    f"address add {OWN_ADDRESS} peer {DELAYED_ADDRESS} dev {DEVICE_NAME}",
                    f"link set {DEVICE_NAME} mtu 60000 txqueuelen 30000 up"):
        subprocess.run(["ip", *command.split()], check=True)
    with contextlib.ExitStack() as stack:
        pids = []
        for _ in range(PROXY_COUNT):
            proxy = stack.enter_context(subprocess.Popen(
                [binary_directory / "fleet_client", "delay", "--device", DEVICE_NAME, "--delay-us",
                 str(round(round_trip_ms * 500))], start_new_session=True))
            stack.callback(proxy.kill)
            pids.append(proxy.pid)
        yield pids


def read_cpu_ms(threads: Iterable[Path]) -> float:
    total_ns = 0
    for thread in threads:
        with contextlib.suppress(OSError):
            total_ns += int((thread / "schedstat").read_text().split()[0])
    return total_ns / 1e6


def find_loop_thread(threads: Path) -> Path:
    """The threads that it has started inherit its name."""
    return min((thread for thread in threads.iterdir() if has_name(thread, "shard0")),
               key=lambda thread: int(thread.name))


def has_name(thread: Path, name: str) -> bool:
    with contextlib.suppress(OSError):
        return (thread / "comm").read_text().strip() == name
    return False


class Storms:
    def __init__(self, machine: Machine, proxy_pids: list[int],
                 options: argparse.Namespace) -> None:
        self.machine = machine
        self.proxy_pids = proxy_pids
        self.layout = machine.layout
        self.options = options

    def sample_counters(self) -> dict[str, float]:
        """Each counter is the sum over the processes of its role."""
        counters = dict.fromkeys(("manager_thread_ms", "manager_ms", "etcd_ms", "host_ms",
                                  "storage_ms"), 0.0)
        counters["proxy_ms"] = read_cpu_ms(Path(f"/proc/{pid}") for pid in self.proxy_pids)
        for node in self.machine.nodes:
            pid = self.machine.find_pid(node)
            threads = Path(f"/proc/{pid}/task")
            if node.role == "etcd":
                threads = Path("/proc", (threads / f"{pid}/children").read_text().strip(), "task")
            elif node.role == "manager":
                counters["manager_thread_ms"] += read_cpu_ms([find_loop_thread(threads)])
            counters[f"{node.role}_ms"] += read_cpu_ms(threads.glob("*"))
        return counters

    def read_raft_index(self) -> int:
        status = self.machine.read_etcd_status()
        assert status, "etcd does not answer"
        return int(status["raftIndex"])

    def call_api(self, operations: list[Json], client_count: int,
                 start_time: float = 0) -> list[Json]:
        return list(self.machine.run_program(
            "fleet_client", "operate", "--config", self.machine.client_config, "--clients",
            client_count, "--start-ns", int(start_time * 1e9), standard_input=operations))

    def measure_commands(self, name: str, operations: list[Json]) -> None:
        """Runs most operations at once, and the last few one after another on open connections."""
        single_operations = operations[-SINGLE_COMMAND_COUNT:]
        operations = operations[:-SINGLE_COMMAND_COUNT]
        client_count = min(self.options.clients, len(operations))
        # The clients connect before the measurement.
        start_time = time.time() + 2 + client_count / 100
        raft_index = self.read_raft_index()
        with ThreadPoolExecutor() as executor:
            calls = executor.submit(self.call_api, operations, client_count, start_time)
            sleep_until(start_time - 0.2)
            first = self.sample_counters()
            storm = calls.result()
        last = self.sample_counters()
        raft_entry_count = self.read_raft_index() - raft_index
        single = self.call_api(single_operations, 1)
        durations = summarize_values((item["end_ns"] - item["begin_ns"]) / 1e6 for item in single)
        errors = [item["error"] for item in single + storm if item["error"]]
        figures = {
            "phase": name,
            "single_round_trips": round(durations["p50"] / self.options.round_trip_ms, 1),
            "seconds": summarize_values(item["end_ns"] / 1e9 - start_time for item in storm),
            "raft_entries": round(raft_entry_count / len(storm), 2),
            "error_count": len(errors), "errors": errors[:1]}
        figures |= {key: round((last[key] - first[key]) / len(storm), 2) for key in first}
        print(json.dumps(figures), flush=True)

    def measure_idle_fleet(self) -> None:
        first, start_time = self.sample_counters(), time.monotonic()
        time.sleep(IDLE_SECONDS)
        last, seconds = self.sample_counters(), time.monotonic() - start_time
        figures: Json = {"phase": "idle"}
        for key in first:
            node_count = len(self.layout.select_nodes(key.partition("_")[0])) or 1
            figures[key.replace("_ms", "_percent")] = round(
                (last[key] - first[key]) / node_count / seconds / 10, 2)
        for command in (["status"], ["volume", "list"]):
            sample = time_command(self.machine, *command)
            figures["_".join(command) + "_seconds"] = round(sample["seconds"], 3)
        print(json.dumps(figures), flush=True)

    def run_phases(self) -> None:
        layout, indexes = self.layout, range(self.options.volumes)

        def plan(operation_type: str, hosts: list[Node], prefix: str = "",
                 **parameters: object) -> list[Json]:
            return [{"type": operation_type, "volume": prefix + format_volume_name(index),
                     "host": hosts[index].name, "paid_iops": PAID_IOPS, **parameters}
                    for index in indexes]

        first_hosts = [layout.get_first_host(index) for index in indexes]
        destinations = [layout.choose_destination(index) for index in indexes]
        self.measure_commands("create", plan("create", first_hosts, size_bytes=VOLUME_SIZE_BYTES))
        self.measure_commands("attach", plan("attach", first_hosts, is_forced=False))
        self.measure_idle_fleet()
        if "forced" in self.options.phases:
            self.measure_commands("forced_attach", plan("attach", destinations))
            first_hosts, destinations = destinations, first_hosts
        if "migrate" in self.options.phases:
            self.measure_commands("prepare_migration", plan("migrate", destinations))
            self.measure_commands("commit_migration", plan("commit", destinations))
            first_hosts, destinations = destinations, first_hosts
        if "clone" in self.options.phases:
            run_command = self.machine.run_command
            run_command("volume", "create", IMAGE_NAME, "--size", "1GiB", "--iops", PAID_IOPS)
            run_command("image", "create", IMAGE_NAME, "--from-volume", IMAGE_NAME)
            self.measure_commands("create_clone",
                                  plan("create", first_hosts, "c", image=IMAGE_NAME))
            self.measure_commands("attach_clone", plan("attach", first_hosts, "c", is_forced=False))
        if "rack-loss" in self.options.phases:
            rack = layout.hosts[0].rack
            survivors = [host for host in layout.hosts if host.rack != rack]
            operations = plan("attach", [survivors[index % len(survivors)] for index in indexes])
            self.machine.signal_nodes([host for host in layout.hosts if host.rack == rack],
                                      signal.SIGSTOP)
            self.measure_commands("rack_loss", [operations[index] for index in indexes
                                                if first_hosts[index].rack == rack])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, default=Path("build/release"),
                        help="Holds twinblk and fleet_client")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--round-trip-ms", type=float, default=6)
    parser.add_argument("--volumes", type=int, default=3000)
    parser.add_argument("--clients", type=int, default=600)
    parser.add_argument("--racks", type=int, default=4)
    parser.add_argument("--hosts-per-rack", type=int, default=12)
    parser.add_argument("--storage-nodes-per-rack", type=int, default=3)
    phases = ["forced", "migrate", "clone", "rack-loss"]
    parser.add_argument("--phases", nargs="*", choices=phases, default=phases,
                        help="Those after the creation and the first attach")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    racks, control = [DELAYED_ADDRESS] * options.racks, [DELAYED_ADDRESS] * 3
    layout = Layout(racks, racks, control, control, options.hosts_per_rack,
                    options.storage_nodes_per_rack, options.volumes, reserved_rack_count=0)
    with (run_delay_proxy(options.binaries, options.round_trip_ms) as proxy_pids,
          tempfile.TemporaryDirectory(dir=options.directory) as directory):
        root = Path(directory)
        write_deployment(options.binaries, root / "fleet", layout)
        machine = Machine(root / "fleet", DELAYED_ADDRESS, root, options.binaries)
        machine.write_configs(root / "data")
        try:
            machine.start_nodes(are_detached=True)
            wait_for_backend(machine)
            Storms(machine, proxy_pids, options).run_phases()
        finally:
            machine.signal_nodes(machine.nodes, signal.SIGKILL)


if __name__ == "__main__":
    main()
