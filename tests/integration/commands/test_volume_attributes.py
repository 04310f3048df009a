"""Labels, protection, renaming and the usage counters of a volume."""

import os
import signal
from datetime import datetime, timedelta, timezone

import pytest

from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes, write_bytes


def list_names(cluster: LocalCluster, *filters: str) -> list[str]:
    return [volume["name"] for volume in cluster.run_json("volume", "list", *filters)]


def test_labels_are_stored_updated_and_filtered(shared_cluster: LocalCluster) -> None:
    cluster = shared_cluster
    create = ("volume", "create", "--size", "1MiB", "--iops", 100, "--label", "tenant=Zürich=1")
    created = cluster.run_json(*create, "--label", "tier=gold", "label-a")
    assert created["labels"] == {"tenant": "Zürich=1", "tier": "gold"}
    age = datetime.now(timezone.utc) - datetime.fromisoformat(created["creation_time"])
    assert timedelta(0) <= age < timedelta(minutes=5)
    assert cluster.run_json(*create, "--label", "tier=gold", "label-a")["id"] == created["id"]
    assert "other labels" in cluster.run(*create, "label-a", expected_exit_code=1).stderr
    cluster.run(*create, "label-b")

    assert list_names(cluster, "--label", "tenant=Zürich=1") == ["label-a", "label-b"]
    assert list_names(cluster, "--label", "tenant=Zürich=1", "--label", "tier=gold") == ["label-a"]
    assert list_names(cluster, "--prefix", "label-b") == ["label-b"]
    assert list_names(cluster, "--prefix", "label-", "--host", "host0") == []
    updated = cluster.run_json(
        "volume", "update", "label-a", "--remove-label", "tenant", "--label", "empty=")
    assert updated["labels"] == {"empty": "", "tier": "gold"}
    for label in ("no-value", "=x", "a b=c", "a=\n", "a=" + "x" * 2048, "a=\udcff"):
        cluster.run("volume", "update", "label-a", "--label", label, expected_exit_code=2)
    assert Volume(cluster, "label-a").get_report()["labels"] == updated["labels"]


def test_protected_volume_is_neither_deleted_nor_reverted(shared_cluster: LocalCluster) -> None:
    cluster = shared_cluster
    cluster.run("volume", "create", "protected", "--size", "1MiB", "--iops", 100, "--protect")
    cluster.run("snapshot", "create", "protected@first")
    for command in (("delete", "protected"), ("revert", "protected", "--to", "first")):
        assert "--unprotect" in cluster.run("volume", *command, expected_exit_code=1).stderr
    cluster.run("volume", "update", "protected", "--unprotect")
    assert cluster.run_json("volume", "delete", "protected")["was_present"]


def test_renamed_volume_keeps_its_data_and_snapshots(shared_cluster: LocalCluster) -> None:
    cluster = shared_cluster
    volume = cluster.create_volume(4 * MIB, "old-name").attach()
    data = os.urandom(MIB)
    write_bytes(volume.nbd_uri, data)
    cluster.run("snapshot", "create", "old-name@first")
    rename = ("volume", "rename", "old-name", "new-name")
    assert "volume detach" in cluster.run(*rename, expected_exit_code=1).stderr
    volume.detach()
    for _ in range(2):
        assert cluster.run_json(*rename)["name"] == "new-name"

    verify_bytes(cluster.create_volume(4 * MIB, "old-name").attach().nbd_uri, bytes(MIB))
    assert "already exists" in cluster.run(*rename, expected_exit_code=1).stderr
    verify_bytes(Volume(cluster, "new-name").attach().nbd_uri, data)
    export = cluster.run_json("snapshot", "attach", "new-name@first", "--host", "host1")
    verify_bytes(export["nbd_uri"], data)
    cluster.run("volume", "rename", "missing", "new-name", expected_exit_code=1)
    cluster.run("volume", "rename", "new-name", "a/b", expected_exit_code=2)


def test_usage_survives_quick_forced_moves(volume: Volume) -> None:
    for index in range(1, 7):
        write_bytes(volume.attach(f"host{index % 3}", "--force").nbd_uri, os.urandom(MIB))
    wait_until(lambda: volume.get_report()["total_write_bytes"] == 6 * MIB, "all hosts report", 30)


def test_usage_survives_a_restart_a_migration_and_a_detach(cluster: LocalCluster) -> None:
    volume = cluster.create_volume(64 * MIB).attach("host0")

    def get_usage_mib() -> list[float]:
        report = volume.get_report()
        return [report[f"{key}_bytes"] / MIB for key in ("total_write", "total_read", "used")]

    def write_and_read(uri: str, offset: int) -> None:
        data = os.urandom(2 * MIB)
        write_bytes(uri, data, offset)
        verify_bytes(uri, data[:MIB], offset)

    write_and_read(volume.nbd_uri, 0)
    assert get_usage_mib()[:2] == [2, 1]
    cluster.signal_nodes(["host0"], signal.SIGTERM)
    wait_until(lambda: cluster.get_pids()["host0"] is None, "host0 exits")
    cluster.start_node("host0")
    write_and_read(volume.attach("host0").nbd_uri, 2 * MIB)
    destination = cluster.run_json("volume", "migrate", volume.name, "--to", "host1")
    cluster.run("volume", "migrate", volume.name, "--commit")
    write_and_read(destination["nbd_uri"], 4 * MIB)
    volume.detach()
    wait_until(lambda: volume.get_report()["lease_holder"] is None, "the lease is released")
    wait_until(lambda: get_usage_mib()[0] >= 6, "the migration's source reports", 30)
    assert get_usage_mib() == [6, 3, 6]
    status = cluster.run_json("status")
    assert (status["provisioned_bytes"], status["used_bytes"]) == (64 * MIB, 6 * MIB)
    assert 6 * MIB < status["storage_allocated_bytes"] < status["storage_size_bytes"]


@pytest.mark.parametrize("command", ["attach", "detach"])
def test_snapshot_export_of_a_renamed_volume_is_named_in_errors(
    shared_cluster: LocalCluster, command: str
) -> None:
    old_name, new_name = f"{command}-old", f"{command}-new"
    shared_cluster.create_volume(MIB, old_name)
    shared_cluster.run("snapshot", "create", f"{old_name}@a")
    shared_cluster.run("snapshot", "attach", f"{old_name}@a", "--host", "host0")
    shared_cluster.run("volume", "rename", old_name, new_name)
    shared_cluster.create_volume(MIB, old_name)
    shared_cluster.run("snapshot", "create", f"{old_name}@a")

    name = old_name if command == "attach" else new_name
    message = shared_cluster.run(
        "snapshot", command, f"{name}@a", "--host", "host0", expected_exit_code=1).stderr

    assert new_name in message and "deleted" not in message
    assert f"`twinblk snapshot detach {old_name}@a --host host0`" in message
    for name in (old_name, new_name):
        shared_cluster.run("snapshot", "detach", f"{name}@a", "--host", "host0")
    assert shared_cluster.run_json("snapshot", "show", f"{new_name}@a")["attached_hosts"] == []
