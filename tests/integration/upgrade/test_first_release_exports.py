"""I24 for the exports that release 0.1.0 created."""

from pathlib import Path

from local_cluster import LocalCluster, Volume
from nbd_client import get_socket_path
from upgrade_fixture import RELEASES_DIRECTORY, extract_fixture


def test_guest_fenced_by_first_release_reaches_no_export(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    extract_fixture(RELEASES_DIRECTORY / "0.1.0.tar.xz", cluster.directory)
    cluster.run("cluster", "up", cluster.directory)
    volume = Volume(cluster, "dirty").attach("host0")

    # That release gave this path to every guest of the volume on the host.
    fenced_path = Path(get_socket_path(volume.nbd_uri)).with_name("dirty.sock")
    assert not fenced_path.exists()
