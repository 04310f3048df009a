"""A manager accepts every backup that the command can read."""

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
