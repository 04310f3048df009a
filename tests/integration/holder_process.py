"""Finds and kills the twinblk-holder of a host, and observes the connections that it keeps."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

from local_cluster import LocalCluster, run_program, wait_until
from migrating_guest import MonitoredGuest
from volume_state import pause_and_wait


def find_holder_pid(cluster: LocalCluster, host: str = "host0") -> int | None:
    pattern = re.compile(rf"\(twinblk-holder\) [^Z] {cluster.get_pids()[host]} ")
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if pattern.search((path / "stat").read_text(errors="replace")):
                return int(path.name)
    return None


def wait_for_exit(holder_pid: int | None) -> None:
    assert holder_pid is not None
    wait_until(lambda: not os.path.exists(f"/proc/{holder_pid}/exe"), "the holder exits")


def kill_holder(cluster: LocalCluster, host: str = "host0") -> None:
    pid = find_holder_pid(cluster, host)
    assert pid is not None
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: find_holder_pid(cluster, host) != pid, "the holder exits")


def is_disconnected(guest: MonitoredGuest) -> bool:
    return "disconnected:" in str(guest.execute_qmp("query-chardev"))


def kill_host_and_holder(cluster: LocalCluster, host: str = "host0") -> None:
    pause_and_wait(cluster, [host])  # It would replace the holder.
    kill_holder(cluster, host)
    cluster.kill_nodes([host])


def kill_host(cluster: LocalCluster, guest: MonitoredGuest, should_kill_holder: bool) -> None:
    if should_kill_holder:
        kill_host_and_holder(cluster)
        wait_until(lambda: is_disconnected(guest), "QEMU has noticed the host's end")
    else:
        cluster.kill_nodes(["host0"])


def list_unread_bytes(cluster: LocalCluster) -> dict[str, int]:
    """Has an entry for the server's end of each vhost-user connection of host0, by inode."""
    rows = [line.split() for line in run_program("ss", "--unix").stdout.splitlines()
            if f"{cluster.directory}/host0/" in line and ".vhu" in line]
    return {row[5]: int(row[2]) for row in rows}
