"""The recorder and the checker against NBD servers with known defects."""

import socketserver
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import MIB
from recorded_volume import Recorder, check_histories

SIZE_MIB = 64
DEFECT_WRITE_NUMBER = 500
# More than a recorder has in flight, so a write that this many follow was acknowledged.
SETTLING_WRITE_COUNT = 50
READ, WRITE, DISCONNECT = 0, 1, 2
# HAS_FLAGS, SEND_TRIM and SEND_WRITE_ZEROES.
EXPORT_FLAGS = 1 | 1 << 5 | 1 << 6


class DefectiveDisk:
    """Mishandles one write, and another only if the first is overwritten."""

    def __init__(self, defect: str) -> None:
        self.defect = defect
        self.data = bytearray(SIZE_MIB * MIB)
        self.write_count = 0
        self.damaged_range: tuple[int, int] | None = None
        self._damaged_write_number = 0
        self._written_blocks: set[int] = set()

    def has_acknowledged_damage(self) -> bool:
        later_write_count = self.write_count - self._damaged_write_number
        return self.damaged_range is not None and later_write_count >= SETTLING_WRITE_COUNT

    def write_bytes(self, offset: int, payload: bytes) -> None:
        end = offset + len(payload)
        self.write_count += 1
        if self.damaged_range and offset < self.damaged_range[1] and self.damaged_range[0] < end:
            self.damaged_range = None
        is_affected = (
            self.damaged_range is None and self.write_count >= DEFECT_WRITE_NUMBER
            and offset >= 2 * MIB and offset % 4096 == 0 and len(payload) == 4096 and any(payload)
            # An earlier write of the block may be concurrent, and so explain its old contents.
            and offset // 4096 not in self._written_blocks
        )
        self._written_blocks.update(range(offset // 4096, (end + 4095) // 4096))
        if is_affected:
            self._damaged_write_number = self.write_count
            self.damaged_range = (offset, end)
            old_data = bytes(self.data[offset:end])
            payload = {
                "drop": old_data,
                "tear": payload[:2048] + old_data[2048:],
                "corrupt": bytes([payload[0] ^ 1]) + payload[1:],
                "misplace": payload[2048:] + payload[:2048],
            }.get(self.defect, payload)
        self.data[offset:end] = payload

    def restart(self) -> None:
        if self.defect == "revert" and self.damaged_range:
            self.data[self.damaged_range[0]:self.damaged_range[1]] = bytes(4096)


@contextmanager
def serve_disk(disk: DefectiveDisk, socket_path: Path) -> Iterator[str]:
    """Speaks the oldstyle protocol, and drops the connection once, before a write's reply."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            self.wfile.write(
                struct.pack(">8sQQI124x", b"NBDMAGIC", 0x420281861253, len(disk.data), EXPORT_FLAGS)
            )
            while len(header := self.rfile.read(28)) == 28:
                command, cookie, offset, size = struct.unpack(">6xHQQI", header)
                if command == DISCONNECT:
                    return
                reply = struct.pack(">IIQ", 0x67446698, 0, cookie)
                if command == READ:
                    reply += disk.data[offset:offset + size]
                else:
                    payload = self.rfile.read(size) if command == WRITE else bytes(size)
                    if len(payload) < size:
                        return
                    disk.write_bytes(offset, payload)
                    if disk.write_count == DEFECT_WRITE_NUMBER // 2:
                        return
                self.wfile.write(reply)

    with socketserver.UnixStreamServer(str(socket_path), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"nbd+unix:///?socket={socket_path}"
        finally:
            server.shutdown()


def record_writes(directory: Path, uri: str) -> Recorder:
    recorder = Recorder(directory, "volume", "host", uri, "--size-mib", SIZE_MIB)
    try:
        recorder.wait_for_progress(2 * DEFECT_WRITE_NUMBER)
    finally:
        recorder.stop()
    return recorder


@pytest.mark.sanitize
@pytest.mark.parametrize(
    "defect, expected_message",
    [
        ("none", ""),
        ("drop", "not linearizable"),
        ("revert", "not linearizable"),
        ("tear", "not linearizable"),
        ("corrupt", "never written there"),
        ("misplace", "never written there"),
    ],
)
def test_one_mishandled_write_fails_the_check(
    tmp_path_factory: pytest.TempPathFactory, defect: str, expected_message: str
) -> None:
    directory = tmp_path_factory.mktemp("history")
    disk = DefectiveDisk(defect)
    with serve_disk(disk, directory / "socket") as uri:
        assert record_writes(directory, uri).get_progress()["connection_count"] == 2
        # One of the last writes may have replaced the damaged block.
        while not disk.has_acknowledged_damage():
            record_writes(directory, uri)
        disk.restart()
        Recorder(directory, "volume", "host", uri, "--size-mib", SIZE_MIB, "--scan").wait_for_exit()
    result = check_histories(directory, expected_exit_code=1 if expected_message else 0)
    assert expected_message in result.stderr
