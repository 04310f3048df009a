"""Which local users can open a volume's socket."""

import grp
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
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


@contextmanager
def hold_connection(path: Path, user_id: int) -> Iterator[None]:
    """Keeps a connection of `user_id` open, to which the host has answered."""
    request = "s.send(struct.pack('<III', 1, 1, 0));" if path.suffix == ".vhu" else ""
    script = (f"import socket, struct; s = socket.socket(socket.AF_UNIX); s.connect({path.name!r});"
              f"{request} assert s.recv(20); print(flush=True); input()")
    with subprocess.Popen(
        ["/usr/bin/python3", "-c", script], cwd=path.parent, user=user_id,
        group=path.stat().st_gid, extra_groups=[], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
    ) as holder:
        assert holder.stdout is not None and holder.stdout.readline() == b"\n"
        yield
        holder.communicate(b"\n", timeout=60)


def test_second_user_cannot_read_a_volume_that_another_has_open(socket_path: Path) -> None:
    group_id = socket_path.stat().st_gid
    vhost_user_path = next(socket_path.parent.glob("*.vhu"))
    assert read_as_other_user(socket_path, OTHER_GROUP_ID) == b""
    for path in (socket_path, vhost_user_path):
        with hold_connection(path, OTHER_USER_ID + 1):
            assert read_as_other_user(socket_path, group_id) == b""
            assert not is_vhost_user_served(vhost_user_path, group_id)
            with connect_nbd(f"nbd+unix:///?socket={socket_path}") as root_guest:
                assert root_guest.pread(4, 0) == b"data"
        assert is_vhost_user_served(vhost_user_path, group_id)
        with hold_connection(path, OTHER_USER_ID):
            assert read_as_other_user(socket_path, group_id) == b"data"


def test_root_keeps_no_user_out(socket_path: Path) -> None:
    """As after a restart of the host, when a mapping reconnects before the VM."""
    with (connect_nbd(f"nbd+unix:///?socket={socket_path}"),
          hold_connection(socket_path, OTHER_USER_ID)):
        assert is_vhost_user_served(next(socket_path.parent.glob("*.vhu")),
                                    socket_path.stat().st_gid)


def test_second_user_cannot_read_a_volume_that_only_root_has_open(socket_path: Path) -> None:
    with connect_nbd(f"nbd+unix:///?socket={socket_path}"):
        contents = read_as_other_user(socket_path, socket_path.stat().st_gid)
        # The regression limit: only members of socket_group can do so.
        assert read_as_other_user(socket_path, OTHER_GROUP_ID) == b""
    with expect_known_bug("socket_group opens every volume without an unprivileged user"):
        assert contents == b""
