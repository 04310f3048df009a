"""A local cluster in a private network namespace, where links between nodes can be cut."""

from __future__ import annotations

import json
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, run_program
from namespaces import enter_namespace

FIRST_GROUP_ID = 60000


class IsolatedCluster(LocalCluster):
    """The test's thread, and all that it starts, are in the namespace until the context ends.

    Every node is on its loopback interface and runs under a group id of its own, by which
    nftables knows who opened a connection. The commands and clients of the test are never cut off.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._links: dict[tuple[str, str], str] = {}
        self._namespace = enter_namespace("net")

    def __enter__(self) -> IsolatedCluster:
        self._namespace.__enter__()
        run_program("ip", "link", "set", "lo", "up")
        super().__enter__()
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            if self._links:
                self.restore_links()
            super().__exit__(*exception)
        finally:
            self._namespace.__exit__(None, None, None)

    def start(self, *options: object) -> None:
        """Creates or resumes the cluster. Only a new one takes options."""
        if not self.config.exists():
            super().start(*options)
            self.stop()
            self._install_rules()
        stopped_nodes = [name for name, pid in self.get_pids().items() if not pid]
        with ThreadPoolExecutor(len(stopped_nodes) + 1) as executor:
            list(executor.map(self.start_node, stopped_nodes))
        super().start()

    def start_node(self, name: str) -> None:
        group_id = FIRST_GROUP_ID + list(self._get_port_ranges()).index(name)
        self.run("cluster", "start", self.directory, name, group=group_id)

    def cut_links(
        self, names: Iterable[str], peers: Iterable[str] | None = None, statement: str = "drop"
    ) -> None:
        """Drops the packets between `names` and `peers`, which default to all other nodes.

        Another nftables `statement`, such as "limit rate over 2 mbytes/second drop", slows them.
        """
        first_nodes = set(names)
        for peer in self.get_nodes().keys() - first_nodes if peers is None else peers:
            for name in first_nodes:
                self._links[name, peer] = self._links[peer, name] = statement
        self._install_rules()

    def restore_links(self, name: str | None = None) -> None:
        """Restores the links of one node, or all."""
        self._links = {link: statement for link, statement in self._links.items()
                       if name not in (None, *link)}
        self._install_rules()

    def _get_port_ranges(self) -> dict[str, str]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return {node["name"]: f"{node['first_port']}-{node['first_port'] + node['port_count'] - 1}"
                if node["port_count"] > 1 else str(node["first_port"]) for node in nodes}

    def _install_rules(self) -> None:
        ports = self._get_port_ranges()
        group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(ports)}
        marks = [f"tcp flags == syn meta skgid {group_id} ct mark set {group_id}"
                 for group_id in group_ids.values()]
        faults = [f"ct mark {group_ids[client]} tcp {field} {ports[server]} {statement}"
                  for (client, server), statement in self._links.items()
                  for field in ("sport", "dport")]
        # A drop on output would be reported to the sender.
        run_program("nft", "--file", "-", input="\n".join([
            "table ip faults", "delete table ip faults", "table ip faults {",
            "chain marks {", "type filter hook output priority 0", *marks, "}",
            "chain faults {", "type filter hook input priority 0", *faults, "}", "}", ""]))
