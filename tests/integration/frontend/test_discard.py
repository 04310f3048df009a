"""Discarding large empty volumes, as mkfs does, leaves the backend usable."""

import os

from local_cluster import KIB, MIB, LocalCluster
from nbd_client import connect_nbd, verify_bytes, write_bytes

GIB = 1024 * MIB
VOLUME_BYTES = 16 * GIB


def discard_volume(uri: str, first_offset: int) -> None:
    with connect_nbd(uri) as handle:
        for offset in range(first_offset, VOLUME_BYTES, GIB):
            handle.trim(min(GIB, VOLUME_BYTES - offset), offset)


def test_discards_far_beyond_the_capacity_stop_no_write(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start(
        "--storage-nodes", 3, "--storage-size", "64MiB",
        "--host-shards", 1, "--storage-shards", 1,
    )
    data = os.urandom(MIB)
    source = cluster.create_volume(VOLUME_BYTES).attach()
    write_bytes(source.nbd_uri, data)
    cluster.run("image", "create", "base", "--from-volume", source.name)
    clone = cluster.create_clone("base").attach()

    for volume in (source, clone):
        discard_volume(volume.nbd_uri, 4 * KIB)
        cluster.run("volume", "destage", volume.name, "--timeout", 60)

    other = cluster.create_volume(len(data)).attach("host1")
    write_bytes(other.nbd_uri, data)
    cluster.run("volume", "destage", other.name, "--timeout", 60)
    for volume in (source, clone):
        volume.detach()
        verify_bytes(volume.attach("host1").nbd_uri, data[:4 * KIB] + bytes(len(data)))
    assert not [text for text in cluster.run_json("status")["warnings"] if "% full" in text]
