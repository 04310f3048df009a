"""Which local users can open a volume's socket."""

import grp
import os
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


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_second_user_cannot_read_a_volume_that_another_has_open(cluster: LocalCluster) -> None:
    cluster.kill_nodes(["host0"])
    config = cluster.directory / "host0/node.toml"
    config.write_text(config.read_text().replace(
        'socket_directory = "nbd"',
        f'socket_directory = "s"\nsocket_group = "{grp.getgrgid(os.getgid()).gr_name}"'))
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    volume = cluster.create_volume(MIB).attach()
    path = Path(get_socket_path(volume.nbd_uri))
    with connect_nbd(volume.nbd_uri) as guest:
        guest.pwrite(b"data", 0)
        assert read_as_other_user(path, OTHER_GROUP_ID) == b""
        contents = read_as_other_user(path, path.stat().st_gid)
    with expect_known_bug("socket_group opens every volume"):
        assert contents == b""
