"""Snapshots, as an operator and real NBD clients use them."""

import errno
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from local_cluster import GIB, KIB, MIB, LocalCluster, Volume, run_program, wait_until
from nbd_client import connect_nbd, find_data_extents, verify_bytes, write_bytes

BLOCK_SIZE = 4 * KIB


def attach_snapshot(cluster: LocalCluster, name: str, host: str, *options: str) -> str:
    uri: str = cluster.run_json("snapshot", "attach", name, "--host", host, *options)["nbd_uri"]
    return uri


def read_diff(cluster: LocalCluster, *arguments: str) -> list[tuple[int, int, bool]]:
    extents = cluster.run_json("snapshot", "diff", *arguments)["extents"]
    return [(extent["offset_bytes"], extent["size_bytes"], extent["is_zero"]) for extent in extents]


def test_export_and_diff_give_an_incremental_backup(volume: Volume, tmp_path: Path) -> None:
    cluster = volume.cluster
    first, second = f"{volume.name}@first", f"{volume.name}@second"
    contents = random.randbytes(4 * MIB)
    write_bytes(volume.nbd_uri, contents)
    cluster.run("snapshot", "create", first)
    expected = bytearray(contents + bytes(124 * MIB))
    with connect_nbd(volume.nbd_uri) as handle:
        for offset in (BLOCK_SIZE + 100, 100 * MIB):
            expected[offset:offset + 7] = b"changed"
            handle.pwrite(b"changed", offset)
        expected[MIB:2 * MIB] = bytes(MIB)
        handle.trim(MIB, MIB)
    cluster.run("snapshot", "create", second)
    write_bytes(volume.nbd_uri, random.randbytes(4 * MIB))

    changes = [(BLOCK_SIZE, BLOCK_SIZE, False), (MIB, MIB, True), (100 * MIB, BLOCK_SIZE, False)]
    assert read_diff(cluster, second, "--since", "first") == changes
    assert read_diff(cluster, first) == [(0, 4 * MIB, False)]
    verify_bytes(attach_snapshot(cluster, first, "host0"), contents)
    uri = attach_snapshot(cluster, second, "host2", "--since", "first")
    assert attach_snapshot(cluster, second, "host2", "--since", first) == uri
    assert cluster.run_json("snapshot", "show", second)["attached_hosts"] == ["host2"]
    cluster.run("snapshot", "detach", first, "--host", "host0")
    # The export keeps both of its snapshots.
    for name in (first, second):
        cluster.run("snapshot", "delete", name)

    bitmap = "qemu:dirty-bitmap:first"
    export = json.loads(run_program("nbdinfo", "--json", uri).stdout)["exports"][0]
    assert (export["is_read_only"], sorted(export["contexts"])) == (
        True, ["base:allocation", bitmap])
    dirty_ranges = [change[:2] for change in changes]
    extents = json.loads(run_program("nbdinfo", "--json", f"--map={bitmap}", uri).stdout)
    assert [(item["offset"], item["length"]) for item in extents if item["type"]] == dirty_ranges
    run_program("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == expected

    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.add_meta_context(bitmap)
    handle.connect_uri(uri)
    replies: dict[str, list[int]] = {}
    handle.block_status(
        4 * MIB, 0, lambda context, _offset, reply, _error: replies.update({context: reply}),
        nbd.CMD_FLAG_REQ_ONE)
    assert replies == {"base:allocation": [MIB, 0], bitmap: [BLOCK_SIZE, 0]}

    with connect_nbd(uri) as handle:
        assert find_data_extents(handle, 0, 128 * MIB) == [
            (0, MIB), (2 * MIB, 4 * MIB), (100 * MIB, 100 * MIB + BLOCK_SIZE)]
        for modify, argument in ((handle.pwrite, b"x"), (handle.trim, MIB), (handle.zero, MIB)):
            with pytest.raises(nbd.Error) as failure:
                modify(argument, 0)
            assert failure.value.errnum == errno.EPERM
        assert handle.pread(100, 4150) == expected[4150:4250]
        assert cluster.run_json("snapshot", "detach", second, "--host", "host2")["was_present"]
        with pytest.raises(nbd.Error):
            handle.pread(BLOCK_SIZE, 0)


def test_diff_has_several_pages(shared_cluster: LocalCluster) -> None:
    extent_count = 66000
    volume = shared_cluster.create_volume(100 * GIB, paid_iops=20000).attach()
    shared_cluster.run("snapshot", "create", f"{volume.name}@empty")
    run_program("qemu-img", "bench", "-w", "-f", "raw", "--pattern", 1, "-c", extent_count,
                "-s", BLOCK_SIZE, "-S", 5 * BLOCK_SIZE, volume.nbd_uri)
    volume.detach()
    shared_cluster.run("snapshot", "create", f"{volume.name}@sparse")
    assert read_diff(shared_cluster, f"{volume.name}@sparse", "--since", "empty") == [
        (index * 5 * BLOCK_SIZE, BLOCK_SIZE, False) for index in range(extent_count)]
    volume.delete()


def test_commands_are_repeatable_and_name_their_errors(volume: Volume) -> None:
    cluster = volume.cluster
    name = f"{volume.name}@s"
    [created] = cluster.run_json("snapshot", "create", name)
    assert created.pop("was_present") is False
    assert cluster.run_json("snapshot", "create", name) == [created | {"was_present": True}]
    assert cluster.run_json("snapshot", "list", volume.name) == [created]
    assert name in cluster.run("snapshot", "list").stdout
    assert (created["name"], created["size_bytes"]) == (name, 128 * MIB)
    for arguments, exit_code, message in (
        (["create", volume.name], 2, "VOLUME@SNAPSHOT"),
        (["create", f"{volume.name}@a/b"], 2, "is invalid"),
        (["create", f"{volume.name}@a", f"{volume.name}@b"], 2, "twice"),
        (["create", "missing@s"], 1, "volume missing does not exist"),
        (["list", "missing"], 1, "volume missing does not exist"),
        (["diff", name, "--since", "missing"], 1, "@missing does not exist"),
        (["attach", name, "--host", "storage0"], 1, "no host is named storage0"),
    ):
        assert message in cluster.run("snapshot", *arguments, expected_exit_code=exit_code).stderr
    assert [cluster.run_json("snapshot", "delete", name)["was_present"] for _ in range(2)] == [
        True, False]
    assert cluster.run_json("snapshot", "list", volume.name) == []


class DependentWriter:
    """Writes each value to the first volume, and after its acknowledgement to the second."""

    def __init__(self, volumes: list[Volume]) -> None:
        self._volumes = volumes
        self.completed_value = 0
        self.should_stop = threading.Event()

    def write_until_stopped(self) -> None:
        while not self.should_stop.is_set():
            try:
                self._write_values()
            except nbd.Error:
                time.sleep(0.05)  # A host is restarting.

    def _write_values(self) -> None:
        with ExitStack() as stack:
            handles = [stack.enter_context(connect_nbd(item.nbd_uri)) for item in self._volumes]
            while not self.should_stop.is_set():
                for handle in handles:
                    handle.pwrite((self.completed_value + 1).to_bytes(BLOCK_SIZE, "little"), 0)
                self.completed_value += 1

    def wait_for_progress(self) -> None:
        value = self.completed_value
        wait_until(lambda: self.completed_value > value, "the writer makes progress")


def read_counter(cluster: LocalCluster, name: str) -> int:
    with connect_nbd(attach_snapshot(cluster, name, "host2")) as handle:
        return int.from_bytes(handle.pread(BLOCK_SIZE, 0), "little")


def test_groups_hold_pairs_that_existed_while_hosts_are_killed(cluster: LocalCluster) -> None:
    volumes = [cluster.create_volume(MIB, paid_iops=5000).attach(f"host{i}") for i in range(2)]
    writer = DependentWriter(volumes)
    groups: list[tuple[list[str], int, int]] = []

    def create_group() -> None:
        names = [f"{volume.name}@s{len(groups)}" for volume in volumes]
        min_value = writer.completed_value
        cluster.run("snapshot", "create", *names, "--timeout", "300s")
        groups.append((names, min_value, writer.completed_value + 1))

    with ThreadPoolExecutor() as executor:
        writing = executor.submit(writer.write_until_stopped)
        try:
            for host in ("host0", "host1"):
                for _ in range(4):
                    writer.wait_for_progress()
                    create_group()
                cluster.kill_nodes([host])
                creation = executor.submit(create_group)
                cluster.start_node(host)
                creation.result()
        finally:
            writer.should_stop.set()
        writing.result()

    for names, min_value, max_value in groups:
        first, second = (read_counter(cluster, name) for name in names)
        assert min_value <= second <= first <= min(second + 1, max_value), names
    for volume in volumes:
        assert cluster.run_json("volume", "check", volume.name)["is_consistent"]
