"""A local cluster under recorded load, and the faults that one machine can inject."""

from __future__ import annotations

import mmap
import os
import random
import shutil
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

from isolated_cluster import IsolatedCluster
from local_cluster import KIB, MIB, LocalCluster, run_program
from recorded_volume import RecordedVolume, check_histories
from volume_state import pause_and_wait

BLOCK_SIZE = 4 * KIB
# A volume exceeds the read cache, so its reads reach the storage nodes.
CACHE_SIZE_MIB = 48
VOLUME_SIZE_MIB = 48


def list_allocated_blocks(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yields the offset and contents of each block outside the holes of a sparse file."""
    with path.open("rb", buffering=0) as file:
        offset = 0
        while True:
            try:
                offset = os.lseek(file.fileno(), offset, os.SEEK_DATA)
            except OSError:
                return
            data = os.pread(file.fileno(), MIB, offset)
            for start in range(0, len(data), BLOCK_SIZE):
                yield offset + start, data[start:start + BLOCK_SIZE]
            offset += MIB


def corrupt_blocks(path: Path, offsets: Iterable[int], generator: random.Random) -> None:
    """Overwrites 16 bytes in each block. O_DIRECT keeps stale pages from being written back."""
    descriptor = os.open(path, os.O_RDWR | os.O_DIRECT)
    with mmap.mmap(-1, BLOCK_SIZE) as block, open(descriptor, "rb"):
        for offset in offsets:
            os.preadv(descriptor, [block], offset)
            start = generator.randrange(BLOCK_SIZE - 16)
            block[start:start + 16] = generator.randbytes(16)
            os.pwrite(descriptor, block, offset)


class FaultScenario:
    def __init__(self, cluster: LocalCluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.volumes: list[RecordedVolume] = []
        self.paused_nodes: set[str] = set()
        self.removed_nodes: set[str] = set()
        self.failed_nodes: set[str] = set()  # Those that were ever paused or killed.

    def start(
        self, *options: object, volume_hosts: Iterable[str] = ("host0",),
        volume_size_mib: int = VOLUME_SIZE_MIB, is_encrypted: bool = True,
    ) -> RecordedVolume:
        """Starts a cluster and the load, and returns the first volume."""
        if "--cache-size" not in options:
            options += ("--cache-size", f"{CACHE_SIZE_MIB}MiB")
        self.cluster.start("--storage-size", "8GiB", *options)
        for host in volume_hosts:
            volume = RecordedVolume(
                self.cluster, self.directory, volume_size_mib, is_encrypted=is_encrypted)
            self.volumes.append(volume)
            volume.attach(host).start_load()
        self.wait_for_progress()
        return self.volumes[0]

    def wait_for_progress(self) -> None:
        for volume in self.volumes:
            volume.wait_for_progress()

    def stop_load(self) -> None:
        for volume in self.volumes:
            volume.stop_load()

    def pause_nodes(self, names: Iterable[str]) -> None:
        paused_names = list(names)
        self.paused_nodes.update(paused_names)
        self.failed_nodes.update(paused_names)
        pause_and_wait(self.cluster, paused_names)

    def resume_nodes(self, names: Iterable[str]) -> None:
        resumed_names = self.paused_nodes & set(names)
        self.cluster.signal_nodes(resumed_names, signal.SIGCONT)
        self.paused_nodes -= resumed_names

    def kill_nodes(self, names: Iterable[str]) -> None:
        killed_names = set(names)
        self.cluster.kill_nodes(killed_names)
        self.paused_nodes -= killed_names
        self.failed_nodes |= killed_names

    def fail_nodes(self, names: Iterable[str], fault: str) -> None:
        {"killed": self.kill_nodes, "paused": self.pause_nodes}[fault](names)

    def restore_nodes(self) -> None:
        """Resumes or starts every node."""
        self.resume_nodes(self.paused_nodes)
        self.cluster.start()

    def configure_node(self, name: str, line: str) -> None:
        """Adds a top-level key, and restarts the node."""
        path = Path(self.cluster.get_nodes()[name]["config_file"])
        path.write_text(f"{line}\n{path.read_text()}")
        self.kill_nodes([name])
        self.cluster.start_node(name)

    def get_data_directory(self, name: str) -> Path:
        return Path(self.cluster.get_nodes()[name]["data_directory"])

    def get_device_path(self, name: str) -> Path:
        (path,) = self.get_data_directory(name).glob("*.device")
        return path

    def save_disk(self, name: str) -> None:
        """Takes a snapshot of a running node's disk."""
        snapshot = self.directory / f"{name}.snapshot"
        shutil.rmtree(snapshot, ignore_errors=True)
        data_directory = self.get_data_directory(name)
        self.pause_nodes([name])
        run_program("cp", "-a", "--sparse=auto", data_directory, snapshot)
        self.resume_nodes([name])

    def replace_disk(self, name: str, disk: str) -> None:
        """Kills a node and gives it an "empty" disk, or the "old" one from save_disk()."""
        self.kill_nodes([name])
        self.cluster.erase_data_directory(name)
        if disk == "old":
            (self.directory / f"{name}.snapshot").replace(self.get_data_directory(name))

    def assert_status_names(self, name: str) -> None:
        status = self.cluster.run_json("status")
        assert status["health"] != "ok", status
        assert any(name in problem for problem in status["problems"]), status

    def select_other_host(self, *excluded_hosts: str) -> str:
        unusable_hosts = {*excluded_hosts, *self.paused_nodes, *self.removed_nodes}
        return next(
            name for name, node in self.cluster.get_nodes("host").items()
            if node["pid"] and name not in unusable_hosts
        )

    def destage_to_cold_hosts(self) -> None:
        """Stops the load and moves each volume, so that its next reads come from the backend."""
        for volume in self.volumes:
            volume.stop_load()
            volume.destage()
            other_host = self.select_other_host(volume.host)
            volume.detach()
            volume.attach(other_host)

    def scan_only_replica(self, name: str) -> None:
        """Reads everything while `name` is the only storage node that runs."""
        self.destage_to_cold_hosts()
        # A stall during the destage may have evicted this node.
        self.cluster.wait_until_healthy()
        storage_nodes = self.cluster.get_nodes("storage")
        self.kill_nodes(other for other, node in storage_nodes.items()
                        if other != name and node["pid"])
        for volume in self.volumes:
            volume.scan_blocks()

    def verify_recovery(self, *check_options: str) -> None:
        """Ends all faults, and checks progress, health, the cached data and the backend."""
        self.restore_nodes()
        for volume in self.volumes:
            volume.scan_blocks()
        self.wait_for_progress()
        self.cluster.wait_until_healthy()
        for volume in self.volumes:
            volume.scan_blocks()
        self.destage_to_cold_hosts()
        for volume in self.volumes:
            volume.scan_blocks()
        print(check_histories(self.directory, *check_options).stdout)


def run_scenario(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory,
    cluster_type: type[LocalCluster],
) -> Iterator[FaultScenario]:
    """The histories and logs of a failed test stay in its temporary directory."""
    directory = tmp_path_factory.mktemp("history")
    failure_count = request.session.testsfailed
    with cluster_type(tmp_path_factory.mktemp("c")) as cluster:
        fault_scenario = FaultScenario(cluster, directory)
        try:
            yield fault_scenario
        finally:
            fault_scenario.stop_load()
            for log_path in cluster.directory.glob("*/node.log"):
                shutil.copy(log_path, directory / f"{log_path.parent.name}.log")
            print(f"history_directory={directory}")
    if request.session.testsfailed == failure_count:
        shutil.rmtree(directory)


@pytest.fixture
def scenario(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[FaultScenario]:
    yield from run_scenario(request, tmp_path_factory, LocalCluster)


@pytest.fixture
def isolated_scenario(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[FaultScenario]:
    yield from run_scenario(request, tmp_path_factory, IsolatedCluster)
