#!/usr/bin/python3
"""Measures a manager's start, and a backup and restore of the metadata, with a large etcd.

It copies the records of a real volume and snapshot in the etcd of a local cluster. Each round of
snapshots covers all volumes, as schedules do, so etcd does not store them in key order. It prints
one JSON line for each phase, with the CPU time and the peak memory of each role. The full size needs
30 GB of memory. Example: bench/metadata_size.py --volumes 35000 --snapshots 500000
"""

import argparse
import collections
import contextlib
import json
import os
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import]
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory  # type: ignore[import]

from measurement import Figures, Settings, start_cluster
import local_cluster
from local_cluster import MIB, REPOSITORY, LocalCluster, Volume, run_program, wait_until
from nbd_client import connect_nbd

TRANSACTION_KEY_COUNT = 100
OUTSTANDING_TRANSACTION_COUNT = 32
IDLE_SECONDS = 10
TIMEOUT_SECONDS = 1800  # Of one phase.
BLOCK = b"x" * 4096


class Etcd:
    """A client of a local cluster's first member."""

    def __init__(self, cluster: LocalCluster) -> None:
        with tempfile.NamedTemporaryFile() as file:
            run_program("protoc", "-I", REPOSITORY, "--include_imports", "-o", file.name,
                        *(REPOSITORY / "proto").glob("*.proto"))
            self._pool = descriptor_pool.DescriptorPool()
            for descriptor in descriptor_pb2.FileDescriptorSet.FromString(file.read()).file:
                self._pool.Add(descriptor)
        self._factory = message_factory.MessageFactory(self._pool)
        config = tomllib.loads((cluster.directory / "etcd0/node.toml").read_text())
        files = ("ca.crt", "manager0/node.key", "manager0/node.crt")
        self._channel = grpc.secure_channel(
            config["members"][0]["client_address"],
            grpc.ssl_channel_credentials(*((cluster.directory / f).read_bytes() for f in files)),
            [("grpc.enable_http_proxy", 0)])

    def make_message(self, name: str, **fields: object) -> Any:
        return self._factory.GetPrototype(self._pool.FindMessageTypeByName(name))(**fields)

    def read_record(self, type_name: str, key: str) -> Any:
        request = self.make_message("etcdserverpb.RangeRequest", key=key.encode())
        response = self.make_message("etcdserverpb.RangeResponse")
        response.ParseFromString(
            self._channel.unary_unary("/etcdserverpb.KV/Range")(request.SerializeToString()))
        record = self.make_message(f"twinblk.proto.{type_name}")
        record.ParseFromString(response.kvs[0].value)
        return record

    def write_records(self, records: Iterator[tuple[str, Any]]) -> None:
        send = self._channel.unary_unary("/etcdserverpb.KV/Txn").future
        calls: collections.deque[Any] = collections.deque()
        request = self.make_message("etcdserverpb.TxnRequest")
        for key, record in records:
            put = request.success.add().request_put
            put.key, put.value = key.encode(), record.SerializeToString()
            if len(request.success) == TRANSACTION_KEY_COUNT:
                calls.append(send(request.SerializeToString()))
                request.Clear()
                if len(calls) > OUTSTANDING_TRANSACTION_COUNT:
                    calls.popleft().result()
        for call in (*calls, send(request.SerializeToString())):
            call.result()


def generate_records(etcd: Etcd, volume_count: int,
                     snapshot_count: int) -> Iterator[tuple[str, Any]]:
    """Each record is valid until the next one is requested."""
    cluster = etcd.read_record("ClusterRecord", "cluster")
    name = etcd.read_record("NameRecord", "names/template")
    volume = etcd.read_record("VolumeRecord", f"volumes/{name.volume_id:016x}")
    snapshot = etcd.read_record("SnapshotRecord", f"snapshots/{volume.id:016x}/first")
    # The copies have no roots, so no host may get their leases.
    volume.ClearField("lease")
    volume.needs_root_lease = False
    first_id = cluster.next_volume_id
    for volume_id in range(first_id, first_id + volume_count):
        volume.id = name.volume_id = volume_id
        volume.name = f"volume-{os.urandom(16).hex()}"
        yield f"volumes/{volume_id:016x}", volume
        yield f"names/{volume.name}", name
    for index in range(snapshot_count):
        snapshot.volume_id = first_id + index % volume_count
        snapshot.id = index + 1
        snapshot.name = f"daily-202701{index // volume_count:02}-030000"
        yield f"snapshots/{snapshot.volume_id:016x}/{snapshot.name}", snapshot
    cluster.next_volume_id += volume_count
    yield "cluster", cluster


def list_processes(cluster: LocalCluster) -> dict[Path, str]:
    """Returns the role of each directory in /proc. etcd is a child of its node's process."""
    roles = {}
    for node in cluster.get_nodes().values():
        if pid := node["pid"]:
            for process in (pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
                roles[Path(f"/proc/{process}")] = node["role"]
    return roles


def read_cpu_seconds(process: Path) -> float:
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_memory_mib(process: Path, field: str) -> int:
    return int((process / "status").read_text().partition(f"{field}:")[2].split()[0]) // 1024


@contextlib.contextmanager
def measure_phase(cluster: LocalCluster, name: str) -> Iterator[Figures]:
    """Each figure is the highest among the processes of its role."""
    start_cpu_seconds = {}
    for process in list_processes(cluster):
        start_cpu_seconds[process] = read_cpu_seconds(process)
        (process / "clear_refs").write_text("5")  # Resets VmHWM.
    figures: Figures = {"phase": name}
    start_time = time.monotonic()
    yield figures
    figures["seconds"] = round(time.monotonic() - start_time, 1)
    for process, role in list_processes(cluster).items():
        cpu_seconds = round(read_cpu_seconds(process) - start_cpu_seconds.get(process, 0), 1)
        for key, value in (("cpu_seconds", cpu_seconds),
                           ("peak_mib", read_memory_mib(process, "VmHWM"))):
            if role != "host":
                figures[f"{role}_{key}"] = max(figures.get(f"{role}_{key}", 0), value)
    print(json.dumps(figures), file=sys.__stdout__, flush=True)


def run_until_successful(cluster: LocalCluster, *arguments: object) -> None:
    wait_until(lambda: cluster.run(*arguments, expected_exit_code=None).returncode == 0,
               f"{arguments} succeeds", TIMEOUT_SECONDS)


def read_through_new_lease(cluster: LocalCluster) -> None:
    run_until_successful(cluster, "volume", "attach", "template", "--host", "host0")
    with connect_nbd(Volume(cluster, "template").attach().nbd_uri) as handle:
        assert handle.pread(len(BLOCK), 0) == BLOCK


def fill_etcd(cluster: LocalCluster, volume_count: int, snapshot_count: int) -> None:
    template = cluster.create_volume("100GiB", "template").attach()
    with connect_nbd(template.nbd_uri) as handle:
        handle.pwrite(BLOCK, 0)
    cluster.run("snapshot", "create", "template@first")
    template.destage()
    template.detach()
    cluster.kill_nodes(cluster.get_nodes("manager"))
    with measure_phase(cluster, "fill"):
        etcd = Etcd(cluster)
        etcd.write_records(generate_records(etcd, volume_count, snapshot_count))


def measure_start(cluster: LocalCluster, name: str) -> None:
    with measure_phase(cluster, name):
        for manager in cluster.get_nodes("manager"):
            cluster.start_node(manager)
        read_through_new_lease(cluster)
    Volume(cluster, "template").detach()


def measure_backup_and_restore(cluster: LocalCluster, volume_count: int) -> None:
    path = cluster.directory / "metadata.backup"
    with measure_phase(cluster, "backup") as figures:
        backup = cluster.run_json("metadata", "backup", path)
        figures.update(key_count=backup["key_count"], size_mib=backup["size_bytes"] // MIB)
    cluster.kill_nodes(["etcd0"])
    cluster.erase_data_directory("etcd0")
    cluster.start_node("etcd0")
    with measure_phase(cluster, "restore"):
        result = cluster.run_json("metadata", "restore", path, "--timeout", TIMEOUT_SECONDS)
    assert result["volume_count"] == volume_count + 1 and not result["refused_volumes"], result
    with measure_phase(cluster, "lease_after_restore"):
        read_through_new_lease(cluster)
    path.unlink()
    assert cluster.run_json("metadata", "backup", path)["key_count"] >= backup["key_count"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--volumes", type=int, default=350_000)
    parser.add_argument("--snapshots", type=int, default=5_000_000)
    parser.add_argument("--managers", type=int, default=1)
    parser.add_argument("--starts", type=int, default=3)
    parser.add_argument("--skip-restore", action="store_true")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    arguments = parser.parse_args()
    local_cluster.COMMAND_TIMEOUT_SECONDS = 2 * TIMEOUT_SECONDS
    local_cluster.CLUSTER_LIFETIME_SECONDS = 4 * TIMEOUT_SECONDS
    settings = Settings("all-disk", arguments.directory, arguments.directory, 0, [], [])
    with start_cluster(settings, "--storage-nodes", 3, "--hosts", 2, "--host-shards", 1,
                       "--managers", arguments.managers) as cluster:
        fill_etcd(cluster, arguments.volumes, arguments.snapshots)
        # This one includes the transfer of the new records to the metadata replicas.
        measure_start(cluster, "first_start")
        for _ in range(arguments.starts):
            cluster.kill_nodes(cluster.get_nodes("manager"))
            measure_start(cluster, "start")
        with measure_phase(cluster, "idle"):
            time.sleep(IDLE_SECONDS)
        with measure_phase(cluster, "restart_of_replicas"):
            for name in cluster.get_nodes("storage"):
                cluster.kill_nodes([name])
                cluster.start_node(name)
            read_through_new_lease(cluster)
        Volume(cluster, "template").detach()
        if not arguments.skip_restore:
            measure_backup_and_restore(cluster, arguments.volumes)


if __name__ == "__main__":
    main()
