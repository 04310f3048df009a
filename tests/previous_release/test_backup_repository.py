"""This release and the previous one take turns in one backup repository."""

import random
from pathlib import Path

import pytest

from backup_repository import Repository
from local_cluster import MIB, REPOSITORY, LocalCluster, Volume, run_program
from nbd_client import verify_bytes, write_bytes

PREVIOUS_BINARY = REPOSITORY / "build/previous-release/twinblk"


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-previous-release")
def test_both_releases_read_and_change_one_repository(tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "c") as cluster:
        # The hosts of a finalized cluster refuse the previous program.
        run_program(PREVIOUS_BINARY, "cluster", "up", cluster.directory, "--cache-size", "256MiB")
        repository = Repository(cluster, tmp_path)

        def run_previous_release(*arguments: object) -> None:
            run_program(PREVIOUS_BINARY, "backup", *arguments, *repository.options,
                        "--config", cluster.config)

        volume = cluster.create_volume(64 * MIB, "vm").attach()
        expected = random.randbytes(8 * MIB)
        write_bytes(volume.nbd_uri, expected)
        cluster.run("snapshot", "create", "vm@a")
        run_previous_release("create", "vm@a")
        # The previous release has left no verification record.
        assert repository.create_backup("vm@b")["checked_bytes"] == 8 * MIB
        assert repository.create_backup("vm@c")["checked_bytes"] == 0

        expected = random.randbytes(MIB) + expected[MIB:]
        write_bytes(volume.nbd_uri, expected[:MIB])
        (result,) = repository.run_json("schedule", "vm", "--every", "1h", "--once")
        cluster.run("snapshot", "create", "vm@d")
        run_previous_release("create", "vm@d")
        run_previous_release("delete", "vm@b")
        assert repository.run_json("prune", "--keep-last", 2)["deleted_count"] == 2
        run_previous_release("verify")
        run_previous_release("restore", result["new_backup"], "--to", "copy", "--iops", 1000)
        verify_bytes(Volume(cluster, "copy").attach().nbd_uri, expected)
        repository.verify_restore("vm@d", expected)
