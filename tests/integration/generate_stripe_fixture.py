#!/usr/bin/python3
"""Archives a crashed cluster of a release that has stripes, for test_stripe_release.py."""

import argparse
import signal
import tempfile
from pathlib import Path

import local_cluster
from generate_upgrade_fixture import FixtureGenerator, list_dirty_operations
from local_cluster import KIB, MIB, LocalCluster, wait_until
from upgrade_fixture import (
    BACKUP_NAME, MASTER_KEY_NAME, PASSWORD_NAME, REPOSITORY_NAME, Operation, VolumeModel,
    make_repository_options, use_archived_machine,
)
from upgraded_cluster import UpgradedCluster

CLUSTER_OPTIONS: list[object] = [
    "--hosts", 4, "--host-shards", 2, "--cache-size", "128MiB", "--storage-nodes", 6,
    "--storage-size", "512MiB", "--destage-delay", "1h",
]
SIZE_BYTES = 8 * MIB


def list_writes(tag: str, index: int) -> list[Operation]:
    """Ciphertext does not compress, so the writes are small. Consecutive indexes overlap."""
    return [["write", index * 48 * KIB, 64 * KIB, tag], ["write", 5 * MIB + 512, 5000, tag],
            ["discard", index * 48 * KIB + 8 * KIB, 8 * KIB, ""]]


class StripeFixtureGenerator(FixtureGenerator):
    def __init__(self, cluster: LocalCluster) -> None:
        super().__init__(cluster)
        self.snapshots: dict[str, list[Operation]] = {}

    def create_snapshots(self, *names: str) -> None:
        self.cluster.run("snapshot", "create", *names)
        for name in names:
            self.snapshots[name] = list(self.models[name.split("@")[0]].operations)

    def create_written_volume(self, name: str, host: str, *options: str) -> None:
        self.create_volume(name, SIZE_BYTES, *options)
        if "--snapshot" in options:
            self.models[name] = VolumeModel(SIZE_BYTES, self.snapshots[options[-1]])
        self.attach_volume(name, host)
        self.write_destaged(name, list_writes(f"{name}/base", len(self.volumes)))

    def write_snapshots(self) -> None:
        self.create_written_volume("parent", "host0")
        self.create_written_volume("plain", "host1", "--unencrypted")
        self.cluster.run("image", "create", "image", "--from-volume", "parent")
        self.models["image"] = VolumeModel(SIZE_BYTES, self.models["parent"].operations)
        self.create_written_volume("image-clone", "host1", "--image", "image")
        self.create_snapshots("parent@first", "plain@first")
        self.write_destaged("parent", list_writes("parent/second", 2))
        self.create_snapshots("parent@second")
        self.create_written_volume("clone", "host2", "--snapshot", "parent@second")
        self.create_snapshots("clone@deleted")
        self.create_written_volume("grandchild", "host0", "--snapshot", "clone@deleted")
        self.cluster.run("snapshot", "delete", "clone@deleted")
        del self.snapshots["clone@deleted"]
        self.create_written_volume("flattened", "host2", "--snapshot", "parent@first")
        self.cluster.run("volume", "flatten", "flattened")
        self.detach_volume("flattened")

        self.create_written_volume("reverted", "host1")
        self.create_snapshots("reverted@target")
        self.write_destaged("reverted", list_writes("reverted/undone", 7))
        self.create_snapshots("reverted@undone")
        self.detach_volume("reverted")
        self.cluster.run("volume", "revert", "reverted", "--to", "target")
        self.models["reverted"] = VolumeModel(SIZE_BYTES, self.snapshots["reverted@target"])
        self.attach_volume("reverted", "host1")

        self.create_written_volume("deleted", "host0")
        self.create_snapshots("deleted@base")
        self.create_written_volume("orphan", "host0", "--snapshot", "deleted@base")
        self.detach_volume("deleted")
        self.volumes.pop("deleted").delete()
        del self.snapshots["deleted@base"]

    def write_cluster(self) -> None:
        directory = self.cluster.directory
        self.start_cluster(CLUSTER_OPTIONS)
        self.write_snapshots()
        self.cluster.run("metadata", "backup", directory / BACKUP_NAME)
        (directory / PASSWORD_NAME).write_text("a password for tests only\n")
        backups = ["parent@first", "parent@second"]
        for name in backups:
            self.cluster.run("backup", "create", name, *make_repository_options(directory))
        self.create_written_volume("scheduled", "host2")
        self.cluster.run("schedule", "set", "scheduled@daily", "--every", "24h", "--keep", 1000)
        wait_until(lambda: self.cluster.run_json("snapshot", "list", "scheduled"), "a snapshot")
        (scheduled,) = self.cluster.run_json("snapshot", "list", "scheduled")
        self.snapshots[scheduled["name"]] = list(self.models["scheduled"].operations)
        for name in self.exports:
            operations = list_dirty_operations(f"{name}/dirty", SIZE_BYTES)
            self.models[name].execute_operations(self.volumes[name].nbd_uri, [
                operation for operation in operations
                if operation[0] != "write" or operation[2] < 256 * KIB])
        self.create_snapshots("clone@logged")
        for name, volume in self.volumes.items():
            assert name not in self.exports or name == "clone" or volume.get_report()["dirty_bytes"]
        self.write_manifest(snapshots=self.snapshots, backups=backups,
                            schedules=self.cluster.run_json("schedule", "list"))

    def start_conversion(self) -> None:
        """Slow drives keep the conversion of the previous release's archive unfinished."""
        upgraded = UpgradedCluster(self.cluster, "1e356d5")
        upgraded.create_node_files()
        for node in self.cluster.get_nodes("storage").values():
            path = Path(node["config_file"])
            assert "bandwidth = 0" in path.read_text()
            path.write_text(path.read_text().replace("bandwidth = 0", "bandwidth = 1000000"))
        self.start_nodes([])
        wait_until(lambda: self.cluster.run("volume", "destage", "dirty", "--timeout", "5",
                                            expected_exit_code=None).returncode == 0,
                   "a volume has a commit above its unconverted blocks")
        status = self.cluster.run("status", expected_exit_code=None).stdout
        assert "conversion" in status, status
        print(status)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the released twinblk")
    parser.add_argument("archive", type=Path, help="in tests/integration/releases")
    parser.add_argument("--converting", action="store_true",
                        help="archive an unfinished conversion of 1e356d5's archive instead")
    arguments = parser.parse_args()
    local_cluster.BINARY = arguments.binary.resolve()
    directory = Path(tempfile.mkdtemp(prefix="twinblk-upgrade-fixture-", dir="/tmp"))
    with use_archived_machine(directory), LocalCluster(directory) as cluster:
        generator = StripeFixtureGenerator(cluster)
        try:
            if arguments.converting:
                generator.start_conversion()
            else:
                generator.write_cluster()
            generator.crash_cluster()
        finally:
            generator.stop_processes(list(generator.processes), signal.SIGKILL)
        members = [] if arguments.converting else [PASSWORD_NAME, REPOSITORY_NAME]
        generator.write_archive(arguments.archive.resolve(), MASTER_KEY_NAME, *members)


if __name__ == "__main__":
    main()
