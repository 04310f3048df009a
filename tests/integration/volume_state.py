"""Observes a volume without assuming that the machine is fast.

A stall of 150 ms makes an owner move its write log to other hosts, and a report has no statistics
if the lease holder does not answer within a second.
"""

import re
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd, write_bytes

MAX_ATTEMPT_COUNT = 20


def wait_for_report(
    volume: Volume, is_expected: Callable[[dict[str, Any]], Any] = bool
) -> dict[str, Any]:
    """Returns the first report that has statistics and satisfies is_expected."""
    report: dict[str, Any] = {}

    def has_expected_report() -> bool:
        report.update(volume.get_report())
        return report["dirty_bytes"] is not None and bool(is_expected(report))

    try:
        wait_until(has_expected_report, f"{volume.name} has the expected report")
    except AssertionError as error:
        raise AssertionError(f"last report={report}") from error
    return report


def list_fragment_events(cluster: LocalCluster, host: str) -> list[str]:
    """Returns "sealing" or "opened" for each such log line. etcd does not show a seal's start."""
    log = (cluster.directory / host / "node.log").read_text()
    return re.findall(r"(sealing|opened) (?:the open )?fragment", log)


def pause_and_wait(cluster: LocalCluster, names: list[str]) -> None:
    pids = cluster.get_pids()
    cluster.signal_nodes(names, signal.SIGSTOP)
    for name in names:
        status_path = Path(f"/proc/{pids[name]}/status")
        wait_until(lambda: "State:\tT" in status_path.read_text(), f"{name} stops")


def pause_all_hosts(volume: Volume) -> dict[str, Any]:
    """Returns a report whose fragments cannot change until a host is resumed or restarted."""
    cluster = volume.cluster
    managers = list(cluster.get_nodes("manager"))
    # A paused manager would commit the transitions that it has already received.
    cluster.kill_nodes(managers)
    pause_and_wait(cluster, list(cluster.get_nodes("host")))
    for name in managers:
        cluster.start_node(name)
    # etcd applies this write after any that the killed managers had submitted.
    cluster.create_volume(MIB)
    return volume.get_report()


def has_only_owner_and_mirror(report: dict[str, Any]) -> bool:
    """True if a fragment is open, and the attached host and one mirror have every copy."""
    hosts = {report["attached_host"], report["mirror_host"]}
    return bool(
        report["lease_holder"] == report["attached_host"]
        and set(report["copy_hosts"]) == set(report["open_fragment_hosts"]) == hosts
    )


def pause_owner_and_mirror(volume: Volume) -> list[str]:
    """Pauses and returns the owner and the mirror, at a moment when no other host has a copy."""
    cluster = volume.cluster
    paused_hosts: list[str] = []

    def try_pause() -> bool:
        wait_for_report(volume, has_only_owner_and_mirror)
        cluster.wait_until_healthy()
        report = pause_all_hosts(volume)
        if has_only_owner_and_mirror(report):
            paused_hosts.extend([report["attached_host"], report["mirror_host"]])
        cluster.signal_nodes(cluster.get_nodes("host").keys() - paused_hosts, signal.SIGCONT)
        return bool(paused_hosts)

    wait_until(try_pause, f"the owner and the mirror of {volume.name} are paused")
    return paused_hosts


def pause_copies_of_new_write(volume: Volume, data: bytes) -> list[str]:
    """Writes at offset 0, and pauses and returns the owner and the mirror before any destage.

    The cluster must have a long --destage-delay.
    """
    with connect_nbd(volume.nbd_uri) as handle:
        old_data = handle.pread(len(data), 0)
    for _ in range(MAX_ATTEMPT_COUNT):
        report = wait_for_report(volume, has_only_owner_and_mirror)
        events = list_fragment_events(volume.cluster, report["attached_host"])
        write_bytes(volume.nbd_uri, data)
        is_dirty = wait_for_report(volume)["dirty_bytes"] >= len(data)
        hosts = pause_owner_and_mirror(volume)
        if (is_dirty and volume.get_report()["epoch"] == report["epoch"]
                and list_fragment_events(volume.cluster, hosts[0]) == events):
            return hosts
        # Even the start of a seal starts a destage, so the backend may have received `data`.
        volume.cluster.signal_nodes(hosts, signal.SIGCONT)
        write_bytes(volume.nbd_uri, old_data)
        volume.destage()
    raise AssertionError(f"{volume.name} did not stay dirty in {MAX_ATTEMPT_COUNT} attempts")
