"""Block status of ranges with more partly written chunks than one storage request resolves."""

import nbd

from local_cluster import GIB, KIB, MIB, LocalCluster


def test_discarded_blocks_of_many_chunks_are_holes(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3, "--storage-shards", 1, "--storage-size", 8 * GIB)
    size_bytes = 4 * GIB - 4 * MIB
    volume = cluster.create_volume(size_bytes, paid_iops=20_000).attach()
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(volume.nbd_uri)
    offsets = range(0, size_bytes, 4 * MIB)
    data = nbd.Buffer.from_bytearray(bytearray(b"x" * 8 * KIB))
    for offset in offsets:
        handle.aio_pwrite(data, offset)
        handle.aio_trim(4 * KIB, offset)
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    volume.destage()

    entries: list[int] = []
    handle.block_status(size_bytes, 0, lambda _context, _offset, part, _error: entries.extend(part))

    data_lengths = [length for length, flags in zip(entries[::2], entries[1::2]) if flags == 0]
    assert sum(data_lengths) == 4 * KIB * len(offsets)
