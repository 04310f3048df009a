#!/usr/bin/python3
"""Times backups and restores of incompressible data on a local cluster on tmpfs.

It prints one JSON line per step, with the CPU seconds of the command, the nodes and the S3 server,
and compares each restored volume with its source. Times include the start of the process and the
key derivation. Example: bench/backups.py dense --size-mib 2048 --store s3
"""

import argparse
import collections
import contextlib
import json
import os
import random
import resource
import tempfile
import time
from pathlib import Path
from typing import Any

from measurement import Settings, read_cpu_seconds, start_cluster
from backup_repository import Repository, run_s3_server
from local_cluster import GIB, KIB, MIB, LocalCluster, Volume, run_program
from nbd_client import connect_nbd, verify_bytes, write_bytes

CHANGED_BLOCK_COUNT = 5000


class StepTimer:
    def __init__(self, repository: Repository, s3_pid: int | None) -> None:
        self.cluster = repository.cluster
        self.repository = repository
        self.roles_by_pid = {node["pid"]: node["role"]
                             for node in self.cluster.get_nodes().values()}
        if s3_pid:
            self.roles_by_pid[s3_pid] = "s3"

    def read_cpu_seconds(self) -> dict[str, float]:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        seconds = collections.defaultdict(float, command=usage.ru_utime + usage.ru_stime)
        for pid, role in self.roles_by_pid.items():
            seconds[role] += read_cpu_seconds(pid)
        return seconds

    def time_step(self, step: str, *arguments: object) -> Any:
        options = self.repository.options if arguments[0] == "backup" else []
        start_cpu_seconds = self.read_cpu_seconds()
        start_time = time.monotonic()
        result = self.cluster.run_json(*arguments, *options)
        print(json.dumps({"step": step, "seconds": round(time.monotonic() - start_time, 2),
                          "cpu_seconds": {role: round(seconds - start_cpu_seconds[role], 2) for
                                          role, seconds in self.read_cpu_seconds().items()}}),
              file=OUTPUT, flush=True)
        return result

    def time_restore(self, name: str) -> Volume:
        self.time_step("restore", "backup", "restore", name, "--to", "copy", "--iops", 20000)
        return Volume(self.cluster, "copy")


def time_backups(timer: StepTimer) -> None:
    """Of vm@a and vm@b."""
    timer.cluster.run("snapshot", "create", "vm@c")
    Volume(timer.cluster, "vm").destage()
    timer.time_step("full", "backup", "create", "vm@a")
    timer.time_step("incremental", "backup", "create", "vm@b")
    timer.time_step("unchanged", "backup", "create", "vm@c")
    timer.time_step("list", "backup", "list")
    timer.time_step("verify", "backup", "verify")


def measure_dense_volume(timer: StepTimer, directory: Path, arguments: argparse.Namespace) -> None:
    image = directory / "image"
    with image.open("wb", buffering=0) as file:
        for _ in range(arguments.size_mib):
            file.write(os.urandom(MIB))
        timer.time_step("import", "volume", "import", "vm", image, "--iops", 20000)
        volume = Volume(timer.cluster, "vm").attach()
        timer.cluster.run("snapshot", "create", "vm@a")
        with connect_nbd(volume.nbd_uri) as handle:
            for offset in random.sample(range(0, arguments.size_mib * MIB, 4 * KIB),
                                        CHANGED_BLOCK_COUNT):
                block = os.urandom(4 * KIB)
                handle.pwrite(block, offset)
                os.pwrite(file.fileno(), block, offset)
    timer.cluster.run("snapshot", "create", "vm@b")
    time_backups(timer)
    timer.time_restore("vm@c").destage()
    timer.time_step("export", "volume", "export", "copy", directory / "output")
    run_program("cmp", image, directory / "output")


def measure_sparse_volume(timer: StepTimer, _: Path, arguments: argparse.Namespace) -> None:
    volume = timer.cluster.create_volume(arguments.region_count * GIB, "vm").attach()
    blocks = {}
    for snapshot, index_step in [("a", 1), ("b", 10)]:
        with connect_nbd(volume.nbd_uri) as handle:
            for index in range(0, arguments.region_count, index_step):
                blocks[index * GIB] = os.urandom(64 * KIB)
                handle.pwrite(blocks[index * GIB], index * GIB)
        timer.cluster.run("snapshot", "create", f"vm@{snapshot}")
    time_backups(timer)
    with connect_nbd(timer.time_restore("vm@c").attach().nbd_uri) as handle:
        assert all(handle.pread(len(block), offset) == block for offset, block in blocks.items())


def measure_many_volumes(timer: StepTimer, _: Path, arguments: argparse.Namespace) -> None:
    data = b""
    for index in range(arguments.volume_count):
        volume = timer.cluster.create_volume(50 * GIB, f"vm{index:05}").attach(f"host{index % 3}")
        data = os.urandom(MIB)
        write_bytes(volume.nbd_uri, data)
    for step in ("full", "unchanged", "unchanged_and_prune"):
        results = timer.time_step(step, "backup", "schedule", "--all", "--every", "1s", "--once",
                                  "--keep-last", 2, "--jobs", arguments.jobs)
    timer.time_step("list", "backup", "list")
    timer.time_step("verify", "backup", "verify")
    timer.time_step("prune", "backup", "prune", "--keep-last", 1)
    verify_bytes(timer.time_restore(results[-1]["new_backup"]).attach().nbd_uri, data)


CASES = {"dense": measure_dense_volume, "sparse": measure_sparse_volume,
         "many": measure_many_volumes}
OUTPUT = open(1, "w", closefd=False)  # start_cluster() redirects sys.stdout.


def measure_round(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        server = stack.enter_context(run_s3_server(directory)) if arguments.store == "s3" else None
        repository = Repository(cluster, directory, "s3://bucket" if server else "")
        CASES[arguments.case](StepTimer(repository, server.pid if server else None), directory,
                              arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", nargs="?", choices=CASES, default="dense")
    parser.add_argument("--store", choices=["file", "s3"], default="file")
    parser.add_argument("--size-mib", type=int, default=320, help="of the dense volume")
    parser.add_argument("--region-count", type=int, default=2000, help="GiB of the sparse volume")
    parser.add_argument("--volume-count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--cache-size", default="1GiB")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    settings = Settings("tmpfs", arguments.directory, arguments.directory, 0, [], [])
    for _ in range(arguments.rounds):
        with start_cluster(settings, "--cache-size", arguments.cache_size) as cluster:
            measure_round(cluster, arguments)


if __name__ == "__main__":
    main()
