"""Which local users can open a volume's socket."""

import grp
import os
import socket
import struct
import subprocess
from pathlib import Path

import pytest

from known_bugs import expect_known_bug
from local_cluster import MIB, LocalCluster
from nbd_client import connect_nbd, get_socket_path

OTHER_USER_ID = 54321
OTHER_GROUP_ID = 54321


def read_as_other_user(path: Path, group_id: int) -> bytes:
    return subprocess.run(
        ["/usr/bin/python3", "-m", "nbd", "-u", f"nbd+unix:///?socket={path.name}",
         "-c", "print(h.pread(4, 0).decode(), end='')"],
        cwd=path.parent, user=OTHER_USER_ID, group=group_id, extra_groups=[],
        capture_output=True, timeout=60, check=False).stdout


def is_vhost_user_served(path: Path, group_id: int) -> bool:
    """Sends VHOST_USER_GET_FEATURES as the other user."""
    script = (f"import socket, struct; s = socket.socket(socket.AF_UNIX); s.connect({path.name!r});"
              "s.send(struct.pack('<III', 1, 1, 0)); assert s.recv(20)")
    return subprocess.run(
        ["/usr/bin/python3", "-c", script], cwd=path.parent, user=OTHER_USER_ID, group=group_id,
        extra_groups=[], capture_output=True, timeout=60, check=False).returncode == 0


@pytest.fixture
def socket_path(cluster: LocalCluster) -> Path:
    """The NBD socket of a volume that begins with "data", on a host with a socket_group."""
    if os.geteuid() != 0:
        pytest.skip("changing the user needs root")
    cluster.kill_nodes(["host0"])
    config = cluster.directory / "host0/node.toml"
    config.write_text(config.read_text().replace(
        'socket_directory = "nbd"',
        f'socket_directory = "s"\nsocket_group = "{grp.getgrgid(os.getgid()).gr_name}"'))
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    volume = cluster.create_volume(MIB).attach()
    with connect_nbd(volume.nbd_uri) as guest:
        guest.pwrite(b"data", 0)
    return Path(get_socket_path(volume.nbd_uri))


def test_second_user_cannot_read_a_volume_that_another_has_open(socket_path: Path) -> None:
    group_id = socket_path.stat().st_gid
    vhost_user_path = next(socket_path.parent.glob("*.vhu"))
    assert read_as_other_user(socket_path, OTHER_GROUP_ID) == b""
    with connect_nbd(f"nbd+unix:///?socket={socket_path}"):
        assert read_as_other_user(socket_path, group_id) == b""
        assert not is_vhost_user_served(vhost_user_path, group_id)
    with socket.socket(socket.AF_UNIX) as frontend:
        frontend.connect(str(vhost_user_path))
        frontend.send(struct.pack("<III", 1, 1, 0))
        assert frontend.recv(20)
        assert read_as_other_user(socket_path, group_id) == b""
    assert is_vhost_user_served(vhost_user_path, group_id)

    # The user who has it open may connect again, and so may root.
    with subprocess.Popen(
        ["/usr/bin/python3", "-m", "nbd", "-u", f"nbd+unix:///?socket={socket_path.name}",
         "-c", "print(flush=True); input()"],
        cwd=socket_path.parent, user=OTHER_USER_ID, group=group_id, extra_groups=[],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
    ) as holder:
        assert holder.stdout is not None and holder.stdout.readline() == b"\n"
        with connect_nbd(f"nbd+unix:///?socket={socket_path}") as guest:
            assert guest.pread(4, 0) == b"data"
            assert read_as_other_user(socket_path, group_id) == b"data"
        holder.communicate(b"\n", timeout=60)


def test_second_user_cannot_read_a_volume_that_nobody_has_open(socket_path: Path) -> None:
    contents = read_as_other_user(socket_path, socket_path.stat().st_gid)
    with expect_known_bug("socket_group opens every unused volume"):
        assert contents == b""
