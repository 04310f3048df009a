"""The current binary opens the crashed cluster of each release. See docs/design/testing.md#upgrades."""

import hashlib
import json
import tomllib
import urllib.parse
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import nbd
import pytest

from guest import Guest
from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd
from upgrade_fixture import (
    BACKUP_NAME, REFUSED_VOLUME_HOST, RELEASED_CONFIG_NAME, RELEASES_DIRECTORY,
    SOCKET_DIRECTORY_PLACEHOLDER, VolumeModel, extract_fixture, use_archived_machine,
)
from volume_state import wait_for_report

RELEASES = ["0.1.0", "200f777", "1e356d5"]


class UpgradedCluster:
    """A release's cluster, with the expected state of its volumes."""

    def __init__(self, cluster: LocalCluster, release: str) -> None:
        self.cluster = cluster
        self.release = release
        self.manifest = extract_fixture(RELEASES_DIRECTORY / f"{release}.tar.xz", cluster.directory)
        self.reports = {name: entry["report"] for name, entry in self.manifest["volumes"].items()}
        self.models = {name: VolumeModel(self.reports[name]["size_bytes"], entry["operations"])
                       for name, entry in self.manifest["volumes"].items()}
        self.uris: dict[str, str] = {}
        if "refused" in self.reports:
            # It recovers by itself when its host returns.
            self.reports["refused"]["state"] = "attached"

    def get_released_export(self, name: str, host: str) -> dict[str, Any]:
        """Returns the settings that the release printed, in this cluster's socket directory.

        Fenced guests know the paths of 0.1.0 too, so those exports need the documented command.
        """
        config = tomllib.loads((self.cluster.directory / host / "node.toml").read_text())
        directory = self.cluster.directory / host / config["socket_directory"]
        export = self.manifest["volumes"][name]["exports"][host]
        text = json.dumps(export).replace(SOCKET_DIRECTORY_PLACEHOLDER, str(directory))
        settings: dict[str, Any] = json.loads(text)
        prefix, socket_path = settings["nbd_uri"].split("?socket=")
        if self.release == "0.1.0":
            is_attached = host == self.reports[name]["attached_host"]
            command = ["attach", name, "--host"] if is_attached else ["migrate", name, "--to"]
            new_settings: dict[str, Any] = self.cluster.run_json("volume", *command, host)
            assert not Path(socket_path).exists()
            assert not Path(settings["vhost_user_socket"]).exists()
            return new_settings
        for path in (socket_path, settings["vhost_user_socket"]):
            wait_until(Path(path).exists, f"{host} exports {name} at the released path={path}")
        return settings | {"nbd_uri": f"{prefix}?socket={urllib.parse.quote(socket_path)}"}

    def open_volumes(self) -> None:
        """After 0.1.0, attached volumes must serve at their old paths, without any command."""
        for name, report in self.reports.items():
            if host := report["attached_host"]:
                self.uris[name] = self.get_released_export(name, host)["nbd_uri"]
            else:
                self.uris[name] = Volume(self.cluster, name).attach("host2").nbd_uri

    def verify_records(self) -> None:
        reports = {report["name"]: report for report in self.cluster.run_json("volume", "list")}
        assert reports.keys() == self.reports.keys()
        for name, expected in self.reports.items():
            assert {key: reports[name][key] for key in expected} == expected, name
        images = self.cluster.run_json("image", "list")
        for image, expected in zip(images, self.manifest["images"], strict=True):
            assert {key: image[key] for key in expected} == expected

    def verify_contents(self) -> None:
        for name, model in self.models.items():
            model.verify_contents(self.uris[name])

    def write_volumes(self, seed: str) -> None:
        for name, model in self.models.items():
            operations = model.make_random_operations(f"{seed}/{name}", operation_count=12)
            model.execute_operations(self.uris[name], operations)

    def destage_volumes(self) -> None:
        for name in self.models:
            Volume(self.cluster, name).destage()

    def crash_and_restart(self) -> None:
        """Also empties the read caches, which only a planned stop saves."""
        self.cluster.kill_nodes(self.cluster.get_nodes())
        self.cluster.start()
        self.cluster.wait_until_healthy()

    def verify_new_clone(self) -> None:
        clone = self.cluster.create_clone("image").attach("host2")
        report = clone.get_report()
        assert report["id"] not in [old_report["id"] for old_report in self.reports.values()]
        model = VolumeModel(report["size_bytes"], self.manifest["image_operations"])
        model.verify_contents(clone.nbd_uri)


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
        cluster.run(node["role"], "--config", config_path, "--check")
    cluster.wait_until_healthy()
    upgraded.verify_records()
    upgraded.open_volumes()
    verify_saved_read_cache(upgraded)
    upgraded.verify_contents()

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
    cluster.wait_until_healthy()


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

    cluster.kill_nodes([REFUSED_VOLUME_HOST])
    absent_path.replace(device_path)
    cluster.start_node(REFUSED_VOLUME_HOST)
    cluster.wait_until_healthy()
    upgraded.open_volumes()
    upgraded.verify_contents()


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
    cluster.wait_until_healthy()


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
