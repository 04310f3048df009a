"""The host keeps its exports' sockets reachable."""

import grp
import os
import shutil
import stat
from pathlib import Path

from local_cluster import MIB, LocalCluster, wait_until
from nbd_client import connect_nbd, get_socket_path, verify_bytes


def test_group_reaches_the_socket_also_after_its_directories_are_removed(
    cluster: LocalCluster
) -> None:
    cluster.kill_nodes(["host0"])
    config = cluster.directory / "host0/node.toml"
    config.write_text(config.read_text().replace(
        'socket_directory = "nbd"',
        f'socket_directory = "p/s"\nsocket_group = "{grp.getgrgid(os.getgid()).gr_name}"'))
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    volume = cluster.create_volume(MIB).attach()
    path = Path(get_socket_path(volume.nbd_uri))

    def can_group_connect() -> bool:
        return path.exists() and bool(path.stat().st_mode & stat.S_IWGRP) and all(
            directory.stat().st_mode & stat.S_IXGRP for directory in path.parents[:2])

    assert can_group_connect()
    with connect_nbd(volume.nbd_uri) as guest:
        shutil.rmtree(path.parents[1].rename(cluster.directory / "removed"))
        wait_until(can_group_connect, "the socket is created again")
        guest.pwrite(b"data", 0)
    verify_bytes(volume.nbd_uri, b"data")

    if os.geteuid() == 0:
        # As systemd does for a RuntimeDirectory when another role starts.
        for entry in (path.parent, path):
            os.chown(entry, -1, os.getgid() + 1)
        wait_until(lambda: path.parent.stat().st_gid == path.stat().st_gid == os.getgid(),
                   "the group is restored")
