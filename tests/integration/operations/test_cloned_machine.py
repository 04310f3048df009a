"""I24: a reboot keeps the socket paths, and a clone of the system disk does not get them."""

import uuid
from pathlib import Path

import nbd
import pytest

from local_cluster import MIB, LocalCluster, run_program
from namespaces import create_adapter, enter_namespace
from nbd_client import verify_bytes, write_bytes


def boot_host(cluster: LocalCluster, parent_directory: Path, *adapter_addresses: str) -> None:
    """Restarts host0 with a new boot id, on a machine with these network adapters."""
    directory = parent_directory / str(uuid.uuid4())
    for index, address in enumerate(adapter_addresses):
        create_adapter(directory / f"net/eth{index}", address)
    (directory / "boot_id").write_text(directory.name)
    cluster.kill_nodes(["host0"])
    with enter_namespace("mnt"):
        run_program("mount", "--bind", directory / "net", "/sys/class/net")
        run_program("mount", "--bind", directory / "boot_id", "/proc/sys/kernel/random/boot_id")
        cluster.start_node("host0")
    cluster.wait_until_healthy()


def test_first_start_of_a_clone_ends_the_exports(cluster: LocalCluster, tmp_path: Path) -> None:
    boot_host(cluster, tmp_path, "00:00:5e:00:53:01")
    volume = cluster.create_volume(MIB).attach()
    old_uri = volume.nbd_uri
    write_bytes(old_uri, b"data")

    boot_host(cluster, tmp_path, "00:00:5e:00:53:02")

    verify_bytes(volume.attach().nbd_uri, b"data")
    with pytest.raises(nbd.Error):
        write_bytes(old_uri, b"late")


def test_reboot_with_an_older_state_directory_keeps_the_exports(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    boot_list = next((cluster.directory / "host0").rglob("boot-ids"))
    old_contents = boot_list.read_bytes()
    boot_host(cluster, tmp_path, "00:00:5e:00:53:01", "00:00:5e:00:53:02")
    volume = cluster.create_volume(MIB).attach()
    old_uri = volume.nbd_uri

    boot_list.write_bytes(old_contents)
    boot_host(cluster, tmp_path, "00:00:5e:00:53:02", "00:00:5e:00:53:03")

    assert volume.attach().nbd_uri == old_uri
