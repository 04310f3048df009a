"""The archived cluster of a release under the current binary."""

import json
import subprocess
import tomllib
import urllib.parse
from pathlib import Path
from typing import Any

import local_cluster
from local_cluster import COMMAND_TIMEOUT_SECONDS, LocalCluster, Volume, wait_until
from upgrade_fixture import (
    RELEASES_DIRECTORY, SOCKET_DIRECTORY_PLACEHOLDER, VolumeModel, extract_fixture,
)

RELEASES = ["0.1.0", "200f777", "1e356d5"]


def remove_obsolete_settings(config_path: Path) -> None:
    """Performs the upgrade step of CHANGELOG.md."""
    lines = config_path.read_text().splitlines(keepends=True)
    config_path.write_text("".join(line for line in lines if not line.startswith("chunk_size")))


def is_converted(cluster: LocalCluster) -> bool:
    status = cluster.run_json("status")
    return status["health"] == "ok" and not any("conversion" in text for text in status["warnings"])


class NodeProcesses:
    """Runs nodes without `cluster start`, which waits for their peers. Leaving it kills them."""

    def __init__(self, cluster: LocalCluster, binary: Path | None = None) -> None:
        self.binary = binary or local_cluster.BINARY
        self.nodes = cluster.get_nodes()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "NodeProcesses":
        return self

    def __exit__(self, *exception: object) -> None:
        for name in list(self.processes):
            self.kill_node(name)

    def start_node(self, name: str) -> None:
        node = self.nodes[name]
        with open(node["log_file"], "a") as log:
            self.processes[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", self.binary, node["role"], "--config",
                 node["config_file"]], stdout=log, stderr=log)

    def kill_node(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait(timeout=COMMAND_TIMEOUT_SECONDS)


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

    def create_node_files(self) -> None:
        """Interrupts `cluster up` as soon as it has written the configuration files."""
        def has_files() -> bool:
            self.cluster.run("cluster", "up", self.cluster.directory, "--timeout", "1ms",
                             expected_exit_code=None)
            return self.cluster.config.exists()

        wait_until(has_files, "`cluster up` writes its files")

    def verify_conversion(self) -> None:
        """Waits until no chunk is left, and checks every map."""
        wait_until(lambda: is_converted(self.cluster), "the conversion ends")
        for name in self.models:
            assert self.cluster.run_json("volume", "check", name)["is_consistent"], name
