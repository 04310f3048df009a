#!/usr/bin/python3
"""Times import, backup, restore and export of incompressible data on a local cluster on tmpfs.

It prints one JSON line per round, and compares the exported image with the imported one. Times
include the start of the process and the key derivation. Example: bench/backups.py --rounds 1
"""

import argparse
import json
import os
import random
import tempfile
import time
from pathlib import Path
from typing import Any

from measurement import Figures, Settings, start_cluster
from local_cluster import KIB, MIB, LocalCluster, Volume, run_program
from nbd_client import connect_nbd

CHANGED_BLOCK_COUNT = 5000


def measure_round(cluster: LocalCluster, directory: Path, size_mib: int) -> Figures:
    figures: Figures = {"size_mib": size_mib}

    def time_step(name: str, *arguments: object) -> Any:
        start_time = time.monotonic()
        result = cluster.run_json(*arguments)
        figures[f"{name}_seconds"] = round(time.monotonic() - start_time, 2)
        return result

    image = directory / "image"
    (directory / "password").write_text("secret")
    options = ["--repository", f"file://{directory}/repository",
               "--password-file", directory / "password"]
    with image.open("wb", buffering=0) as file:
        for _ in range(size_mib):
            file.write(os.urandom(MIB))
        time_step("import", "volume", "import", "vm", image, "--iops", 20000)
        volume = Volume(cluster, "vm").attach()
        cluster.run("snapshot", "create", "vm@a")
        with connect_nbd(volume.nbd_uri) as handle:
            for offset in random.sample(range(0, size_mib * MIB, 4 * KIB), CHANGED_BLOCK_COUNT):
                block = os.urandom(4 * KIB)
                handle.pwrite(block, offset)
                os.pwrite(file.fileno(), block, offset)
    cluster.run("snapshot", "create", "vm@b")
    volume.destage()
    time_step("full", "backup", "create", "vm@a", *options)
    figures["incremental_stored_bytes"] = time_step(
        "incremental", "backup", "create", "vm@b", *options)["stored_bytes"]
    time_step("list", "backup", "list", *options)
    time_step("verify", "backup", "verify", *options)
    time_step("restore", "backup", "restore", "vm@b", "--to", "copy", "--iops", 20000, *options)
    Volume(cluster, "copy").destage()
    time_step("export", "volume", "export", "copy", directory / "output")
    run_program("cmp", image, directory / "output")
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=320)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    settings = Settings("tmpfs", arguments.directory, arguments.directory, 0, [], [])
    for _ in range(arguments.rounds):
        with (start_cluster(settings, "--cache-size", "256MiB") as cluster,
              tempfile.TemporaryDirectory(dir=arguments.directory) as directory):
            figures = measure_round(cluster, Path(directory), arguments.size_mib)
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
