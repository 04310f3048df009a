"""Data directories on a FUSE disk that loses unsynced writes, and fails or holds operations."""

from __future__ import annotations

import errno
import os
import select
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path

import pytest

from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, LocalCluster, run_program, wait_until

OPERATIONS = ("read", "write", "sync", "fallocate")


class FaultyDisk:
    """One tests/support/faulty_disk process. Its file system has no subdirectories."""

    def __init__(self, mount_point: Path, seed: int) -> None:
        self._process = subprocess.Popen(
            [BINARY.with_name("faulty_disk"), mount_point, str(seed)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.get_fault_count()

    def _send_command(self, *words: object) -> int:
        assert self._process.stdout
        print(*words, file=self._process.stdin, flush=True)
        reply = self._process.stdout.readline()
        assert reply, f"faulty_disk exited on command={words}"
        return int(reply)

    def get_fault_count(self) -> int:
        """Returns how many operations have failed or were held."""
        return self._send_command("status")

    def fail_operations(self, error_number: int, operations: Iterable[str] = OPERATIONS) -> None:
        """Replaces the previous fault, also for the operations that it holds."""
        self._send_command("fail", error_number, *operations)

    def hold_operations(self, operations: Iterable[str] = OPERATIONS) -> None:
        self.fail_operations(0, operations)

    def resume_operations(self) -> None:
        self.fail_operations(0, [])

    def damage_sector(self, file_name: str, offset: int) -> None:
        """Reads of the sector fail with EIO until it is written."""
        self._send_command("damage", file_name, offset)

    def ignore_syncs(self) -> None:
        """Acknowledges syncs without effect, to show that a checker can fail."""
        self._send_command("ignore_syncs")

    def drop_unsynced_writes(self, survival_probability: float) -> None:
        self._send_command("lose_power", survival_probability)

    def close(self) -> None:
        self._process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)


class FaultyDisks(dict[str, FaultyDisk]):
    """The disks of one cluster, by node name."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster

    def move_nodes(self, names: Iterable[str]) -> None:
        """Restarts the cluster with the data of these hosts or storage nodes on faulty disks."""
        self._cluster.stop()
        for name in names:
            directory = Path(self._cluster.get_nodes()[name]["data_directory"])
            old_directory = directory.rename(directory.with_suffix(".old"))
            directory.mkdir()
            self[name] = FaultyDisk(directory, seed=len(self))
            run_program("cp", "--sparse=auto", *old_directory.iterdir(), directory)
            run_program("sync", *directory.iterdir(), directory)
            shutil.rmtree(old_directory)
        self._cluster.start()
        self._cluster.wait_until_healthy()

    def cut_power(self, names: list[str], survival_probability: float = 0.5) -> None:
        """Kills the nodes. Each unsynced sector of their disks has `survival_probability`."""
        disks = [self[name] for name in names if name in self]
        pids = self._cluster.get_pids()
        descriptors = [os.pidfd_open(pids[name] or 0) for name in names]
        for disk in disks:
            disk.hold_operations()
        self._cluster.signal_nodes(names, signal.SIGKILL)
        # A killed process exits only after its held operations have ended.
        for disk in disks:
            disk.fail_operations(errno.EIO)
        for descriptor in descriptors:
            wait_until(lambda: select.select([descriptor], [], [], 0)[0], f"{names} exit")
            os.close(descriptor)
        for disk in disks:
            disk.drop_unsynced_writes(survival_probability)
            disk.resume_operations()

    def __enter__(self) -> FaultyDisks:
        if os.geteuid() != 0 or not Path("/dev/fuse").exists():
            pytest.skip("the FUSE disk needs root and /dev/fuse")
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            for disk in self.values():
                disk.resume_operations()
            if self:
                self._cluster.stop()
        finally:
            for disk in self.values():
                disk.close()
