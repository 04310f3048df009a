"""Derives a fleet's nodes, volumes and configuration files from a few parameters.

Every machine computes the same layout, so only fleet.json and the authority are distributed.
"""

from __future__ import annotations

import json
import zlib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    rack: str
    machine: str
    port: int  # Managers and etcd members also use the next one.

    def format_address(self, port_offset: int = 0) -> str:
        return f"{self.machine}:{self.port + port_offset}"

    def format_listen_address(self, port_offset: int = 0) -> str:
        interface = self.machine if self.machine.startswith("127.") else "0.0.0.0"
        return f"{interface}:{self.port + port_offset}"


@dataclass(frozen=True)
class Layout:
    """Each entry of a list of machines is one rack. A machine may have several entries."""

    rack_machines: list[str]
    storage_machines: list[str]
    manager_machines: list[str]
    etcd_machines: list[str]
    hosts_per_rack: int = 40
    storage_nodes_per_rack: int = 15
    volume_count: int = 70_000
    # No volume moves into these first racks, and only a rack loss moves one out.
    reserved_rack_count: int = 1
    used_kib: int = 256  # Of each volume.
    cache_mib: int = 128
    memory_cache_mib: int = 4
    first_port: int = 7000

    @staticmethod
    def load(deployment: Path) -> Layout:
        return Layout(**json.loads((deployment / "fleet.json").read_text()))

    @cached_property
    def nodes(self) -> list[Node]:
        nodes = []
        first_host_offset = 10 + self.storage_nodes_per_rack
        for role, machines, count, port_offset in (
            ("etcd", self.etcd_machines, 1, 0),
            ("manager", self.manager_machines, 1, 2),
            ("storage", self.storage_machines, self.storage_nodes_per_rack, 10),
            ("host", self.rack_machines, self.hosts_per_rack, first_host_offset),
        ):
            for index in range(len(machines) * count):
                rack_index, slot = divmod(index, count)
                slot += (machines[:rack_index].count(machines[rack_index])
                         * (first_host_offset + self.hosts_per_rack))
                nodes.append(Node(f"{role}{index}", role, f"{role}-rack{rack_index}",
                                  machines[rack_index], self.first_port + port_offset + slot))
        return nodes

    @cached_property
    def hosts(self) -> list[Node]:
        return self.select_nodes("host")

    def select_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def get_first_host(self, volume_index: int) -> Node:
        return self.hosts[volume_index % len(self.hosts)]

    def choose_destination(self, volume_index: int) -> Node:
        """Returns a host in neither a reserved rack nor the volume's first rack."""
        hosts = self.hosts[self.reserved_rack_count * self.hosts_per_rack:]
        index = zlib.crc32(str(volume_index).encode())
        while hosts[index % len(hosts)].rack == self.get_first_host(volume_index).rack:
            index += self.hosts_per_rack
        return hosts[index % len(hosts)]

    def format_endpoints(self, table: str, role: str, port_offset: int = 0) -> str:
        return "".join(
            f'[[{table}]]\nname = "{node.name}"\naddress = "{node.format_address(port_offset)}"\n'
            for node in self.select_nodes(role))

    def format_client_config(self) -> str:
        return self.format_endpoints("managers", "manager", 1) + format_tls_table("admin")

    def format_config(self, node: Node, data_root: Path, socket_root: Path) -> str:
        keys: dict[str, object] = {"name": node.name}
        if node.role != "manager":
            keys["data_directory"] = str(data_root / node.name)
        if node.role != "etcd":
            keys |= {"rack": node.rack, "listen_address": node.format_listen_address(),
                     "advertised_address": node.format_address()}
        if node.role == "etcd":
            keys |= {"listen_client_address": node.format_listen_address(),
                     "listen_peer_address": node.format_listen_address(1)}
            tables = "".join(
                f'[[members]]\nname = "{member.name}"\n'
                f'client_address = "{member.format_address()}"\n'
                f'peer_address = "{member.format_address(1)}"\n'
                for member in self.select_nodes("etcd"))
        elif node.role == "manager":
            keys |= {"admin_listen_address": node.format_listen_address(1)}
            tables = self.format_endpoints("etcd", "etcd")
        else:
            keys["poll_duration"] = "0us"
            tables = self.format_endpoints("managers", "manager")
        if node.role == "host":
            keys |= {"socket_directory": str(socket_root / node.name),
                     "recent_data_size": f"{self.memory_cache_mib}MiB",
                     "device.size": f"{self.cache_mib}MiB"}
        elif node.role == "storage":
            keys["device.size"] = "2GiB"
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        return lines + tables + format_tls_table(node.name)


def format_tls_table(name: str) -> str:
    return (f'[tls]\nca_certificate = "ca.crt"\ncertificate = "{name}.crt"\n'
            f'private_key = "{name}.key"\n')


def format_volume_name(volume_index: int) -> str:
    return f"v{volume_index}"
