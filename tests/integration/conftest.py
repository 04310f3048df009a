import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from faulty_disk import FaultyDisks
from isolated_cluster import IsolatedCluster
from local_cluster import MIB, LocalCluster, Volume


@pytest.fixture
def scratch_directory(tmp_path: Path) -> Iterator[Path]:
    """Unlike tmp_path, it is deleted after the test, because images are large."""
    yield tmp_path
    shutil.rmtree(tmp_path)


@pytest.fixture
def unstarted_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("c")) as cluster:
        yield cluster


@pytest.fixture
def cluster(unstarted_cluster: LocalCluster) -> LocalCluster:
    """A running cluster that the test may damage."""
    unstarted_cluster.start()
    return unstarted_cluster


@pytest.fixture
def isolated_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[IsolatedCluster]:
    """An unstarted cluster whose links the test may cut."""
    with IsolatedCluster(tmp_path_factory.mktemp("c")) as cluster:
        yield cluster


@pytest.fixture
def faulty_disks(unstarted_cluster: LocalCluster) -> Iterator[FaultyDisks]:
    with FaultyDisks(unstarted_cluster) as disks:
        yield disks


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A running cluster for tests that stop no node."""
    with LocalCluster(tmp_path_factory.mktemp("c")) as cluster:
        cluster.start()
        pids = cluster.get_pids()
        yield cluster
        assert cluster.get_pids() == pids, "a node has exited"


@pytest.fixture
def volume(shared_cluster: LocalCluster) -> Iterator[Volume]:
    """A new 128 MiB volume of the shared cluster, attached to host0."""
    attached_volume = shared_cluster.create_volume(128 * MIB).attach()
    yield attached_volume
    attached_volume.detach()
    attached_volume.delete()
