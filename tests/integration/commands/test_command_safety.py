"""No command replaces a foreign file, and no message advises a step that harms a guest."""

import os
import re
from pathlib import Path

from local_cluster import MIB, LocalCluster, run_twinblk
from nbd_client import connect_nbd


def test_create_ca_keeps_a_key_without_certificate(tmp_path: Path) -> None:
    run_twinblk("certificate", "create-ca", "--directory", tmp_path)
    key = (tmp_path / "ca.key").read_bytes()
    (tmp_path / "ca.crt").unlink()

    result = run_twinblk("certificate", "create-ca", "--directory", tmp_path, expected_exit_code=1)

    assert "without its certificate" in result.stderr
    assert (tmp_path / "ca.key").read_bytes() == key


def test_backup_replaces_only_a_backup(shared_cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "key").write_text("secret")
    (tmp_path / "link").symlink_to("key")
    os.mkfifo(tmp_path / "pipe")
    for name in ("key", "link", "pipe"):
        shared_cluster.run("metadata", "backup", tmp_path / name, expected_exit_code=1)
    assert (tmp_path / "link").read_text() == "secret"
    assert (tmp_path / "pipe").is_fifo()

    backup_path = tmp_path / "backup"
    backup_path.touch()
    first = shared_cluster.run_json("metadata", "backup", backup_path)
    shared_cluster.create_volume(MIB)
    shared_cluster.run("metadata", "backup", backup_path)
    assert backup_path.stat().st_size > first["size_bytes"]


def test_drain_advice_keeps_a_migrated_guest_that_has_not_written(cluster: LocalCluster) -> None:
    volume = cluster.create_volume(MIB).attach("host0")
    export = cluster.run_json("volume", "migrate", volume.name, "--to", "host1")
    refusal = cluster.run("volume", "migrate", volume.name, "--to", "host2", expected_exit_code=1)
    assert "--commit` if its VM runs on host1" in refusal.stderr
    cluster.run("volume", "migrate", volume.name, "--commit")
    with connect_nbd(export["nbd_uri"]) as guest:
        message = cluster.run("node", "drain", "host0", expected_exit_code=1).stderr
        assert "--abort" not in message
        for command in re.findall(r"`twinblk (volume [^`]*)`", message):
            cluster.run(*command.split())

        cluster.run("node", "drain", "host0")

        assert guest.pread(4096, 0) == bytes(4096)
