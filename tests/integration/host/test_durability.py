"""Acknowledged writes survive restarts, and backpressure delays writes without dropping them."""

import hashlib
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from local_cluster import CACHE_SIZE_BYTES, KIB, MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes
from volume_state import wait_for_report

BLOCK_SIZE = 4 * KIB


class RecordingWriter:
    """Writes at depth 1 until the connection fails, and records what may be read afterward."""

    def __init__(self, volume: Volume, first_block: int, block_count: int) -> None:
        self.volume = volume
        self.write_count = 0
        self._blocks = range(first_block, first_block + block_count)
        self._generator = random.Random(f"{volume.name} {first_block}")
        self._allowed_digests = {
            block: {hashlib.md5(bytes(BLOCK_SIZE)).digest()} for block in self._blocks
        }

    def write_until_disconnected(self, is_stopped: threading.Event) -> None:
        with connect_nbd(self.volume.nbd_uri) as handle:
            while not is_stopped.is_set():
                count = self._generator.choice([1, 1, 1, 4, 64])
                first_block = self._generator.choice(self._blocks[:-count])
                blocks = [os.urandom(BLOCK_SIZE) for _ in range(count)]
                digests = dict(enumerate((hashlib.md5(b).digest() for b in blocks), first_block))
                for block, digest in digests.items():
                    self._allowed_digests[block].add(digest)
                try:
                    handle.pwrite(b"".join(blocks), first_block * BLOCK_SIZE)
                except nbd.Error:
                    assert not handle.aio_is_ready(), "a write failed on a live connection"
                    return
                self._allowed_digests |= {block: {digest} for block, digest in digests.items()}
                self.write_count += 1

    def verify_blocks(self) -> None:
        with connect_nbd(self.volume.nbd_uri) as handle:
            data = handle.pread(len(self._blocks) * BLOCK_SIZE, self._blocks[0] * BLOCK_SIZE)
        for index, block in enumerate(self._blocks):
            digest = hashlib.md5(data[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE]).digest()
            assert digest in self._allowed_digests[block], f"{self.volume.name}: block={block}"
            # A block that has been read must not revert.
            self._allowed_digests[block] = {digest}


@pytest.mark.parametrize(
    "options",
    [
        pytest.param([], id="default", marks=pytest.mark.sanitize),
        pytest.param(["--destage-delay", "1h"], id="late-destage"),
        pytest.param(
            ["--host-shards", 2, "--storage-shards", 2, "--storage-drives", 2,
             "--managers", 2, "--etcd-members", 3],
            id="sharded",
        ),
    ],
)
def test_sigkill_of_every_process_keeps_acknowledged_writes(
    unstarted_cluster: LocalCluster, options: list[object]
) -> None:
    cluster = unstarted_cluster
    cluster.start(*options)
    volumes = [cluster.create_volume(32 * MIB).attach(host) for host in ("host0", "host0", "host1")]
    writers = [RecordingWriter(volume, first, 4096) for volume in volumes for first in (0, 4096)]
    for _ in range(3):
        is_stopped = threading.Event()
        targets = [writer.write_count + 200 for writer in writers]
        with ThreadPoolExecutor(len(writers)) as executor:
            futures = [executor.submit(w.write_until_disconnected, is_stopped) for w in writers]
            try:
                wait_until(
                    lambda: any(future.done() for future in futures)
                    or all(w.write_count >= target for w, target in zip(writers, targets)),
                    "every writer makes progress",
                )
                assert not any(future.done() and not future.result() for future in futures)
            finally:
                cluster.signal_nodes(cluster.get_nodes(), signal.SIGKILL)
                is_stopped.set()
            for future in futures:
                future.result()
        cluster.start()
        for writer in writers:
            writer.verify_blocks()
    cluster.wait_until_healthy()


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_writes_wait_while_the_log_is_full_and_then_resume(
    cluster: LocalCluster, stop_signal: int
) -> None:
    data = os.urandom(3 * CACHE_SIZE_BYTES)
    volume = cluster.create_volume(len(data)).attach()
    storage_nodes = list(cluster.get_nodes("storage"))
    cluster.signal_nodes(storage_nodes, stop_signal)
    with connect_nbd(volume.nbd_uri) as handle:
        pending_cookie = None
        for offset in range(0, len(data), MIB):
            buffer = nbd.Buffer.from_bytearray(bytearray(data[offset:offset + MIB]))
            pending_cookie = handle.aio_pwrite(buffer, offset)
            # poll() returns 0 once the connection has been silent for the timeout.
            while not (is_completed := handle.aio_command_completed(pending_cookie)):
                if handle.poll(5000) == 0:
                    break
            if not is_completed:
                break
        assert 0 < offset < CACHE_SIZE_BYTES, "writes must stall before they exceed the cache"
        assert wait_for_report(volume)["dirty_bytes"] >= offset
        assert cluster.run_json("status")["health"] == "critical"
        verify_bytes(volume.nbd_uri, data[:offset])

        if stop_signal == signal.SIGSTOP:
            cluster.signal_nodes(storage_nodes, signal.SIGCONT)
        cluster.start()
        while not handle.aio_command_completed(pending_cookie):
            assert handle.poll(120_000) != 0, "the stalled write did not resume"
    write_bytes(volume.nbd_uri, data[offset + MIB:], offset + MIB)
    volume.destage()
    assert wait_for_report(volume)["dirty_bytes"] == 0
    verify_bytes(volume.nbd_uri, data)


@pytest.mark.sanitize
def test_down_and_up_keep_data_and_uri(cluster: LocalCluster) -> None:
    data = os.urandom(8 * MIB)
    volume = cluster.create_volume(len(data)).attach()
    write_bytes(volume.nbd_uri, data)
    cluster.stop()
    assert not any(cluster.get_pids().values())
    cluster.start()
    verify_bytes(volume.nbd_uri, data)
    assert wait_for_report(volume)["nbd_uri"] == volume.nbd_uri


@pytest.mark.parametrize("node_name", ["host0", "storage1", "etcd1"])
def test_up_restores_a_node_with_an_empty_data_directory(
    unstarted_cluster: LocalCluster, node_name: str
) -> None:
    cluster = unstarted_cluster
    cluster.start("--etcd-members", 3, "--destage-delay", "1h")
    data = os.urandom(32 * MIB)
    volume = cluster.create_volume(len(data)).attach()
    write_bytes(volume.nbd_uri, data)
    cluster.kill_nodes([node_name])
    cluster.erase_data_directory(node_name)
    cluster.start()
    cluster.wait_until_healthy()
    verify_bytes(volume.nbd_uri, data)
