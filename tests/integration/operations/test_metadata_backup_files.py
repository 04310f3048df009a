"""The files that `metadata backup` writes and `metadata restore` reads."""

from pathlib import Path

from local_cluster import MIB, LocalCluster


def test_restore_examines_a_file_above_128_mib(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    path = scratch_directory / "cluster.backup"
    with path.open("wb") as file:
        file.truncate(129 * MIB)
    error = cluster.run("metadata", "restore", path, expected_exit_code=1).stderr
    assert "not a valid metadata backup" in error


def test_backup_keeps_a_file_with_the_suffix_tmp(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    neighbor = scratch_directory / "cluster.tmp"
    neighbor.write_text("unrelated")
    cluster.run("metadata", "backup", scratch_directory / "cluster")
    assert neighbor.read_text() == "unrelated"
