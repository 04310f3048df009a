"""Volumes whose backend work exceeds a host's back thread."""

import random
from pathlib import Path

from local_cluster import MIB, LocalCluster
from nbd_client import verify_bytes, write_bytes


def test_volumes_beyond_a_full_back_thread_keep_their_writes(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 3, "--host-back-threads", 1)
    volumes = [cluster.create_volume(16 * MIB, paid_iops=20000).attach() for _ in range(6)]
    log = Path(cluster.get_nodes()["host0"]["log_file"]).read_text()
    assert log.count("does its backend work on its shard") == 2
    contents = {volume: random.randbytes(8 * MIB) for volume in volumes}
    for volume in volumes:
        for data in (random.randbytes(8 * MIB), contents[volume]):
            write_bytes(volume.nbd_uri, data)
            volume.destage()
    cluster.kill_nodes(["host0"])
    cluster.start_node("host0")
    for volume in volumes:
        verify_bytes(volume.attach().nbd_uri, contents[volume])
    for volume in volumes:
        volume.detach()
        verify_bytes(volume.attach("host1").nbd_uri, contents[volume])
    cluster.wait_until_healthy()
