"""Verification records, `backup prune` and `backup schedule`, with a directory and with MinIO."""

import contextlib
import math
import os
import random
from collections.abc import Iterator
from pathlib import Path

import pytest

from backup_repository import Repository, run_s3_server
from local_cluster import MIB, LocalCluster, Volume, create_client_config, wait_until
from metrics_client import get_value
from nbd_client import write_bytes


@pytest.fixture(params=["file", "s3"])
def repository(request: pytest.FixtureRequest, shared_cluster: LocalCluster,
               scratch_directory: Path) -> Iterator[Repository]:
    is_s3 = request.param == "s3"
    with run_s3_server(scratch_directory) if is_s3 else contextlib.nullcontext():
        yield Repository(shared_cluster, scratch_directory, "s3://bucket" if is_s3 else "")


def list_pack_files(directory: Path) -> set[Path]:
    return {path for path in directory.glob("**/data/**/*") if path.stat().st_size > MIB}


def flip_byte(path: Path) -> None:
    """Keeps the size and the modification time. MinIO keeps the ETag."""
    attributes = path.stat()
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, MIB)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), MIB)
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


def list_snapshot_names(volume: Volume) -> list[str]:
    return [entry["name"] for entry in volume.cluster.run_json("snapshot", "list", volume.name)]


def test_unchanged_backup_reads_no_pack_and_prune_verifies_first(
    volume: Volume, repository: Repository, scratch_directory: Path
) -> None:
    names = [f"{volume.name}@{snapshot}" for snapshot in "abcd"]
    expected = random.randbytes(8 * MIB)
    write_bytes(volume.nbd_uri, expected)
    repository.create_backup(names[0])
    result = repository.create_backup(names[1])
    assert (result["checked_bytes"], result["stored_bytes"]) == (0, 0)
    result = repository.run_json("prune", volume.name, "--keep-last", 1, "--dry-run")
    assert [(entry["name"], entry["action"]) for entry in result["backups"]] == [
        (names[0], "delete"), (names[1], "keep")]

    flip_byte(min(list_pack_files(scratch_directory)))
    assert f"no backup older than {names[1]}" in repository.get_error("prune", "--keep-daily", 1)
    assert repository.list_complete_names() == names[:2]
    # The prune has recorded the damage.
    assert repository.create_backup(names[2])["read_bytes"] == 4 * MIB
    result = repository.run_json("prune", "--keep-last", 1)
    assert (result["deleted_count"], result["is_space_freed"]) == (2, True)
    assert len(list_pack_files(scratch_directory)) == 2

    if repository.path.exists():
        flip_byte(min(list_pack_files(scratch_directory)))
        assert repository.create_backup(names[3])["read_bytes"] == 4 * MIB
    repository.verify_restore(repository.list_complete_names()[-1], expected)


def test_schedule_survives_kills_and_keeps_only_its_newest_backups(
    volume: Volume, repository: Repository
) -> None:
    cluster = volume.cluster
    repository.config = create_client_config(cluster, f"of-{volume.name}", "volume-operator")
    expected = random.randbytes(6 * MIB)
    write_bytes(volume.nbd_uri, expected)
    manual_name = f"{volume.name}@manual"
    repository.create_backup(manual_name)
    options = ("--label", f"backup={volume.name}", "--every", "1s", "--keep-last", "2")
    age = f'backup_age_seconds{{volume="{volume.name}"}}'

    with repository.run_schedule(*options) as schedule:
        assert get_value(schedule.scrape_metrics(), "backup_volumes") == 0
        cluster.run("volume", "update", volume.name, "--label", f"backup={volume.name}")
        wait_until(lambda: age in schedule.scrape_metrics(), "the volume is selected")
        wait_until(lambda: get_value(schedule.scrape_metrics(), age) < 60, "it has a backup")
    for _ in range(2):
        expected = random.randbytes(2 * MIB) + expected[2 * MIB:]
        write_bytes(volume.nbd_uri, expected[:2 * MIB])
        earlier_names = set(list_snapshot_names(volume))
        with repository.run_schedule(*options) as schedule:
            assert math.isfinite(get_value(schedule.scrape_metrics(), age))
            wait_until(lambda: set(list_snapshot_names(volume)) - earlier_names, "a run has begun")

    expected = random.randbytes(2 * MIB) + expected[2 * MIB:]
    write_bytes(volume.nbd_uri, expected[:2 * MIB])
    earlier_names = set(list_snapshot_names(volume))
    wait_until(lambda: repository.run_json("schedule", *options, "--once")[0]["new_backup"]
               not in {None, *earlier_names}, "a backup has the last write")
    entries = repository.run_json("list")
    assert [entry["state"] for entry in entries] == ["complete"] * 3
    assert entries[0]["name"] == manual_name
    assert list_snapshot_names(volume) == [entries[2]["name"], manual_name]
    assert repository.run_json("verify")["backup_count"] == 3
    repository.verify_restore(entries[2]["name"], expected)


def test_schedule_reports_failures_and_continues_with_other_volumes(
    volume: Volume, scratch_directory: Path
) -> None:
    cluster = volume.cluster
    repository = Repository(cluster, scratch_directory)
    options = (volume.name, "later", "--every", "1s", "--keep-last", "1")
    assert "later: no volume is named" in repository.get_error("schedule", *options, "--once")
    assert len(repository.list_complete_names()) == 1

    with repository.run_schedule(*options) as schedule:
        def get_metric(name: str, volume_name: str) -> float:
            return get_value(schedule.scrape_metrics(), f'backup_{name}{{volume="{volume_name}"}}')

        wait_until(lambda: get_metric("failed", "later"), "the absent volume fails")
        assert get_metric("age_seconds", "later") == math.inf
        # The volume that takes the name does not displace the backups of the deleted one.
        for count in (1, 2):
            later = cluster.create_volume(MIB, "later")
            wait_until(lambda: len({name.split("-")[2] for name in
                                    repository.list_complete_names("later")}) == count,
                       "the new volume has a backup")
            later.delete()

        repository.path.rename(scratch_directory / "share")
        repository.path.mkdir()
        wait_until(lambda: get_metric("failed", volume.name), "the absent share is noticed")
        repository.path.rmdir()
        (scratch_directory / "share").rename(repository.path)
        wait_until(lambda: not get_metric("failed", volume.name), "the schedule continues")

    repository.config = create_client_config(cluster, "reader", "read-only")
    with repository.start_command("schedule", *options, "--once") as process:
        assert process.wait() == 1


def test_unserved_volume_delays_no_other_and_is_backed_up_later(
    unstarted_cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 4, "--racks", 4, "--destage-delay", "1h")
    repository = Repository(cluster, scratch_directory)
    expected = random.randbytes(MIB)
    stuck = cluster.create_volume(MIB, "stuck").attach()
    write_bytes(stuck.nbd_uri, expected)
    hosts = ["host0", stuck.get_report()["mirror_host"]]
    cluster.kill_nodes(hosts)
    cluster.create_volume(MIB, "working")
    options = ("--all", "--every", "366d", "--jobs", "1", "--max-wait", "3s")
    with repository.run_schedule(*options) as schedule:
        wait_until(lambda: get_value(schedule.scrape_metrics(), 'backup_failed{volume="stuck"}'),
                   "the first run has failed")
        wait_until(lambda: repository.list_complete_names("working"), "the other has a backup")
    for name in hosts:
        cluster.start_node(name)
    cluster.wait_until_healthy()
    result = repository.run_json("schedule", *options[:3], "--once")[0]
    repository.verify_restore(result["new_backup"], expected)


@pytest.mark.parametrize("arguments, message", [
    ("prune", "no backup would be kept"), ("prune --keep-last 0", "no backup would be kept"),
    ("prune vm@a --keep-last 1", "name of a volume"), ("schedule --every 1h", "exactly one of"),
    ("schedule vm --all --every 1h", "exactly one of"), ("schedule vm --every 0", "--every must"),
    ("schedule vm --every 1h --name a@b", "--name")])
def test_invalid_options_create_no_repository(
    shared_cluster: LocalCluster, scratch_directory: Path, arguments: str, message: str
) -> None:
    repository = Repository(shared_cluster, scratch_directory)
    assert message in shared_cluster.run("backup", *arguments.split(), *repository.options,
                                         expected_exit_code=2).stderr
    assert not repository.path.exists()
