"""Creates a volume's first file system, so that a failure at any point can be repeated."""

import errno
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import nbd
from grpc import StatusCode

from twinblk.client import ApiError
from twinblk.csi.mounts import read_device_size, run_program

BLKID_NOTHING_FOUND = 2
BLOCK_BYTES = 4096
COPY_BYTES = 1 << 20
QUERY_BYTES = 1 << 30
# The first block during a format. Writes of one block are atomic, so the file system appears whole.
FORMAT_MARKER = b"twinblk-csi has not finished formatting this volume\n".ljust(BLOCK_BYTES, b"\0")


def has_written_blocks(nbd_uri: str) -> bool:
    extents: list[int] = []  # Pairs of a length and flags.
    handle = nbd.NBD()
    try:
        handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.connect_uri(nbd_uri)
        offset, size_bytes = 0, handle.get_size()
        while offset < size_bytes:
            extents.clear()
            handle.block_status(min(QUERY_BYTES, size_bytes - offset), offset,
                                lambda _context, _offset, entries, _error: extents.extend(entries))
            if not all(flags & nbd.STATE_ZERO for flags in extents[1::2]):
                return True
            offset += sum(extents[::2])
    except nbd.Error as error:
        raise ApiError(StatusCode.UNAVAILABLE,
                       f"cannot determine whether the volume has data: {error}") from error
    return False


def iterate_data(image: IO[bytes]) -> Iterator[tuple[int, bytes]]:
    """Yields the offsets and contents of the image's nonzero parts after its first block."""
    offset = BLOCK_BYTES
    while True:
        try:
            offset = os.lseek(image.fileno(), offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        end_offset = min(offset + COPY_BYTES, os.lseek(image.fileno(), offset, os.SEEK_HOLE))
        data = os.pread(image.fileno(), end_offset - offset, offset)
        if data.count(0) != len(data):
            yield offset, data
        offset += len(data)


def write_first_block(file: IO[bytes], data: bytes) -> None:
    """It is durable after all earlier writes, and before any later one."""
    file.flush()
    os.fsync(file.fileno())
    os.pwrite(file.fileno(), data, 0)
    os.fsync(file.fileno())


def format_device(device: Path, file_system_type: str) -> None:
    """The device must hold only zeroes, or the remains of an earlier call."""
    # mkfs orders its writes differently for each file system, so it formats a sparse file.
    with tempfile.TemporaryFile(dir="/var/tmp") as image, device.open("r+b") as file:
        image.truncate(read_device_size(device))
        options = ["-s", "size=512"] if file_system_type == "xfs" else []
        run_program(f"mkfs.{file_system_type}", "-q", *options,
                    f"/proc/{os.getpid()}/fd/{image.fileno()}")
        write_first_block(file, FORMAT_MARKER)
        # A discarded range reads as zeroes.
        run_program("blkdiscard", "--force", "--offset", BLOCK_BYTES, device)
        for offset, data in iterate_data(image):
            file.seek(offset)
            file.write(data)
        write_first_block(file, os.pread(image.fileno(), BLOCK_BYTES, 0))


def ensure_file_system(device: Path, nbd_uri: str, file_system_type: str, may_format: bool) -> None:
    """Formats only a volume that has never been written, except by an interrupted format."""
    with device.open("rb") as file:
        os.fsync(file.fileno())  # The export must know the writes of a block publication.
        is_interrupted = file.read(BLOCK_BYTES) == FORMAT_MARKER
    output = "" if is_interrupted else run_program(
        "blkid", "--probe", "--output", "export", device, accepted_exit_code=BLKID_NOTHING_FOUND)
    if f"TYPE={file_system_type}" in output.splitlines():
        return
    # blkid also finds nothing after a read error, or in a damaged superblock.
    if not may_format or (not is_interrupted and has_written_blocks(nbd_uri)):
        raise ApiError(StatusCode.FAILED_PRECONDITION,
                       f"the volume has no {file_system_type} file system, and is not formatted "
                       f"because it has other data or is read-only; blkid found {output.split()}")
    format_device(device, file_system_type)
