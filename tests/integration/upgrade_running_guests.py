#!/usr/bin/python3
"""Restarts every node from an old binary to the current one, under running QEMU guests.

Each host has one guest over NBD and one over vhost-user-blk, which write and verify continuously.
The exit code is 0 only if no guest sees an I/O error or wrong data, and QEMU pauses none.
TWINBLK_BINARY selects the new binary.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import signal
import time
from pathlib import Path
from tempfile import mkdtemp

import local_cluster
from local_cluster import GIB, LocalCluster, wait_until
from migrating_guest import MigratingGuest
from upgraded_cluster import NodeProcesses, is_converted, remove_obsolete_settings

# docs/guide/upgrades.md gives the reason for this order.
DOCUMENTED_STEPS = [
    "restart:etcd", "stop:manager", "restart:storage", "restart:host", "start:manager",
]
# The writers' reads hit the cache. These reads are 8 MiB apart, so that each needs the backend.
START_COLD_READER = (
    "(index=1; until [ -e /tmp/stop ]; do dd if=/dev/vda of=/dev/null iflag=direct bs=4096 count=1 "
    "skip=$((index * 2048)) status=none || touch /tmp/failed; index=$((index + 1)); "
    "usleep 200000; done) &"
)


def execute_step(
    cluster: LocalCluster, processes: NodeProcesses, step: str, delay_seconds: float
) -> None:
    action, selector = step.split(":")
    names = [name for name, node in processes.nodes.items() if selector in (name, node["role"])]
    assert names and action in ("stop", "start", "restart"), f"invalid step={step}"
    for name in names:
        if action != "start":
            os.kill(processes.nodes[name]["pid"], signal.SIGTERM)
            wait_until(lambda: cluster.get_pids()[name] is None, f"{name} exits")
        if action != "stop":
            remove_obsolete_settings(Path(processes.nodes[name]["config_file"]))
            processes.start_node(name)
        time.sleep(delay_seconds)


def verify_guests(guests: list[MigratingGuest], is_pause_allowed: bool) -> None:
    for guest in guests:
        status = guest.source.execute_qmp("query-status")["status"]
        if status == "io-error" and is_pause_allowed:
            print(f"resuming the guest of {guest.volume.name}")
            guest.source.execute_qmp("cont")
        else:
            assert status == "running", f"the guest of {guest.volume.name} has status={status}"
        guest.verify_progress()


def upgrade_cluster(cluster: LocalCluster, new_binary: Path, arguments: argparse.Namespace) -> None:
    cluster.start("--managers", 2, "--etcd-members", 3, "--destage-delay", "10s")
    with contextlib.ExitStack() as stack:
        processes = stack.enter_context(NodeProcesses(cluster, new_binary))
        guests = []
        for host in cluster.get_nodes("host"):
            for protocol in ("nbd", "vhost-user"):
                volume = cluster.create_volume(64 * GIB, f"{host}-{protocol}")
                directory = cluster.directory / volume.name
                directory.mkdir()
                guests.append(stack.enter_context(MigratingGuest(volume, protocol, directory)))
                guests[-1].boot(host)
                guests[-1].source.run_command(START_COLD_READER)

        paused_guests = guests if arguments.pause_guests else []
        for guest in paused_guests:
            guest.source.execute_qmp("stop")
        start_time = time.monotonic()
        for step in arguments.steps:
            print(f"{time.monotonic() - start_time:5.1f} s: {step}", flush=True)
            execute_step(cluster, processes, step, arguments.delay)
        assert processes.processes.keys() == processes.nodes.keys(), "the steps omit a node"
        local_cluster.BINARY = new_binary
        cluster.wait_until_healthy()
        print(f"{time.monotonic() - start_time:5.1f} s: health is ok", flush=True)
        for guest in paused_guests:
            guest.source.execute_qmp("cont")
        verify_guests(guests, arguments.allow_pause)
        wait_until(lambda: is_converted(cluster), "the conversion ends")
        for guest in guests:
            guest.volume.destage()
            guest.verify_final_contents()
        print(f"{time.monotonic() - start_time:5.1f} s: verified guest_count={len(guests)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument(
        "--steps", nargs="+", default=DOCUMENTED_STEPS, metavar="ACTION:NODES",
        help="stop, start or restart, with a role or a node (default: %(default)s)")
    parser.add_argument("--delay", type=float, default=0.5, metavar="SECONDS",
                        help="the time after each node's step (default: %(default)s)")
    parser.add_argument("--allow-pause", action="store_true",
                        help="resume NBD guests, which QEMU pauses after an outage of 60 s")
    parser.add_argument("--pause-guests", action="store_true",
                        help="pause the guests, so that the old holders outlive the upgrade")
    arguments = parser.parse_args()
    new_binary = local_cluster.BINARY
    local_cluster.BINARY = arguments.old_binary.resolve()
    with LocalCluster(Path(mkdtemp(prefix="twinblk-upgrade-"))) as cluster:
        upgrade_cluster(cluster, new_binary, arguments)
    print("passed")


if __name__ == "__main__":
    main()
