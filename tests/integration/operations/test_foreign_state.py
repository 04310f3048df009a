"""A state directory or device of another cluster is refused and kept, and stops nothing else."""

import os
import shutil
from pathlib import Path

import pytest

from local_cluster import KIB, MIB, LocalCluster, wait_until
from nbd_client import verify_bytes, write_bytes

OPTIONS = ("--storage-size", "64MiB", "--host-shards", 2, "--storage-shards", 1)
LABEL_CLUSTER_ID = slice(16, 24)


def get_data_directory(cluster: LocalCluster, name: str) -> Path:
    return Path(cluster.get_nodes()[name]["data_directory"])


def read_label(directory: Path) -> bytes:
    with next(directory.glob("*.device")).open("rb") as file:
        return file.read(4 * KIB)


def read_journals(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.glob("*.journal")}


def exchange_files(directory: Path, other_directory: Path, pattern: str) -> None:
    """The names can differ, since only some hosts have a usage journal."""
    temporary_directory = directory / "exchanged"
    temporary_directory.mkdir()
    for source, target in [(directory, temporary_directory), (other_directory, directory),
                           (temporary_directory, other_directory)]:
        paths = list(source.glob(pattern))
        assert paths, f"{source} has no file that matches {pattern}"
        for path in paths:
            shutil.move(path, target)
    temporary_directory.rmdir()


def is_start_refused(cluster: LocalCluster, name: str, cause: str) -> bool:
    """Leaves the node stopped, as `cluster start` does when it times out."""
    cluster.run("cluster", "start", cluster.directory, name, "--timeout", "2s",
                expected_exit_code=None)
    if cluster.get_pids()[name] is not None:
        cluster.kill_nodes([name])
    assert "metadata restore" not in str(cluster.run_json("status")["problems"])
    return f"{name} is refused: {cause}" in (cluster.directory / name / "node.log").read_text()


def test_foreign_state_is_refused_and_still_serves_its_own_cluster(
    unstarted_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    cluster = unstarted_cluster
    with LocalCluster(tmp_path_factory.mktemp("f")) as other:
        other.start(*OPTIONS)
        other_data = os.urandom(MIB)
        other_volume = other.create_volume(MIB).attach("host1")
        write_bytes(other_volume.nbd_uri, other_data)
        other_volume.destage()
        cluster.start(*OPTIONS)
        data = os.urandom(MIB)
        volume = cluster.create_volume(MIB).attach("host0")
        write_bytes(volume.nbd_uri, data)
        other.stop()

        for name, pattern, cause in [
            ("host2", "*.journal", "its state directory belongs to cluster_id="),
            ("host2", "*.device", "its device belongs to cluster_id="),
            ("storage1", "*.device", "its device belongs to cluster_id="),
        ]:
            directory = get_data_directory(cluster, name)
            other_directory = get_data_directory(other, name)
            label, journals = read_label(other_directory), read_journals(other_directory)

            cluster.kill_nodes([name])
            exchange_files(directory, other_directory, pattern)
            wait_until(lambda: is_start_refused(cluster, name, cause), f"{name} is refused", 30)
            assert volume.get_report()["state"] == "attached"
            verify_bytes(volume.nbd_uri, data)
            exchange_files(directory, other_directory, pattern)
            assert any(label[LABEL_CLUSTER_ID])
            assert read_label(other_directory) == label
            assert read_journals(other_directory) == journals
            cluster.start_node(name)

        cluster.wait_until_healthy()
        other.start()
        other.wait_until_healthy()
        verify_bytes(other_volume.attach("host2", "--force").nbd_uri, other_data)
