"""The archive of a released binary's cluster, and the model of its volumes.

generate_upgrade_fixture.py writes an archive, and test_upgrade.py opens it. The archives depend on
make_write_data and on the manifest's keys, so neither may change.
"""

from __future__ import annotations

import json
import random
import tarfile
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from local_cluster import MIB, run_program
from namespaces import create_adapter, enter_namespace
from nbd_client import connect_nbd, find_data_extents

RELEASES_DIRECTORY = Path(__file__).parent / "releases"
MANIFEST_NAME = "manifest.json"
BACKUP_NAME = "cluster.backup"
MASTER_KEY_NAME = "master.key"
REPOSITORY_NAME = "repository"
PASSWORD_NAME = "repository.password"
RELEASED_CONFIG_NAME = "released.toml"
SOCKET_DIRECTORY_PLACEHOLDER = "SOCKET_DIRECTORY"
# It has been down since the volume "refused" was refused, in the archives that have one.
REFUSED_VOLUME_HOST = "host3"
SECTOR_BYTES = 512
SEGMENT_BYTES = MIB
# In a larger volume, block status verifies the segments that the model has no data for.
MAX_FULLY_READ_BYTES = 64 * MIB

# [kind, offset, size_bytes, tag]. The kind is "write", "literal", "discard" or "zero". The tag of
# a literal is its data in hexadecimal.
Operation = list[Any]


def make_write_data(operation: Operation) -> bytes:
    """Each sector of a write repeats its tag and index, so it is unique but compresses well."""
    kind, offset, size_bytes, tag = operation
    if kind == "literal":
        return bytes.fromhex(tag)
    first_sector, skipped_bytes = divmod(offset, SECTOR_BYTES)
    sectors = range(first_sector, (offset + size_bytes) // SECTOR_BYTES + 1)
    data = b"".join((f"{tag}@{index};" * SECTOR_BYTES)[:SECTOR_BYTES].encode() for index in sectors)
    return data[skipped_bytes:skipped_bytes + size_bytes]


class VolumeModel:
    """The expected contents of a volume, and the operations that produced them."""

    def __init__(self, size_bytes: int, operations: Iterable[Operation] = ()) -> None:
        self.size_bytes = size_bytes
        self.operations: list[Operation] = []
        self._segments: dict[int, bytearray] = {}
        for operation in operations:
            self._apply_operation(operation)

    def _apply_operation(self, operation: Operation) -> None:
        self.operations.append(operation)
        kind, offset, size_bytes, _ = operation
        data = make_write_data(operation) if kind in ("write", "literal") else None
        for index in range(offset // SEGMENT_BYTES, (offset + size_bytes - 1) // SEGMENT_BYTES + 1):
            if data is None and index not in self._segments:
                continue
            base = index * SEGMENT_BYTES
            start, end = max(offset, base), min(offset + size_bytes, base + SEGMENT_BYTES)
            segment = self._segments.setdefault(index, bytearray(SEGMENT_BYTES))
            segment[start - base:end - base] = (
                bytes(end - start) if data is None else data[start - offset:end - offset])

    def execute_operations(self, uri: str, operations: Iterable[Operation]) -> None:
        """Applies the operations to the export at uri and to the model."""
        with connect_nbd(uri) as handle:
            for operation in operations:
                kind, offset, size_bytes, _ = operation
                if kind == "discard":
                    handle.trim(size_bytes, offset)
                elif kind == "zero":
                    handle.zero(size_bytes, offset)
                else:
                    handle.pwrite(make_write_data(operation), offset)
                self._apply_operation(operation)

    def make_random_operations(self, seed: str, operation_count: int) -> list[Operation]:
        """Returns unaligned writes, and zero requests, next to and over the existing data."""
        generator = random.Random(seed)
        operations = []
        for index in range(operation_count):
            segment_index = generator.choice([0, *sorted(self._segments)])
            offset = segment_index * SEGMENT_BYTES + generator.randrange(SEGMENT_BYTES)
            offset = min(offset, self.size_bytes - 1)
            size_bytes = min(generator.choice([100, 4096, 70_000]), self.size_bytes - offset)
            kind = "zero" if index % 4 == 3 else "write"
            operations.append([kind, offset, size_bytes, f"{seed}/{index}"])
        return operations

    def get_segment(self, index: int) -> bytes:
        segment = self._segments.get(index) or bytes(SEGMENT_BYTES)
        return bytes(segment[:self.size_bytes - index * SEGMENT_BYTES])

    def verify_contents(self, uri: str) -> None:
        with connect_nbd(uri) as handle:
            assert handle.get_size() == self.size_bytes, uri
            extents = [(0, self.size_bytes)]
            if self.size_bytes > MAX_FULLY_READ_BYTES:
                extents = find_data_extents(handle, 0, self.size_bytes)
            indexes = set(self._segments)
            for start, end in extents:
                indexes.update(range(start // SEGMENT_BYTES, (end - 1) // SEGMENT_BYTES + 1))
            for index in sorted(indexes):
                expected = self.get_segment(index)
                actual = handle.pread(len(expected), index * SEGMENT_BYTES)
                if actual != expected:
                    start = next(i for i, byte in enumerate(actual) if byte != expected[i])
                    raise AssertionError(
                        f"{uri}: offset={index * SEGMENT_BYTES + start} has "
                        f"{bytes(actual[start:start + 40])!r}, "
                        f"expected {expected[start:start + 40]!r}")


@contextmanager
def use_archived_machine(directory: Path) -> Iterator[None]:
    """Gives the hosts of the cluster in `directory` the machine identity that archives record.

    That is an empty /etc/machine-id, and socket directories that resolve to /mnt/HOST. The
    machine has rebooted, and has a network adapter, without which that would change the paths.
    """
    with enter_namespace("mnt"):
        run_program("mount", "--types", "tmpfs", "sockets", "/mnt")
        run_program("mount", "--types", "tmpfs", "none", "/sys/class/net")
        create_adapter(Path("/sys/class/net/eth0"), "00:00:5e:00:53:01")
        Path("/mnt/boot_id").write_text(str(uuid.uuid4()))
        run_program("mount", "--bind", "/mnt/boot_id", "/proc/sys/kernel/random/boot_id")
        if Path("/etc/machine-id").exists():
            run_program("mount", "--bind", "/dev/null", "/etc/machine-id")
        link_socket_directories(directory)
        yield


def link_socket_directories(directory: Path) -> None:
    """`cluster down` removes the links."""
    for host in ("host0", "host1", "host2", REFUSED_VOLUME_HOST):
        Path("/mnt", host).mkdir(exist_ok=True)
        (directory / host).mkdir(exist_ok=True)
        (directory / host / "nbd").symlink_to(Path("/mnt", host))


def extract_fixture(archive_path: Path, directory: Path) -> dict[str, Any]:
    """Makes directory a stopped cluster, and returns the manifest.

    cluster.json then lists no node, so `cluster up` allocates ports and writes certificates and
    configuration files, next to the data directories of the archive.
    """
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    state_path = directory / "cluster.json"
    state = json.loads(state_path.read_text()) | {"id": uuid.uuid4().hex[:8], "nodes": []}
    state_path.write_text(json.dumps(state))
    manifest: dict[str, Any] = json.loads((directory / MANIFEST_NAME).read_text())
    return manifest


def make_repository_options(directory: Path) -> list[object]:
    return ["--repository", f"file://{directory / REPOSITORY_NAME}",
            "--password-file", directory / PASSWORD_NAME]
