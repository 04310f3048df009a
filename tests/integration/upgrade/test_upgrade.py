"""The current binary converts the crashed cluster of each release.

See docs/design/testing.md#upgrades.
"""

import hashlib
import os
import random
import time
from collections.abc import Iterator
from contextlib import nullcontext

import nbd
import pytest

from guest import Guest
from local_cluster import MIB, LocalCluster, Volume, run_program, wait_until
from namespaces import enter_namespace
from nbd_client import connect_nbd
from upgrade_fixture import (
    BACKUP_NAME, REFUSED_VOLUME_HOST, RELEASED_CONFIG_NAME, use_archived_machine,
)
from upgraded_cluster import RELEASES, NodeProcesses, UpgradedCluster, remove_obsolete_settings
from volume_state import wait_for_report


@pytest.fixture(params=RELEASES)
def upgraded(
    request: pytest.FixtureRequest, unstarted_cluster: LocalCluster
) -> Iterator[UpgradedCluster]:
    has_machine_identity = request.param != "0.1.0"
    directory = unstarted_cluster.directory
    with use_archived_machine(directory) if has_machine_identity else nullcontext():
        yield UpgradedCluster(unstarted_cluster, request.param)


def verify_saved_read_cache(upgraded: UpgradedCluster) -> None:
    with connect_nbd(upgraded.uris["cached"]) as handle:
        assert handle.pread(MIB, 0) == upgraded.models["cached"].get_segment(0)
    report = wait_for_report(Volume(upgraded.cluster, "cached"))
    assert (report["read_hit_bytes"], report["read_miss_bytes"]) == (MIB, 0)


@pytest.mark.sanitize
def test_crashed_cluster_of_a_release_opens_whole(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    cluster.run("cluster", "up", cluster.directory)
    for name, node in cluster.get_nodes().items():
        config_path = cluster.directory / name / RELEASED_CONFIG_NAME
        remove_obsolete_settings(config_path)
        cluster.run(node["role"], "--config", config_path, "--check")
    cluster.wait_until_healthy()
    upgraded.verify_records()
    upgraded.open_volumes()
    verify_saved_read_cache(upgraded)
    upgraded.verify_contents()
    upgraded.verify_conversion()
    assert cluster.run_json("volume", "check", "untouched-clone")["live_bytes"] == 0

    # The prepared migration continues: the destination reads, and its first write moves the volume.
    upgraded.uris["migrating"] = upgraded.get_released_export("migrating", "host1")["nbd_uri"]
    upgraded.models["migrating"].verify_contents(upgraded.uris["migrating"])
    upgraded.write_volumes("logged")
    assert Volume(cluster, "migrating").get_report()["attached_host"] == "host1"
    upgraded.crash_and_restart()
    upgraded.verify_contents()

    upgraded.write_volumes("destaged")
    upgraded.destage_volumes()
    upgraded.crash_and_restart()
    upgraded.verify_contents()
    upgraded.verify_new_clone()
    upgraded.verify_conversion()


@pytest.mark.parametrize("upgraded", ["1e356d5"], indirect=True)
def test_refused_volume_stays_refused_until_its_device_returns(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    (device_path,) = (cluster.directory / REFUSED_VOLUME_HOST / "data").glob("*.device")
    absent_path = device_path.rename(cluster.directory / "absent.device")
    cluster.run("cluster", "up", cluster.directory)
    uri = upgraded.get_released_export("refused", REFUSED_VOLUME_HOST)["nbd_uri"]
    with connect_nbd(uri) as handle, pytest.raises(nbd.Error):
        handle.pread(4096, 0)
    assert Volume(cluster, "refused").get_report()["state"] == "refused"
    wait_until(lambda: "conversion" not in cluster.run("status", expected_exit_code=None).stdout,
               "the refused volume is converted too")

    cluster.kill_nodes([REFUSED_VOLUME_HOST])
    absent_path.replace(device_path)
    cluster.start_node(REFUSED_VOLUME_HOST)
    cluster.wait_until_healthy()
    upgraded.open_volumes()
    upgraded.verify_conversion()
    upgraded.verify_contents()


def test_conversion_resumes_after_random_kills(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    generator = random.Random(f"{os.environ.get('TWINBLK_TEST_SEED', 1)}/{upgraded.release}")
    upgraded.create_node_files()
    cluster.start_node("etcd0")
    with NodeProcesses(cluster) as processes:
        names = sorted(processes.nodes.keys() - {"etcd0"})
        for name in names:
            processes.start_node(name)
        # The intervals grow, so that every step is interrupted and finally has enough time.
        max_interval_seconds = 0.05
        log_path = cluster.directory / "manager0/node.log"
        while "is converted to stripes" not in log_path.read_text():
            assert max_interval_seconds < 20, "the conversion does not end"
            time.sleep(generator.uniform(0, max_interval_seconds))
            max_interval_seconds *= 1.15
            name = generator.choice(names)
            processes.kill_node(name)
            processes.start_node(name)
    cluster.start()
    upgraded.verify_conversion()
    upgraded.verify_records()
    upgraded.open_volumes()
    upgraded.verify_contents()
    upgraded.verify_new_clone()


@pytest.mark.parametrize("upgraded", ["1e356d5"], indirect=True)
def test_drive_with_unconverted_chunks_is_not_released(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    upgraded.create_node_files()
    cluster.start_node("etcd0")
    with NodeProcesses(cluster) as processes:
        # Without hosts, the conversion stays pending.
        for name in processes.nodes:
            if name.startswith(("manager", "storage")):
                processes.start_node(name)
        wait_until(
            lambda: "storage0" in cluster.run("drive", "list", expected_exit_code=None).stdout,
            "the drives are listed",
        )
        drive = cluster.run_json("drive", "list")[0]
        for action in ("drain", "remove"):
            result = cluster.run(
                "drive", action, drive["node"], drive["id"], expected_exit_code=None)
            assert result.returncode != 0
            assert "holds chunks until the conversion" in result.stderr


@pytest.mark.parametrize("upgraded", ["0.1.0"], indirect=True)
def test_removal_of_a_lost_node_names_the_option_that_ends_its_wait(
    upgraded: UpgradedCluster
) -> None:
    cluster = upgraded.cluster
    upgraded.create_node_files()
    cluster.start_node("etcd0")
    with NodeProcesses(cluster) as processes:
        for name in processes.nodes:
            if name.startswith(("manager", "storage")):
                processes.start_node(name)
        wait_until(
            lambda: "storage3" in cluster.run("drive", "list", expected_exit_code=None).stdout,
            "the drives are listed",
        )
        processes.kill_node("storage3")
        wait_until(
            lambda: "node remove storage3 --accept-rollback-risk" in cluster.run(
                "node", "remove", "storage3", "--timeout", "3s", expected_exit_code=None).stderr,
            "the error names the option",
        )


@pytest.mark.parametrize("upgraded", ["200f777"], indirect=True)
def test_status_names_the_node_that_the_freeze_waits_for(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    upgraded.create_node_files()
    cluster.start_node("etcd0")
    with NodeProcesses(cluster) as processes:
        for name in processes.nodes.keys() - {"etcd0", "storage2"}:
            processes.start_node(name)
        wait_until(
            lambda: "waits for storage nodes storage2;"
            in cluster.run("status", expected_exit_code=None).stdout,
            "status names storage2",
        )
        processes.start_node("storage2")
        upgraded.verify_conversion()

        # The node registered two shards for its device's two regions, and now has one.
        processes.kill_node("storage2")
        (cluster.directory / "storage2/data/storage.device").unlink()
        processes.start_node("storage2")
        wait_until(
            lambda: [drive["state"] for drive in cluster.run_json("drive", "list")
                     if drive["node"] == "storage2"].count("up") == 1,
            "storage2 serves its new device",
        )
        upgraded.open_volumes()
        upgraded.verify_contents()


@pytest.mark.parametrize("upgraded", ["0.1.0"], indirect=True)
def test_nearly_full_cluster_is_refused_before_any_change(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    data_directory = cluster.directory / "storage1/data"
    original_directory = data_directory.rename(cluster.directory / "storage1/original")

    def compute_digests() -> dict[str, bytes]:
        digests = {}
        for path in cluster.directory.glob("*/data/*.device"):
            with path.open("rb") as file:
                digests[str(path)] = hashlib.file_digest(file, "sha1").digest()
        return digests

    with enter_namespace("mnt"):
        data_directory.mkdir()
        used_bytes = sum(path.stat().st_blocks * 512 for path in original_directory.iterdir())
        run_program("mount", "--types", "tmpfs", "--options", f"size={used_bytes + 16 * MIB}",
                    "none", data_directory)
        run_program("cp", "--archive", "--no-target-directory", original_directory, data_directory)
        digests = compute_digests()
        error = cluster.run("cluster", "up", cluster.directory, expected_exit_code=1).stderr
        assert "storage1" in error and "too full for the conversion" in error
        for options in [("--check",), ()]:
            error = cluster.run("storage", "--config", cluster.directory / "storage1/node.toml",
                                *options, expected_exit_code=2).stderr
            assert "required_bytes=" in error
        assert len(digests) == 7 and compute_digests() == digests

        run_program("mount", "--options", "remount,size=1G", data_directory)
        cluster.run("cluster", "up", cluster.directory)
        upgraded.verify_conversion()
        upgraded.open_volumes()
        upgraded.verify_contents()


@pytest.mark.parametrize("upgraded", ["200f777"], indirect=True)
def test_deleting_everything_during_the_conversion_frees_all_space(
    upgraded: UpgradedCluster
) -> None:
    cluster = upgraded.cluster
    cluster.run("cluster", "up", cluster.directory)
    for name in upgraded.models:
        Volume(cluster, name).detach()
        Volume(cluster, name).delete()
    cluster.run("image", "delete", "image")
    wait_until(lambda: not any(cluster.get_storage_figures("allocated_bytes").values()),
               "no chunk or stripe is left")


def test_backup_of_a_release_restores_current_records(upgraded: UpgradedCluster) -> None:
    """The backup is older than the nodes' journals, so the restore needs both."""
    cluster = upgraded.cluster
    (cluster.directory / "etcd0/data").rename(cluster.directory / "etcd0/lost")
    cluster.run("cluster", "up", cluster.directory)
    result = cluster.run_json("metadata", "restore", cluster.directory / BACKUP_NAME)
    assert (result["volume_count"], result["refused_volumes"]) == (len(upgraded.models), [])
    cluster.wait_until_healthy()
    upgraded.verify_records()
    upgraded.open_volumes()
    upgraded.verify_contents()
    upgraded.write_volumes("restored")
    upgraded.destage_volumes()
    upgraded.verify_contents()
    upgraded.verify_new_clone()
    upgraded.verify_conversion()


@pytest.mark.parametrize("upgraded", ["200f777"], indirect=True)
def test_backup_from_before_the_conversion_finds_the_converted_roots(
    upgraded: UpgradedCluster
) -> None:
    """Without the nodes' journals the volumes are refused, but their data must survive."""
    cluster = upgraded.cluster
    cluster.run("cluster", "up", cluster.directory)
    upgraded.verify_conversion()
    upgraded.destage_volumes()
    cluster.kill_nodes(cluster.get_nodes())
    cluster.erase_data_directory("etcd0")
    for path in cluster.directory.glob("*/data/*.journal"):
        path.unlink()
    cluster.start_node("etcd0")
    with NodeProcesses(cluster) as processes:
        for name in processes.nodes.keys() - {"etcd0"}:
            processes.start_node(name)
        wait_until(lambda: cluster.run("status", expected_exit_code=None).stdout, "a manager runs")
        result = cluster.run_json("metadata", "restore", cluster.directory / BACKUP_NAME)
        assert {"template", "clone"} <= set(result["refused_volumes"])
        for name in upgraded.models.keys() & set(result["refused_volumes"]):
            copy = Volume(cluster, cluster.run_json("volume", "salvage", name)["name"])
            upgraded.models[name].verify_contents(copy.attach().nbd_uri)


def test_qemu_arguments_of_a_release_still_serve(upgraded: UpgradedCluster) -> None:
    upgraded.cluster.run("cluster", "up", upgraded.cluster.directory)
    upgraded.cluster.wait_until_healthy()
    arguments = (upgraded.get_released_export("dirty", "host0")["qemu_vhost_user_arguments"]
                 + upgraded.get_released_export("clone", "host1")["qemu_arguments"])
    with Guest(arguments) as guest:
        for name, device in (("dirty", "/dev/vda"), ("clone", "/dev/vdb")):
            model = upgraded.models[name]
            contents = b"".join(map(model.get_segment, range((model.size_bytes - 1) // MIB + 1)))
            assert hashlib.md5(contents).hexdigest() in guest.run_command(f"md5sum {device}"), name


@pytest.mark.parametrize("upgraded", ["1e356d5"], indirect=True)
def test_released_volumes_are_encrypted_while_they_serve(upgraded: UpgradedCluster) -> None:
    upgraded.cluster.run("cluster", "up", upgraded.cluster.directory)
    upgraded.open_volumes()
    for name in ("dirty", "clone"):
        report = upgraded.cluster.run_json("volume", "encrypt", name)
        assert (report["is_encrypted"], report["plaintext_bytes"]) == (True, 0)
    upgraded.crash_and_restart()
    upgraded.verify_contents()
