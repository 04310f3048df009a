"""A file of another format version is refused with both versions in the message, and is kept."""

import hashlib
import os
import signal
from pathlib import Path

from local_cluster import KIB, MIB, LocalCluster, wait_until
from nbd_client import verify_bytes, write_bytes

SHARD_OFFSET = 64 * KIB
FRAME_HEADER_BYTES = 48


def compute_crc32c(data: bytes) -> bytes:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")


def set_frame_version(page: bytearray, version: int) -> None:
    page[8] = version
    body_bytes = int.from_bytes(page[12:16], "little")
    page[:4] = compute_crc32c(page[4:FRAME_HEADER_BYTES + body_bytes])


def set_superblock_version(page: bytearray, version: int) -> None:
    page[12] = version
    page[8:12] = compute_crc32c(page[12:])


def set_metadata_file_version(page: bytearray, version: int) -> None:
    page[4] = version


SET_VERSION = {
    "label": (0, set_frame_version),
    "log": (SHARD_OFFSET, set_frame_version),
    "drive": (SHARD_OFFSET, set_superblock_version),
    "metadata_file": (0, set_metadata_file_version),
}


def write_version(path: Path, format_name: str, version: int) -> None:
    offset, set_version = SET_VERSION[format_name]
    with path.open("r+b", buffering=0) as file:
        page = bytearray(os.pread(file.fileno(), 4 * KIB, offset))
        set_version(page, version)
        os.pwrite(file.fileno(), page, offset)
        os.fsync(file.fileno())


def compute_digest(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def test_other_versions_are_refused_and_kept(
    unstarted_cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-size", "64MiB", "--host-shards", 1, "--storage-shards", 1)
    data = os.urandom(MIB)
    volume = cluster.create_volume(len(data)).attach()
    write_bytes(volume.nbd_uri, data)
    volume.destage()

    def find_file(name: str, pattern: str) -> Path:
        return next(Path(cluster.get_nodes()[name]["data_directory"]).glob(pattern))

    def stop_node(name: str) -> None:
        cluster.signal_nodes([name], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()[name] is None, f"{name} exits")

    for name, pattern, format_name in [
        ("host0", "*.device", "label"),
        ("host0", "*.device", "log"),
        ("storage1", "*.device", "drive"),
        ("storage1", "*.journal", "metadata_file"),
    ]:
        wait_until(lambda: find_file(name, pattern).stat().st_size, f"{name} has written {pattern}")
        stop_node(name)
        path = find_file(name, pattern)
        unsupported_version = {"label": 4, "log": 3}.get(format_name, 2)
        write_version(path, format_name, unsupported_version)
        digest = compute_digest(path)
        if format_name == "log":
            # The host serves its volumes from other hosts' devices.
            cluster.start_node(name)
            verify_bytes(volume.nbd_uri, data)
            write_bytes(volume.nbd_uri, data)
            wait_until(
                lambda: "version=3 is not supported, expected 1" in cluster.run("status").stdout,
                "status names both versions",
            )
            stop_node(name)
        else:
            error = cluster.run(
                "cluster", "start", cluster.directory, name, expected_exit_code=1
            ).stderr
            assert f"version={unsupported_version}" in error and "expected 1" in error, format_name
        assert compute_digest(path) == digest, format_name
        write_version(path, format_name, {"label": 3, "log": 2}.get(format_name, 1))
        cluster.start_node(name)
        cluster.wait_until_healthy()

    backup_path = scratch_directory / "cluster.backup"
    cluster.run("metadata", "backup", backup_path)
    write_version(backup_path, "metadata_file", 2)
    error = cluster.run("metadata", "restore", backup_path, expected_exit_code=1).stderr
    assert "version=2, expected 1" in error
    verify_bytes(volume.nbd_uri, data)
