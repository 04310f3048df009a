"""Starts, signals and measures the nodes of one machine of a fleet."""

from __future__ import annotations

import collections
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fleet_layout import Layout, Node

Json = dict[str, Any]


def is_listening(node: Node, timeout_seconds: float = 0.5) -> bool:
    with contextlib.suppress(OSError):
        socket.create_connection((node.machine, node.port), timeout_seconds).close()
        return True
    return False


class Machine:
    def __init__(self, deployment: Path, address: str, root: Path, binary_directory: Path) -> None:
        self.deployment = deployment
        self.layout = Layout.load(deployment)
        self.address = address
        self.root = root.resolve()
        self.binary_directory = binary_directory
        self.nodes = [node for node in self.layout.nodes if node.machine == address]
        for name in ("config", "logs", "histories", "sockets", "data"):
            (self.root / name).mkdir(parents=True, exist_ok=True)
        self.config_directory = self.root / "config"
        self.client_config = self.config_directory / "client.toml"

    def run_program(self, program: str, *arguments: object, standard_input: object = None) -> Any:
        """Passes and returns JSON."""
        return json.loads(subprocess.run(
            [self.binary_directory / program, *map(str, arguments)], check=True, text=True,
            input=json.dumps(standard_input), stdout=subprocess.PIPE).stdout)

    def run_command(self, *arguments: object) -> Any:
        return self.run_program("twinblk", *arguments, "--config", self.client_config, "--json")

    def load_moved_volumes(self) -> set[int]:
        """Returns those that earlier scenarios have moved to Layout.choose_destination()."""
        path = self.root / "moved.json"
        return set(json.loads(path.read_text())) if path.exists() else set()

    def add_moved_volumes(self, indexes: list[int]) -> None:
        content = json.dumps(sorted(self.load_moved_volumes().union(indexes)))
        (self.root / "moved.json").write_text(content)

    def write_configs(self, data_root: Path) -> None:
        def issue_certificate(name: str, role: str) -> None:
            self.run_program("twinblk", "certificate", "issue", name, "--role", role, "--json",
                             "--address", self.address, "--directory", self.config_directory)

        def write_config(node: Node) -> None:
            issue_certificate(node.name, node.role)
            (self.config_directory / f"{node.name}.toml").write_text(
                self.layout.format_config(node, data_root, self.root / "sockets"))

        for name in ("ca.crt", "ca.key", "master.key"):
            shutil.copy(self.deployment / name, self.config_directory)
        issue_certificate("admin", "admin")
        self.client_config.write_text(self.layout.format_client_config())
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(write_config, self.nodes))

    def find_pid(self, node: Node) -> int | None:
        """Recognizes the process by its log, because its id may have been reused."""
        with contextlib.suppress(OSError):
            pid = int((self.root / "logs" / f"{node.name}.pid").read_text())
            if Path(f"/proc/{pid}/fd/1").samefile(self.get_log_path(node)):
                return pid
        return None

    def get_log_path(self, node: Node) -> Path:
        return self.root / "logs" / f"{node.name}.log"

    def start_nodes(self, are_detached: bool = False) -> None:
        """Linux divides the CPUs among sessions, and a detached node has its own."""
        # Huge pages would multiply the memory of these small processes.
        environment = os.environ | {"MALLOC_CONF": "thp:never"}
        for node in self.nodes:
            if self.find_pid(node) is None:
                with self.get_log_path(node).open("a") as log:
                    process = subprocess.Popen(
                        [self.binary_directory / "twinblk", node.role, "--config",
                         self.config_directory / f"{node.name}.toml"],
                        stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment,
                        start_new_session=are_detached)
                (self.root / "logs" / f"{node.name}.pid").write_text(str(process.pid))

    def signal_nodes(self, nodes: list[Node], signal_number: int) -> None:
        for pid in filter(None, [self.find_pid(node) for node in nodes]):
            os.kill(pid, signal_number)
        # The kernel can release a listening socket after its process has ended.
        while signal_number == signal.SIGKILL and any(
                self.find_pid(node) or is_listening(node) for node in nodes):
            time.sleep(0.02)

    def read_etcd_status(self) -> Json | None:
        """Returns the status of this machine's member, if it has one that answers."""
        for node in self.nodes:
            if node.role == "etcd":
                stem = self.config_directory / node.name
                result = subprocess.run(
                    ["etcdctl", "--endpoints", f"https://{node.format_address()}", "--cacert",
                     self.config_directory / "ca.crt", "--cert", f"{stem}.crt", "--key",
                     f"{stem}.key", "endpoint", "status", "-w", "json"], capture_output=True)
                if result.returncode == 0:
                    return dict(json.loads(result.stdout)[0]["Status"])
        return None

    def sample_process(self, node: Node) -> Json | None:
        with contextlib.suppress(OSError):
            directory = Path(f"/proc/{self.find_pid(node)}")
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            status = (directory / "status").read_text()
            socket_count = 0
            for descriptor in os.scandir(directory / "fd"):
                with contextlib.suppress(OSError):
                    socket_count += os.readlink(descriptor).startswith("socket:")
            return {"cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                    "memory_mib": int(re.findall(r"RssAnon:\s*(\d+)", status + "RssAnon:0")[0])
                    / 1024, "socket_count": socket_count, "pid": directory.name}
        return None

    def sample_counters(self) -> Json:
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        return {"time": time.time(), "total_ticks": sum(ticks), "idle_ticks": sum(ticks[3:5]),
                "processes": {node.name: self.sample_process(node) for node in self.nodes},
                "log_sizes": {node.name: self.get_log_path(node).stat().st_size
                              for node in self.nodes},
                "etcd": self.read_etcd_status()}

    def measure_usage(self, first: Json) -> Json:
        """Describes the interval since the result `first` of sample_counters()."""
        last = self.sample_counters()
        seconds = last["time"] - first["time"]
        processes = []
        messages: collections.Counter[str] = collections.Counter()
        for node in self.nodes:
            before, after = first["processes"][node.name], last["processes"][node.name]
            if after:
                cpu_seconds = after["cpu_seconds"] - (
                    before["cpu_seconds"] if before and before["pid"] == after["pid"] else 0)
                processes.append(after | {"role": node.role,
                                          "cpu_percent": 100 * cpu_seconds / seconds})
            with self.get_log_path(node).open(errors="replace") as log:
                log.seek(first["log_sizes"][node.name])
                messages.update(re.sub(r"[0-9][0-9a-f.]*", "N", line.partition(" ")[2])[:170]
                                .strip() for line in log)
        idle_fraction = ((last["idle_ticks"] - first["idle_ticks"])
                         / (last["total_ticks"] - first["total_ticks"]))
        usage = {"processes": processes, "stopped_count": len(self.nodes) - len(processes),
                 "machine_cpu_percent": 100 * (1 - idle_fraction),
                 "messages": dict(messages.most_common(30))}
        if first["etcd"] and last["etcd"]:
            usage["etcd_writes_per_second"] = (
                last["etcd"]["header"]["revision"] - first["etcd"]["header"]["revision"]) / seconds
        return usage
