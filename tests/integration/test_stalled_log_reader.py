"""A daemon does not depend on the reader of its standard error."""

import fcntl
import os
import subprocess

from local_cluster import BINARY, MIB, LocalCluster
from nbd_client import verify_bytes, write_bytes


def test_host_serves_and_stops_while_its_log_pipe_is_full(cluster: LocalCluster) -> None:
    config_path = cluster.get_nodes()["host0"]["config_file"]
    cluster.kill_nodes(["host0"])
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    host = subprocess.Popen([BINARY, "host", "--config", config_path], stderr=write_end)
    try:
        cluster.wait_until_healthy()
        volume = cluster.create_volume(MIB).attach()
        write_bytes(volume.nbd_uri, b"data")
        verify_bytes(volume.nbd_uri, b"data")
        host.terminate()
        assert host.wait(timeout=120) == 0
    finally:
        host.kill()
        host.wait()
        os.close(read_end)
        os.close(write_end)
