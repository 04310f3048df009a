"""Which local users can open a volume's socket after a restart of its host."""

import os
import signal
import subprocess
from pathlib import Path

from holder_process import find_holder_pid
from local_cluster import LocalCluster, wait_until
from test_socket_access import OTHER_USER_ID, hold_connection, read_as_other_user, socket_path

__all__ = ["socket_path"]

VM_USER_ID = OTHER_USER_ID + 1


def test_user_of_a_vm_that_has_not_reconnected_keeps_others_out(
    cluster: LocalCluster, socket_path: Path
) -> None:
    """This process stands for the VM in the frontend record."""
    record_path = Path(f"{socket_path.with_suffix('.vhu')}.frontend")
    start_ticks = Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]
    cluster.kill_nodes(["host0"])
    record_path.write_text(f"{os.getpid()} {start_ticks} 1 1 0 0\nuser {VM_USER_ID}\n")
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    wait_until(socket_path.exists, "the export returns")
    with hold_connection(socket_path, VM_USER_ID):
        pass
    group_id = socket_path.stat().st_gid
    assert read_as_other_user(socket_path, group_id) == b""
    record_path.unlink()
    wait_until(lambda: read_as_other_user(socket_path, group_id) == b"data", "the VM has left")


def test_handover_closes_the_connection_of_a_second_user(
    cluster: LocalCluster, socket_path: Path
) -> None:
    """The first user has started no ring, so the host has no record of it."""
    script = (f"import socket; s = socket.socket(socket.AF_UNIX); s.connect({socket_path.name!r});"
              "assert s.recv(20); print(flush=True); s.settimeout(20); assert not s.recv(1)")
    with hold_connection(socket_path.with_suffix(".vhu"), VM_USER_ID):
        holder_pid = find_holder_pid(cluster)
        assert holder_pid is not None
        cluster.kill_nodes(["host0"])
        os.kill(holder_pid, signal.SIGSTOP)
        try:
            cluster.start_node("host0")
            cluster.wait_until_healthy()
            wait_until(socket_path.exists, "the export returns")
            second_user = subprocess.Popen(
                ["/usr/bin/python3", "-c", script], cwd=socket_path.parent, user=OTHER_USER_ID,
                group=socket_path.stat().st_gid, extra_groups=[], stdout=subprocess.PIPE)
            assert second_user.stdout is not None and second_user.stdout.readline() == b"\n"
        finally:
            os.kill(holder_pid, signal.SIGCONT)
        second_user.communicate(timeout=60)
        assert second_user.returncode == 0
        assert read_as_other_user(socket_path, socket_path.stat().st_gid) == b""
