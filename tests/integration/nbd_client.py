"""Helpers on top of libnbd."""

import urllib.parse
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import nbd

from local_cluster import MIB

TRANSFER_BYTES = MIB


@contextmanager
def connect_nbd(uri: str) -> Iterator[Any]:
    """Yields a handle that sends invalid requests instead of rejecting them locally."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        try:
            handle.shutdown()
        except nbd.Error:
            pass  # The test has stopped the server.


def get_socket_path(uri: str) -> str:
    return urllib.parse.unquote(uri.split("?socket=")[1])


def write_bytes(uri: str, data: bytes, offset: int = 0) -> None:
    with connect_nbd(uri) as handle:
        for start in range(0, len(data), TRANSFER_BYTES):
            handle.pwrite(data[start:start + TRANSFER_BYTES], offset + start)


def verify_bytes(uri: str, expected: bytes | bytearray, offset: int = 0) -> None:
    with connect_nbd(uri) as handle:
        for start in range(0, len(expected), TRANSFER_BYTES):
            expected_part = expected[start:start + TRANSFER_BYTES]
            actual_part = handle.pread(len(expected_part), offset + start)
            if actual_part != expected_part:
                index = next(i for i, byte in enumerate(actual_part) if byte != expected_part[i])
                raise AssertionError(f"wrong data at offset={offset + start + index}")


def find_data_extents(handle: Any, offset: int, size_bytes: int) -> list[tuple[int, int]]:
    """Returns the (start, end) of each maximal range that block status does not report as zero."""
    extents: list[tuple[int, int]] = []
    end_offset = offset + size_bytes
    while offset < end_offset:
        entries: list[int] = []
        handle.block_status(
            min(end_offset - offset, 2048 * MIB), offset,
            lambda _context, _offset, reply, _error: entries.extend(reply),
        )
        for length, state in zip(entries[::2], entries[1::2]):
            if not state & nbd.STATE_ZERO:
                start = extents.pop()[0] if extents and extents[-1][1] == offset else offset
                extents.append((start, min(offset + length, end_offset)))
            offset += length
    return extents
