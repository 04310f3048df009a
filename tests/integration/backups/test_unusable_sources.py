"""Transfers whose image, repository or relay host cannot serve them."""

import os
import random
from pathlib import Path

import pytest

from isolated_cluster import IsolatedCluster
from local_cluster import MIB, LocalCluster, Volume, run_program, wait_until
from nbd_client import verify_bytes, write_bytes
from backup_repository import Repository


def get_import_error(cluster: LocalCluster, path: Path, name: str = "refused") -> str:
    return cluster.run("volume", "import", name, path, "--iops", 1000, expected_exit_code=1).stderr


@pytest.mark.parametrize("options", [
    (), ("-c",), ("-o", "compat=0.10"), ("-o", "extended_l2=on,cluster_size=128k"),
])
def test_truncated_qcow2_image_is_refused(
    shared_cluster: LocalCluster, scratch_directory: Path, options: tuple[str, ...]
) -> None:
    expected = random.randbytes(MIB).hex().encode() + b"x" * 512
    source, image = scratch_directory / "disk.raw", scratch_directory / "disk.qcow2"
    source.write_bytes(expected)
    run_program("qemu-img", "convert", "-O", "qcow2", *options, source, image)
    other_name = scratch_directory / os.fsdecode(b"not-utf8-\xff.qcow2")
    other_name.symlink_to(image)
    name = f"whole-{random.getrandbits(32):x}"
    shared_cluster.run("volume", "import", name, other_name, "--iops", 1000)
    verify_bytes(Volume(shared_cluster, name).attach().nbd_uri, expected)
    for size_bytes in (image.stat().st_size // 2, 4096):
        os.truncate(image, size_bytes)
        assert "is truncated" in get_import_error(shared_cluster, image)


def test_other_image_format_and_reserved_names_are_refused(
    shared_cluster: LocalCluster, scratch_directory: Path
) -> None:
    image = scratch_directory / "disk"
    run_program("qemu-img", "create", "-f", "vmdk", image, "1M")
    assert "VMDK" in shared_cluster.run(
        "volume", "import", "refused", image, "--iops", 1000, expected_exit_code=2).stderr
    run_program("qemu-img", "create", "-f", "vpc", "-o", "subformat=fixed", image, "1M")
    assert "VHD" in shared_cluster.run(
        "volume", "import", "refused", image, "--iops", 1000, expected_exit_code=2).stderr
    image.write_bytes(bytes(MIB))
    staging_name = "incomplete-" + 32 * "0"
    assert "unfinished restore" in get_import_error(shared_cluster, image, staging_name)
    shared_cluster.create_volume(MIB, staging_name)
    assert "unfinished restore" in shared_cluster.run(
        "image", "create", "partial", "--from-volume", staging_name, expected_exit_code=1).stderr


def test_backup_to_an_absent_share_fails(volume: Volume, scratch_directory: Path) -> None:
    share = scratch_directory / "share"
    repository = Repository(volume.cluster, scratch_directory, f"file://{share}/site1")
    name = f"{volume.name}@a"
    write_bytes(volume.nbd_uri, random.randbytes(MIB))
    volume.cluster.run("snapshot", "create", name)
    assert "parent directory" in repository.get_error("create", name)
    assert not share.exists()
    share.mkdir()
    assert "no repository" in repository.get_error("create", name, "--no-create")
    for path in [share, share / "site1"]:
        assert "mount point" in Repository(
            volume.cluster, scratch_directory, f"file://{path}").get_error("create", name)
    assert not any(share.iterdir())
    repository.run_json("create", name, "--create")

    # The command has opened the repository once it waits for `config`.
    config_path = share / "site1/config"
    config = config_path.read_bytes()
    config_path.unlink()
    os.mkfifo(config_path)
    with repository.start_command("create", name, "--full") as process:
        with config_path.open("wb") as pipe:
            share.rename(scratch_directory / "unmounted")
            share.mkdir()
            pipe.write(config)
        assert process.wait() == 1
    assert not any(share.iterdir())


def test_backup_to_an_absent_share_whose_mount_point_has_a_file_fails(
    volume: Volume, scratch_directory: Path
) -> None:
    share = scratch_directory / "share"
    repository = Repository(volume.cluster, scratch_directory, f"file://{share}/site1")
    name = f"{volume.name}@a"
    volume.cluster.run("snapshot", "create", name)
    share.mkdir()
    repository.run_json("create", name, "--create")
    share.rename(scratch_directory / "unmounted")
    share.mkdir()
    (share / "other").touch()
    assert "no repository" in repository.get_error("create", name, "--no-create")
    for url in [f"file://{share}/site1", f"file://{share}//./site1/"]:
        assert "mount its share" in Repository(
            volume.cluster, scratch_directory, url).get_error("create", name)
    assert [path.name for path in share.iterdir()] == ["other"]
    assert not repository.run_json("create", name, "--create")["was_present"]
    assert repository.run_json("create", name)["was_present"]


def test_backup_leaves_a_host_that_has_lost_the_storage_nodes(
    isolated_cluster: IsolatedCluster, scratch_directory: Path
) -> None:
    cluster = isolated_cluster
    cluster.start()
    repository = Repository(cluster, scratch_directory)
    volume = cluster.create_volume(16 * MIB, "vm").attach("host0")
    write_bytes(volume.nbd_uri, random.randbytes(8 * MIB))
    cluster.run("snapshot", "create", "vm@a")
    volume.destage()
    cluster.cut_links(["host2"], cluster.get_nodes("storage"))
    log_path = cluster.directory / "manager0/node.log"
    with repository.start_command("create", "vm@a", "--host", "host2") as process:
        try:
            wait_until(lambda: any("OpenTransfer" in line and 'result="ok"' in line
                                   for line in log_path.read_text().splitlines()),
                       "host2 has the transfer")
        finally:
            process.kill()
    assert repository.run_json("create", "vm@a", "--timeout", 90)["read_bytes"] == 8 * MIB
