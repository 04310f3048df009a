#!/usr/bin/python3
"""Runs a cluster of a released binary, crashes it, and archives its state for test_upgrade.py."""

from __future__ import annotations

import argparse
import json
import random
import re
import shutil
import signal
import subprocess
import tempfile
import urllib.parse
from pathlib import Path
from typing import Any

import local_cluster
from local_cluster import GIB, KIB, MIB, LocalCluster, Volume, run_program, wait_until
from upgrade_fixture import (
    BACKUP_NAME, MANIFEST_NAME, REFUSED_VOLUME_HOST, RELEASED_CONFIG_NAME,
    SOCKET_DIRECTORY_PLACEHOLDER, Operation, VolumeModel, link_socket_directories, make_write_data,
    use_archived_machine,
)
from volume_state import has_only_owner_and_mirror, wait_for_report

CLUSTER_OPTIONS = [
    "--hosts", 4, "--host-shards", 2, "--cache-size", "128MiB", "--storage-shards", 2,
    "--storage-nodes", 3, "--storage-size", "256MiB", "--chunk-size", "1MiB",
    "--destage-delay", "1h",
]
# The test's nodes connect to the recorded addresses until their peers have registered new ones.
# No local cluster listens on this loopback address, so those connections are refused.
RECORDED_IP_ADDRESS = "127.84.66.1"
# The socket paths of a name of 64 characters are hashed, in any socket directory.
LONG_VOLUME_NAME = "long-name-".ljust(64, "x")
REPORT_KEYS = [
    "id", "size_bytes", "paid_iops", "weight", "limit_iops", "state", "attached_host", "image",
    "migration_phase", "migration_source", "migration_destination",
]
EXPORT_KEYS = ["nbd_uri", "vhost_user_socket", "qemu_arguments", "qemu_vhost_user_arguments"]
BLOCK_BYTES = 4 * KIB


def make_self_checksummed_block(seed: str) -> str:
    """Returns, in hexadecimal, a random block that ends in the CRC32C of its other bytes."""
    data = random.Random(seed).randbytes(BLOCK_BYTES - 4)
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return (data + (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")).hex()


def list_base_operations(tag: str) -> list[Operation]:
    return [
        ["write", 0, 4 * MIB, tag],
        ["literal", 64 * KIB, BLOCK_BYTES, make_self_checksummed_block(tag)],
        ["write", 5 * MIB + 512, 10_000, tag],
    ]


def list_discard_operations(tag: str) -> list[Operation]:
    """Discards a whole chunk, a part of one and unwritten chunks, and rewrites a part of each."""
    return [
        ["discard", MIB, MIB, ""],
        ["discard", 2 * MIB + 8 * KIB, 100 * KIB, ""],
        ["zero", 3 * MIB, MIB, ""],
        ["discard", 6 * MIB, 2 * MIB, ""],
        ["write", 2 * MIB + 16 * KIB, BLOCK_BYTES, tag],
        ["write", 3 * MIB + 16 * KIB, BLOCK_BYTES, tag],
        ["write", 7 * MIB, BLOCK_BYTES, tag],
    ]


def list_dirty_operations(tag: str, size_bytes: int) -> list[Operation]:
    return [
        *(["write", index * 12 * KIB, BLOCK_BYTES, f"{tag}/small"] for index in range(12)),
        ["write", 4 * MIB - 256 * KIB, 768 * KIB, f"{tag}/large"],
        ["write", 200 * KIB + 512, 1024, f"{tag}/sectors"],
        ["write", 300 * KIB - 3, 7, f"{tag}/bytes"],
        ["literal", 64 * KIB, BLOCK_BYTES, make_self_checksummed_block(tag)],
        ["zero", 512 * KIB, 128 * KIB, ""],
        ["zero", 700 * KIB + 100, 9000, ""],
        ["discard", 4 * MIB + 64 * KIB, 64 * KIB, ""],
        ["discard", 5 * MIB, MIB, ""],
        ["write", 516 * KIB, BLOCK_BYTES, f"{tag}/after-zero"],
        ["write", 0, BLOCK_BYTES, f"{tag}/overwrite"],
        ["write", size_bytes - 512, 512, f"{tag}/end"],
    ]


class FixtureGenerator:
    """Runs the hosts and storage nodes itself, since `cluster up` expects them on 127.0.0.1."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.volumes: dict[str, Volume] = {}
        self.models: dict[str, VolumeModel] = {}
        self.exports: dict[str, dict[str, Any]] = {}
        self.dirty_writes: list[Operation] = []

    def start_process(self, name: str) -> None:
        directory = self.cluster.directory / name
        with (directory / "node.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [local_cluster.BINARY, name.rstrip("0123456789"), "--config",
                 directory / "node.toml"], stdout=log, stderr=log)

    def stop_processes(self, names: list[str], signal_number: int) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes.pop(name).wait()

    def start_cluster(self, options: list[object]) -> None:
        self.cluster.start(*options)
        self.cluster.stop()
        link_socket_directories(self.cluster.directory)
        for name in self.cluster.get_nodes():
            self.cluster.erase_data_directory(name)
        self.start_nodes([REFUSED_VOLUME_HOST])
        self.wait_for_processes()

    def start_nodes(self, stopped_hosts: list[str]) -> None:
        for name in ("etcd0", "manager0"):
            self.cluster.start_node(name)
        for name, node in self.cluster.get_nodes().items():
            if node["role"] in ("host", "storage"):
                path = Path(node["config_file"])
                path.write_text(path.read_text().replace(
                    'listen_address = "127.0.0.1', f'listen_address = "{RECORDED_IP_ADDRESS}'))
                if name not in stopped_hosts:
                    self.start_process(name)

    def wait_for_processes(self) -> None:
        wait_until(lambda: len(self.cluster.run_json("status")["nodes"]) > len(self.processes),
                   "every node has registered")
        self.cluster.wait_until_healthy()

    def create_volume(self, name: str, size_bytes: int, *options: object) -> None:
        self.cluster.run("volume", "create", name, "--size", size_bytes,
                         "--iops", 2000 + len(self.volumes), *options)
        self.volumes[name] = Volume(self.cluster, name)
        self.models[name] = VolumeModel(
            size_bytes, self.models["image"].operations if "--image" in options else [])

    def record_export(self, name: str, host: str, *command: str) -> None:
        result = self.cluster.run_json("volume", *command)
        self.volumes[name].nbd_uri = result["nbd_uri"]
        text = urllib.parse.unquote(json.dumps({key: result[key] for key in EXPORT_KEYS}))
        self.exports.setdefault(name, {})[host] = json.loads(
            text.replace(str(self.cluster.directory / host / "nbd"), SOCKET_DIRECTORY_PLACEHOLDER))

    def attach_volume(self, name: str, host: str) -> None:
        self.exports.pop(name, None)
        self.record_export(name, host, "attach", name, "--host", host, "--force")

    def detach_volume(self, name: str) -> None:
        self.volumes[name].detach()
        del self.exports[name]

    def write_destaged(self, name: str, operations: list[Operation]) -> None:
        self.models[name].execute_operations(self.volumes[name].nbd_uri, operations)
        self.volumes[name].destage()

    def write_image(self) -> None:
        self.create_volume("template", 8 * MIB)
        self.attach_volume("template", "host0")
        self.write_destaged("template", list_base_operations("image"))
        self.cluster.run("image", "create", "image", "--from-volume", "template")
        self.models["image"] = VolumeModel(8 * MIB, self.models["template"].operations)
        self.write_destaged("template", [["write", 0, MIB, "template/after-image"]])
        self.detach_volume("template")

    def write_backend(self) -> None:
        self.write_image()
        self.create_volume("deleted", 8 * MIB)
        self.create_volume("untouched-clone", 12 * MIB, "--image", "image")
        self.create_volume("clone", 8 * MIB, "--image", "image")
        self.create_volume("detached", 8 * MIB, "--weight", 7, "--limit-iops", 50_000)
        self.create_volume("dirty", 8 * MIB + 512)
        self.create_volume("cached", 8 * MIB)
        self.create_volume("sparse", 6 * GIB)
        for name in ("deleted", "detached", "dirty", "cached", "sparse"):
            self.attach_volume(name, "host2" if name == "cached" else "host1")
            self.write_destaged(name, list_base_operations(f"{name}/base"))
        self.attach_volume("clone", "host1")
        self.cluster.run("metadata", "backup", self.cluster.directory / BACKUP_NAME)

        # The restart writes the chunk stores' checkpoints. Later changes stay in their journals.
        for name in self.cluster.get_nodes("storage"):
            self.stop_processes([name], signal.SIGTERM)
            self.start_process(name)
            self.cluster.wait_until_healthy()
        self.attach_volume("dirty", "host0")
        for name in ("detached", "dirty", "sparse", "clone"):
            self.write_destaged(name, list_discard_operations(f"{name}/rewritten"))
        self.write_destaged("sparse", [["write", 5 * GIB - 8 * KIB, 16 * KIB, "sparse/high"],
                                       ["write", 4 * GIB, 16 * KIB, "sparse/high"],
                                       ["discard", 4 * GIB - 64 * MIB, 128 * MIB, ""]])
        self.detach_volume("detached")
        self.detach_volume("deleted")
        self.volumes.pop("deleted").delete()
        for name, host in (("migrating", "host0"), (LONG_VOLUME_NAME, "host1")):
            self.create_volume(name, 8 * MIB)
            self.attach_volume(name, host)
            self.write_destaged(name, [["write", 0, MIB, f"{name[:9]}/base"]])

    def refuse_volume(self) -> None:
        """Both copies of a dirty log crash, and only the mirror restarts."""
        self.start_process(REFUSED_VOLUME_HOST)
        self.wait_for_processes()
        self.create_volume("refused", 8 * MIB)
        self.attach_volume("refused", REFUSED_VOLUME_HOST)
        volume = self.volumes["refused"]
        self.write_destaged("refused", list_base_operations("refused/base"))
        self.models["refused"].execute_operations(
            volume.nbd_uri, list_dirty_operations("refused/dirty", 8 * MIB))
        mirror = wait_for_report(volume, has_only_owner_and_mirror)["mirror_host"]
        self.stop_processes([REFUSED_VOLUME_HOST, mirror], signal.SIGKILL)
        self.start_process(mirror)
        wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")

    def degrade_groups(self) -> None:
        """One of the three storage nodes misses a destaged write, and every later one."""
        self.stop_processes([max(self.cluster.get_nodes("storage"))], signal.SIGKILL)
        self.write_destaged("dirty", [["write", 6 * MIB, 64 * KIB, "dirty/degraded"]])

    def save_read_cache(self) -> None:
        for _ in range(3):
            self.models["cached"].verify_contents(self.volumes["cached"].nbd_uri)
        self.stop_processes(["host2"], signal.SIGTERM)

    def write_logs(self) -> None:
        names = [name for name in self.exports if name not in ("cached", "refused")]
        # A change of mirror destages, so every volume must leave host2 first.
        for name in names:
            self.write_destaged(name, [["write", 900 * KIB, BLOCK_BYTES, f"{name[:9]}/late"]])
            wait_for_report(self.volumes[name], lambda report: report["fragment_count"] == 1
                            and set(report["copy_hosts"]) == {"host0", "host1"})
        source_uri = self.volumes["migrating"].nbd_uri
        self.record_export("migrating", "host1", "migrate", "migrating", "--to", "host1")
        self.volumes["migrating"].nbd_uri = source_uri
        for name in names:
            model = self.models[name]
            operations = list_dirty_operations(f"{name[:9]}/dirty", model.size_bytes)
            if name == "sparse":
                operations.append(["zero", 5 * GIB, 64 * MIB, ""])
            model.execute_operations(self.volumes[name].nbd_uri, operations)
            self.dirty_writes += [operation for operation in operations
                                  if operation[0] == "write" and operation[2] >= BLOCK_BYTES]

    def write_manifest(self, **entries: object) -> None:
        volumes = {}
        for name, volume in self.volumes.items():
            report = volume.get_report()
            volumes[name] = {"report": {key: report[key] for key in REPORT_KEYS},
                             "exports": self.exports.get(name, {}),
                             "operations": self.models[name].operations}
        manifest = {"volumes": volumes, "images": self.cluster.run_json("image", "list"),
                    "image_operations": self.models["image"].operations, **entries}
        (self.cluster.directory / MANIFEST_NAME).write_text(json.dumps(manifest))

    def crash_cluster(self) -> None:
        """Kills every node before any can react to another's death."""
        for process in self.processes.values():
            process.send_signal(signal.SIGSTOP)
        self.cluster.kill_nodes(["manager0", "etcd0"])
        self.stop_processes(list(self.processes), signal.SIGKILL)

    def verify_dirty_data_is_only_in_logs(self) -> None:
        for path in self.cluster.directory.glob("*/data/*.device"):
            contents = path.read_bytes()
            is_expected = path.parts[-3] in ("host0", "host1")
            for operation in self.dirty_writes:
                assert (make_write_data(operation)[:512] in contents) == is_expected, (
                    f"{path}: presence of {operation} is not {is_expected}; a stall may have "
                    "started a destage, so run the generator again")

    def write_archive(self, archive_path: Path, *other_members: str) -> None:
        directory = self.cluster.directory
        members = ["cluster.json", MANIFEST_NAME, BACKUP_NAME, *other_members]
        for name in self.cluster.get_nodes():
            shutil.copy(directory / name / "node.toml", directory / name / RELEASED_CONFIG_NAME)
            members += [f"{name}/data", f"{name}/{RELEASED_CONFIG_NAME}"]
        forbidden_pattern = re.compile(b"PRIVATE KEY|" + re.escape(bytes(directory)))
        for member_path in (directory / member for member in members):
            for path in filter(Path.is_file, [member_path, *member_path.rglob("*")]):
                assert not forbidden_pattern.search(path.read_bytes()), f"{path} has a key or path"
        run_program("tar", "--create", "--xz", "--sparse", "--hole-detection=raw", "--sort=name",
                    "--owner=0", "--group=0", "--numeric-owner", "--mtime=@0", "--exclude=*.tmp",
                    "--file", archive_path, "--directory", directory, *members)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the released twinblk")
    parser.add_argument("archive", type=Path, help="as in tests/integration/releases/0.1.0.tar.xz")
    arguments = parser.parse_args()
    local_cluster.BINARY = arguments.binary.resolve()
    directory = Path(tempfile.mkdtemp(prefix="twinblk-upgrade-fixture-", dir="/tmp"))
    with use_archived_machine(directory), LocalCluster(directory) as cluster:
        generator = FixtureGenerator(cluster)
        try:
            generator.start_cluster(CLUSTER_OPTIONS)
            generator.write_backend()
            generator.refuse_volume()
            generator.degrade_groups()
            generator.save_read_cache()
            generator.write_logs()
            generator.write_manifest()
            generator.crash_cluster()
        finally:
            generator.stop_processes(list(generator.processes), signal.SIGKILL)
        generator.verify_dirty_data_is_only_in_logs()
        generator.write_archive(arguments.archive.resolve())


if __name__ == "__main__":
    main()
