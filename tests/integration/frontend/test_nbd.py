"""Every NBD feature, through libnbd."""

import errno
import os
import random
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from local_cluster import GIB, KIB, MIB, LocalCluster, Volume
from nbd_client import connect_nbd, find_data_extents, get_socket_path, verify_bytes, write_bytes

pytestmark = pytest.mark.sanitize


def test_export_advertises_features_on_a_private_socket(volume: Volume) -> None:
    assert volume.nbd_uri.startswith(f"nbd+unix:///{volume.name}?socket=/")
    assert stat.S_IMODE(os.stat(get_socket_path(volume.nbd_uri)).st_mode) == 0o600
    with connect_nbd(volume.nbd_uri) as handle:
        assert handle.get_size() == 128 * MIB
        assert handle.can_flush() and handle.can_fua() and handle.can_trim() and handle.can_zero()
        assert handle.can_multi_conn() and not handle.is_read_only()
        assert handle.can_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        assert handle.get_block_size(nbd.SIZE_MAXIMUM) == 32 * MIB


def test_client_without_structured_replies_reads_its_write(volume: Volume) -> None:
    handle = nbd.NBD()
    handle.set_request_structured_replies(False)
    handle.connect_uri(volume.nbd_uri)
    handle.pwrite(b"simple", 4093)
    assert handle.pread(8, 4092) == b"\0simple\0"
    handle.shutdown()


@pytest.mark.parametrize("offset", [0, 512, 4097])
def test_largest_request_exceeding_the_log_is_stored(volume: Volume, offset: int) -> None:
    data = os.urandom(32 * MIB)
    with connect_nbd(volume.nbd_uri) as handle:
        handle.pwrite(data, offset)
        is_equal = handle.pread(len(data), offset) == data
    assert is_equal


def test_random_operations_match_a_model(volume: Volume) -> None:
    generator = random.Random(7)
    model = bytearray(12 * MIB)
    with connect_nbd(volume.nbd_uri) as handle:
        for index in range(1500):
            unit = generator.choice([1, 512, 4 * KIB])
            size_bytes = unit * generator.randint(1, generator.choice([1, 16, 200]))
            offset = generator.randrange(0, len(model) - size_bytes, unit)
            operation = generator.choice(["write", "write", "read", "read", "zero", "trim"])
            flags = generator.choice([0, nbd.CMD_FLAG_FUA])
            if operation == "write":
                model[offset:offset + size_bytes] = data = generator.randbytes(size_bytes)
                handle.pwrite(data, offset, flags)
            elif operation == "read":
                is_equal = handle.pread(size_bytes, offset) == model[offset:offset + size_bytes]
                assert is_equal, f"index={index} offset={offset} size_bytes={size_bytes}"
            else:
                model[offset:offset + size_bytes] = bytes(size_bytes)
                getattr(handle, operation)(size_bytes, offset, flags)
            if index % 500 == 250:
                handle.flush()
                volume.destage()
    volume.detach()
    verify_bytes(volume.attach("host1").nbd_uri, model)


@pytest.mark.parametrize("should_destage", [False, True])
def test_block_status_follows_writes_and_trims(volume: Volume, should_destage: bool) -> None:
    with connect_nbd(volume.nbd_uri) as handle:
        assert find_data_extents(handle, 0, 128 * MIB) == []
        handle.pwrite(os.urandom(2 * MIB), 3 * MIB)
        handle.pwrite(os.urandom(4 * KIB), 100 * MIB)
        handle.trim(MIB // 2, 4 * MIB)
        if should_destage:
            volume.destage()
        assert find_data_extents(handle, 0, 128 * MIB) == [
            (3 * MIB, 4 * MIB), (4 * MIB + MIB // 2, 5 * MIB), (100 * MIB, 100 * MIB + 4 * KIB)
        ]


def test_concurrent_connections_write_different_sectors_of_the_same_blocks(volume: Volume) -> None:
    expected = os.urandom(MIB)

    def write_sectors(connection_index: int) -> None:
        with connect_nbd(volume.nbd_uri) as handle:
            for offset in range(connection_index * 512, len(expected), 4 * KIB):
                handle.pwrite(expected[offset:offset + 512], offset)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_sectors, range(8)))
    verify_bytes(volume.nbd_uri, expected)


def test_request_past_the_end_fails_and_the_connection_survives(volume: Volume) -> None:
    with connect_nbd(volume.nbd_uri) as handle:
        offset = handle.get_size() - 512
        for operation, argument, expected_errno in [
            (handle.pread, 1024, errno.EINVAL),
            (handle.pwrite, b"x" * 1024, errno.ENOSPC),
            (handle.zero, 1024, errno.ENOSPC),
            (handle.trim, 1024, errno.EINVAL),
        ]:
            with pytest.raises(nbd.Error) as error:
                operation(argument, offset)
            assert error.value.errnum == expected_errno
        assert handle.pread(512, offset) == bytes(512)


def test_last_sector_of_a_partial_block_is_stored(shared_cluster: LocalCluster) -> None:
    volume = shared_cluster.create_volume(MIB + 512).attach("host1")
    data = os.urandom(1024)
    write_bytes(volume.nbd_uri, data, MIB - 512)
    volume.destage()
    volume.detach()
    verify_bytes(volume.attach("host2").nbd_uri, data, MIB - 512)


def test_500_gb_volume_is_thin(cluster: LocalCluster) -> None:
    def count_allocated_bytes() -> int:
        directories = [node["data_directory"] for node in cluster.get_nodes("storage").values()]
        return sum(512 * Path(d, "storage.device").stat().st_blocks for d in directories)

    initial_bytes = count_allocated_bytes()
    size_bytes = 500 * 10**9
    volume = cluster.create_volume("500 GB").attach()
    extents = [(offset, offset + MIB) for offset in (0, 4 * GIB - MIB // 2, 465 * GIB)]
    data = os.urandom(MIB)
    for start, _ in extents:
        write_bytes(volume.nbd_uri, data, start)
    volume.destage()
    assert count_allocated_bytes() - initial_bytes < 64 * MIB
    with connect_nbd(volume.nbd_uri) as handle:
        assert handle.get_size() == size_bytes
        assert handle.pread(MIB, size_bytes - MIB) == bytes(MIB)
        assert find_data_extents(handle, 0, size_bytes) == extents
        verify_bytes(volume.nbd_uri, data, 465 * GIB)
        handle.trim(2 * GIB, 463 * GIB + MIB)
        verify_bytes(volume.nbd_uri, bytes(MIB), 465 * GIB)
