#!/usr/bin/python3
"""Runs the full-host load on hosts with saturated links, on one machine and without any fault.

Every host and storage node gets its own network namespace, whose link `tc tbf` limits in both
directions. The paid rates, the offered load and the link rate are all a tenth of those of a full
host with 2.5 Gbit/s. `--link-mbit 0` is the control run without a limit.

Run it as root, from the project's root. The binary is $TWINBLK or build/release/twinblk. It needs
`unshare`, `nsenter`, `ip`, `tc` and etcd, 4 cores, 3 GiB of tmpfs and a minute. All namespaces are
anonymous, so they end with their processes.

The last line is JSON. A volume's served share is its completed rate divided by its paid rate, or by
its offered rate if it has kept up with that. Exit code 1 means that a fragment was sealed, or that
a volume's share is over 20% below the highest on its host. Exit code 2 means that the run failed.
"""

from __future__ import annotations

import argparse
import collections
import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fleet_layout import format_tls_table

Json = dict[str, Any]

BINARY = Path(os.environ.get("TWINBLK", "build/release/twinblk")).resolve()
# In the order of kFullHostVolumeClasses, in which `twinblk bench --uri` assigns the offered rates.
FULL_HOST_PAID_IOPS = ([20_000, 8000, 5000, 4000, 3000] + [2000] * 2 + [1500] * 2 + [1000] * 5
                       + [500] * 16)
# One more volume writes 4 KiB at a tenth of this paid rate, which is within its share.
QUIET_PAID_IOPS = 2000
MAX_SHARE_SPREAD = 0.2
MIN_UNTHROTTLED_SHARE = 0.9
CONTROL_ADDRESS = "10.77.0.1"
NAMESPACE_VARIABLE = "SATURATED_LINKS_HAS_NAMESPACE"
START_TIMEOUT_SECONDS = 60
SEAL_PATTERN = re.compile(r"sealing the open fragment: (.*)")
SEAL_CAUSES = {"is not synced": "record_timeout", "trails the other copy": "lag",
               "needs another witness": "witness", "usable again": "local_copy_retry",
               "is failing": "renewal_or_append_failure"}
SUSPENSION_PATTERN = re.compile(r"suspending drive ")
LINK_WARNING_PATTERN = re.compile(r"the network link of host (\S+) is saturated")
TAKEOVER_PATTERN = re.compile(r"took the lease from silent host")


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    address: str


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise RuntimeError(
            f"command={arguments} had exit_code={result.returncode}: {result.stderr}")
    return str(result.stdout)


class Cluster:
    """The bridge, etcd, the manager and the load generators use this process's namespace."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.processes: list[subprocess.Popen[Any]] = []
        self.command_prefixes: dict[str, list[str]] = {}
        self.hosts = [Node(f"host{index}", "host", f"10.77.1.{index + 1}")
                      for index in range(options.host_count)]
        self.storage_nodes = [Node(f"storage{index}", "storage", f"10.77.2.{index + 1}")
                              for index in range(options.storage_count)]
        self.nodes = [Node("etcd0", "etcd", CONTROL_ADDRESS),
                      Node("manager0", "manager", CONTROL_ADDRESS),
                      *self.storage_nodes, *self.hosts]

    def start_process(self, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
        self.processes.append(subprocess.Popen(
            list(map(str, arguments)), stdin=subprocess.DEVNULL, start_new_session=True, **options))
        return self.processes[-1]

    def stop_processes(self) -> None:
        for process in self.processes:
            if process.poll() is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        for process in self.processes:
            process.wait()

    def create_network(self) -> None:
        run_command("ip", "link", "set", "lo", "up")
        run_command("ip", "link", "add", "bridge0", "type", "bridge")
        run_command("ip", "address", "add", f"{CONTROL_ADDRESS}/16", "dev", "bridge0")
        run_command("ip", "link", "set", "bridge0", "up")
        for node in self.storage_nodes + self.hosts:
            owner = self.start_process("unshare", "--net", "sh", "-c", "echo; exec sleep 3600",
                                       stdout=subprocess.PIPE)
            assert owner.stdout is not None
            owner.stdout.readline()
            prefix = ["nsenter", "--target", str(owner.pid), "--net"]
            self.command_prefixes[node.name] = prefix
            run_command("ip", "link", "add", "name", node.name, "mtu", 9000, "type", "veth", "peer",
                        "name", "eth0", "mtu", 9000, "netns", owner.pid)
            run_command("ip", "link", "set", "dev", node.name, "master", "bridge0", "up")
            run_command(*prefix, "ip", "address", "add", f"{node.address}/16", "dev", "eth0")
            for device in ("lo", "eth0"):
                run_command(*prefix, "ip", "link", "set", device, "up")

    def run_tc(self, node: Node, verb: str, *arguments: object) -> None:
        """Changes the node's transmit queue, and the bridge port's queue towards the node."""
        run_command(*self.command_prefixes[node.name], "tc", "qdisc", verb, "dev", "eth0",
                    *arguments)
        run_command("tc", "qdisc", verb, "dev", node.name, *arguments)

    def limit_links(self) -> None:
        for node in self.storage_nodes + self.hosts:
            rate_mbit = self.options.link_mbit
            if node.role == "storage":
                rate_mbit = round(rate_mbit * self.options.storage_link_factor)
            if node is self.storage_nodes[0] and self.options.slow_storage_mbit > 0:
                rate_mbit = self.options.slow_storage_mbit
            self.run_tc(node, "add", "root", "handle", "1:", "tbf", "rate", f"{rate_mbit}mbit",
                        "burst", "128k", "limit", rate_mbit * 125 * self.options.queue_ms)

    def unlimit_links(self) -> None:
        for node in self.storage_nodes + self.hosts:
            self.run_tc(node, "del", "root")

    def read_sent_bytes(self) -> list[int]:
        """Returns each host's transmitted bytes, which its bridge port has received."""
        rows = [line.replace(":", " ").split()
                for line in Path("/proc/self/net/dev").read_text().splitlines()[2:]]
        received_bytes = {row[0]: int(row[1]) for row in rows}
        return [received_bytes[host.name] for host in self.hosts]

    def format_config(self, node: Node) -> str:
        text = f'name = "{node.name}"\n'
        if node.role == "etcd":
            return text + (f'data_directory = "etcd0"\n[[members]]\nname = "etcd0"\n'
                           f'client_address = "{node.address}:2379"\n'
                           f'peer_address = "{node.address}:2380"\n')
        text += f'rack = "rack-{node.name}"\nlisten_address = "{node.address}:7000"\n'
        if node.role == "manager":
            return text + (f'admin_listen_address = "{node.address}:7001"\n'
                           f'[[etcd]]\nname = "etcd0"\naddress = "{node.address}:2379"\n')
        text += f'data_directory = "{node.name}"\npoll_duration = "0us"\n'
        if node.role == "host":
            text += (f'socket_directory = "{self.directory}/{node.name}/sockets"\n'
                     f'shards = {self.options.shard_count}\nrecent_data_size = "24MiB"\n'
                     f'device.size = "{self.options.cache_mib}MiB"\n')
        else:
            text += 'device.size = "2GiB"\n'
        return text + f'[[managers]]\nname = "manager0"\naddress = "{CONTROL_ADDRESS}:7000"\n'

    def start_nodes(self) -> None:
        for arguments in (("certificate", "create-ca"), ("key", "generate", "master.key"),
                          ("certificate", "issue", "admin", "--role", "admin")):
            run_command(BINARY, *arguments, cwd=self.directory)
        (self.directory / "client.toml").write_text(
            f'[[managers]]\nname = "manager0"\naddress = "{CONTROL_ADDRESS}:7001"\n'
            + format_tls_table("admin"))
        for node in self.nodes:
            run_command(BINARY, "certificate", "issue", node.name, "--role", node.role,
                        "--address", node.address, cwd=self.directory)
            config_path = self.directory / f"{node.name}.toml"
            config_path.write_text(self.format_config(node) + format_tls_table(node.name))
            with (self.directory / f"{node.name}.log").open("w") as log:
                self.start_process(*self.command_prefixes.get(node.name, []), BINARY, node.role,
                                   "--config", config_path, stdout=log, stderr=log,
                                   env=os.environ | {"MALLOC_CONF": "thp:never"})

    def call_manager(self, *arguments: object) -> Any:
        return json.loads(run_command(BINARY, *arguments, "--json", "--config",
                                      self.directory / "client.toml"))

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            try:
                status = self.call_manager("status", "--timeout", 5)
                if status["health"] == "ok" and len(status["nodes"]) >= len(self.nodes) - 1:
                    return
            except RuntimeError as error:
                status = str(error)
            if time.monotonic() > deadline:
                raise TimeoutError(f"timeout_seconds={START_TIMEOUT_SECONDS}: status={status}")
            time.sleep(0.5)

    def attach_volumes(self, host: Node) -> list[str]:
        """Returns the NBD URIs in the order of FULL_HOST_PAID_IOPS, and then the quiet volume's."""
        uris = []
        for index, paid_iops in enumerate([*FULL_HOST_PAID_IOPS, QUIET_PAID_IOPS]):
            name = f"{host.name}-{index:02}"
            self.call_manager("volume", "create", name, "--size", "50GiB", "--iops",
                              math.ceil(paid_iops * self.options.rate_scale))
            uris.append(self.call_manager("volume", "attach", name, "--host", host.name)["nbd_uri"])
        return uris

    def start_generator(self, name: str, *arguments: object) -> subprocess.Popen[Any]:
        with (self.directory / f"bench-{name}.json").open("w") as report:
            return self.start_process(
                BINARY, "bench", "--json", "--no-prefill", "--threads", 1, "--rate-scale",
                self.options.rate_scale, "--warm-up", self.options.warm_up_seconds, "--duration",
                self.options.duration_seconds, *arguments,
                stdout=report, stderr=subprocess.PIPE, text=True)

    def start_loads(self, host_uris: list[list[str]]) -> dict[str, subprocess.Popen[Any]]:
        generators = {
            host.name: self.start_generator(
                host.name, "--uri", *uris[:-1], "--seed", index + 1,
                "--working-set", f"{self.options.working_set_mib}MiB")
            for index, (host, uris) in enumerate(zip(self.hosts, host_uris))}
        return generators | {"quiet": self.start_generator(
            "quiet", "--uri", *(uris[-1] for uris in host_uris), "--profile", "simple",
            "--rate", QUIET_PAID_IOPS // 10, "--working-set", "16MiB")}

    def read_logs(self) -> dict[str, str]:
        return {node.name: (self.directory / f"{node.name}.log").read_text(errors="replace")
                for node in self.nodes}


def classify_seal(message: str) -> str:
    return next((cause for text, cause in SEAL_CAUSES.items() if text in message), "other")


def measure_load(cluster: Cluster) -> Json:
    options = cluster.options
    cluster.create_network()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    with ThreadPoolExecutor() as executor:
        host_uris = list(executor.map(cluster.attach_volumes, cluster.hosts))
    if options.link_mbit > 0:
        cluster.limit_links()
    earlier_logs = cluster.read_logs()
    generators = cluster.start_loads(host_uris)
    time.sleep(options.warm_up_seconds)
    first_sent_bytes = cluster.read_sent_bytes()
    time.sleep(options.duration_seconds)
    sent_mbit = [round((last - first) * 8e-6 / options.duration_seconds)
                 for first, last in zip(first_sent_bytes, cluster.read_sent_bytes())]
    log_text = "".join(text[len(earlier_logs[name]):] for name, text in cluster.read_logs().items())
    warnings = cluster.call_manager("status", "--timeout", 5).get("warnings", [])
    # The backlog and the verification of all blocks finish sooner without the limits.
    if options.link_mbit > 0:
        cluster.unlimit_links()
    groups = {}
    for name, generator in generators.items():
        errors = generator.communicate()[1]
        if generator.returncode != 0:
            raise RuntimeError(f"load={name} had exit_code={generator.returncode}: {errors}")
        report = json.loads((cluster.directory / f"bench-{name}.json").read_text())
        groups[name] = report["groups"][0]
    quiet_latency = groups.pop("quiet")["write_4k"]
    return ({"link_mbit": options.link_mbit, "sent_mbit": sent_mbit,
             "quiet_write_ms": {name: round(quiet_latency[f"{name}_us"] / 1000)
                                for name in ("p50", "p99", "max")},
             "named_links": LINK_WARNING_PATTERN.findall("\n".join(warnings))}
            | summarize_run(list(groups.values()), log_text, options.rate_scale))


def compute_served_share(volume: Json, paid_iops: float) -> float:
    """Excludes the variance of the arrivals, which is about 10% for the smallest volumes."""
    achieved_iops: float = volume["achieved_paid_iops"]
    share_of_offered = achieved_iops / float(volume["offered_paid_iops"])
    if share_of_offered >= MIN_UNTHROTTLED_SHARE:
        return min(share_of_offered, 1.0)
    return min(achieved_iops / paid_iops, 1.0)


def summarize_run(groups: list[Json], log_text: str, rate_scale: float) -> Json:
    host_shares = [[compute_served_share(volume, paid_iops * rate_scale)
                    for volume, paid_iops in zip(group["volumes"], FULL_HOST_PAID_IOPS)]
                   for group in groups]
    class_shares = collections.defaultdict(list)
    for shares in host_shares:
        for paid_iops, share in zip(FULL_HOST_PAID_IOPS, shares):
            class_shares[paid_iops].append(share)
    seal_causes = collections.Counter(map(classify_seal, SEAL_PATTERN.findall(log_text)))
    return {
        "seal_count": sum(seal_causes.values()),
        "seal_causes": dict(seal_causes),
        "suspension_count": len(SUSPENSION_PATTERN.findall(log_text)),
        "takeover_count": len(TAKEOVER_PATTERN.findall(log_text)),
        "share_spread": round(max(1 - min(shares) / max(*shares, 1e-9)
                                  for shares in host_shares), 2),
        "mean_share_by_unscaled_paid_iops": {paid_iops: round(sum(shares) / len(shares), 2)
                                             for paid_iops, shares in class_shares.items()},
        "served_paid_iops": [round(group["achieved_paid_iops"]) for group in groups],
        "write_4k_p50_us": [round(group["write_4k"]["p50_us"]) for group in groups],
        "served_shares": {f"host{host_index}-{index:02}": round(share, 2)
                          for host_index, shares in enumerate(host_shares)
                          for index, share in enumerate(shares)},
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, text in (
        ("host-count", 4, "Each is in its own rack"),
        ("storage-count", 6, "Each is in its own rack"),
        ("shard-count", 2, "Of each host"),
        ("link-mbit", 250, "Of each host, in each direction; 0 is unlimited"),
        ("storage-link-factor", 1.0, "A storage node's link rate divided by a host's"),
        ("queue-ms", 100, "The time that a full queue of a link takes to drain"),
        ("slow-storage-mbit", 0, "If not 0, the link rate of the first storage node"),
        ("rate-scale", 0.1, "Multiplies the paid and the offered rates; at most 1"),
        ("cache-mib", 256, "Of each host"),
        ("working-set-mib", 384, "Of each host"),
        ("warm-up-seconds", 8, "Seals and suspensions count in this time too"),
        ("duration-seconds", 20, "The interval of the served shares"),
    ):
        parser.add_argument(f"--{name}", type=type(default), default=default,
                            help=f"{text} (default: {default})")
    parser.add_argument("--data-root", type=Path, default=Path("/dev/shm"),
                        help="Holds the devices")
    parser.add_argument("--output-directory", type=Path,
                        help="Receives the logs and the load reports")
    return parser.parse_args()


def main() -> int:
    options = parse_arguments()
    if os.geteuid() != 0:
        print(f"network namespaces need user_id=0, but user_id={os.geteuid()}", file=sys.stderr)
        return 2
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp(prefix="links-", dir=options.data_root.resolve())
    cluster = Cluster(options, Path(directory))
    try:
        result = measure_load(cluster)
    except (OSError, RuntimeError, ValueError, KeyError):
        traceback.print_exc()
        return 2
    finally:
        cluster.stop_processes()
        if options.output_directory:
            options.output_directory.mkdir(parents=True, exist_ok=True)
            for path in [*cluster.directory.glob("*.log"), *cluster.directory.glob("bench*.json")]:
                shutil.copy(path, options.output_directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(json.dumps(result))
    return 1 if result["seal_count"] > 0 or result["share_spread"] > MAX_SHARE_SPREAD else 0


if __name__ == "__main__":
    sys.exit(main())
