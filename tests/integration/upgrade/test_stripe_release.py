"""The current binary opens the crashed clusters of the releases that have stripes."""

from collections.abc import Iterator

import pytest

from local_cluster import LocalCluster, Volume
from upgrade_fixture import (
    BACKUP_NAME, MASTER_KEY_NAME, RELEASED_CONFIG_NAME, VolumeModel, make_repository_options,
    use_archived_machine,
)
from upgraded_cluster import UpgradedCluster

RELEASES = ["4020294", "38b6b234"]


@pytest.fixture
def upgraded(
    request: pytest.FixtureRequest, unstarted_cluster: LocalCluster
) -> Iterator[UpgradedCluster]:
    with use_archived_machine(unstarted_cluster.directory):
        yield UpgradedCluster(unstarted_cluster, request.param)


def get_snapshot_model(upgraded: UpgradedCluster, name: str) -> VolumeModel:
    return VolumeModel(upgraded.models[name.split("@")[0]].size_bytes,
                       upgraded.manifest["snapshots"][name])


def verify_snapshots(upgraded: UpgradedCluster) -> None:
    for name in upgraded.manifest["snapshots"]:
        export = upgraded.cluster.run_json("snapshot", "attach", name, "--host", "host2")
        get_snapshot_model(upgraded, name).verify_contents(export["nbd_uri"])


def verify_volumes(upgraded: UpgradedCluster) -> None:
    upgraded.cluster.wait_until_healthy()
    upgraded.verify_records()
    upgraded.open_volumes()
    upgraded.verify_contents()
    upgraded.write_volumes("destaged")
    upgraded.destage_volumes()
    upgraded.crash_and_restart()
    upgraded.verify_contents()
    upgraded.verify_new_clone()
    upgraded.verify_conversion()


@pytest.mark.sanitize
@pytest.mark.parametrize("upgraded", RELEASES, indirect=True)
def test_volumes_snapshots_keys_and_backups_open_whole(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    cluster.run("cluster", "up", cluster.directory)
    for name, node in cluster.get_nodes().items():
        config_path = cluster.directory / name / RELEASED_CONFIG_NAME
        cluster.run(node["role"], "--config", config_path, "--check")
    assert not cluster.run_json("upgrade", "status")["is_finalized"]
    verify_volumes(upgraded)
    assert cluster.run_json("upgrade", "finalize")["is_finalized"]
    upgraded.write_volumes("finalized")
    upgraded.destage_volumes()
    upgraded.crash_and_restart()
    upgraded.verify_contents()
    key_id = cluster.run_json("key", "generate", cluster.directory / MASTER_KEY_NAME)["id"]
    cluster.run("key", "rotate", key_id)
    verify_snapshots(upgraded)
    (schedule,), (expected,) = cluster.run_json("schedule", "list"), upgraded.manifest["schedules"]
    assert {key: schedule[key] for key in expected} == expected

    options = make_repository_options(cluster.directory)
    first, second = upgraded.manifest["backups"]
    cluster.run("backup", "verify", first, *options)
    cluster.run("snapshot", "create", "parent@new")
    cluster.run("backup", "create", "parent@new", *options)
    cluster.run("backup", "delete", first, *options)
    for name, model in ((second, get_snapshot_model(upgraded, second)),
                        ("parent@new", upgraded.models["parent"])):
        copy = Volume(cluster, name.replace("@", "-"))
        cluster.run("backup", "restore", name, "--to", copy.name, "--iops", 500, *options)
        model.verify_contents(copy.attach().nbd_uri)


@pytest.mark.parametrize("upgraded", RELEASES, indirect=True)
def test_metadata_backup_restores_current_records(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    (cluster.directory / "etcd0/data").rename(cluster.directory / "etcd0/lost")
    cluster.run("cluster", "up", cluster.directory)
    result = cluster.run_json("metadata", "restore", cluster.directory / BACKUP_NAME)
    assert result["refused_volumes"] == []
    assert cluster.run_json("upgrade", "status")["cluster_version"] == "0.1.0"
    verify_volumes(upgraded)
    verify_snapshots(upgraded)


@pytest.mark.parametrize("upgraded", ["4020294-converting"], indirect=True)
def test_unfinished_conversion_continues(upgraded: UpgradedCluster) -> None:
    upgraded.cluster.run("cluster", "up", upgraded.cluster.directory)
    verify_volumes(upgraded)
