"""Commands and restores that meet a release's unconverted records."""

import tomllib
from collections.abc import Iterator

import grpc
import pytest
from google.protobuf.empty_pb2 import Empty  # type: ignore[import]
from google.protobuf.unknown_fields import UnknownFieldSet  # type: ignore[import]

from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes, write_bytes
from upgrade_fixture import BACKUP_NAME, use_archived_machine
from upgraded_cluster import NodeProcesses, UpgradedCluster


@pytest.fixture
def upgraded(unstarted_cluster: LocalCluster) -> Iterator[UpgradedCluster]:
    with use_archived_machine(unstarted_cluster.directory):
        yield UpgradedCluster(unstarted_cluster, "200f777")


def start_nodes(processes: NodeProcesses, *excluded_names: str) -> None:
    for name in processes.nodes.keys() - {"etcd0", *excluded_names}:
        processes.start_node(name)


def stop_nodes(processes: NodeProcesses) -> None:
    for name in list(processes.processes):
        processes.kill_node(name)


def read_status(cluster: LocalCluster) -> str:
    return cluster.run("status", expected_exit_code=None).stdout


def restore_backup(cluster: LocalCluster, *options: str) -> list[str]:
    """Returns the refused volumes."""
    result = cluster.run_json("metadata", "restore", cluster.directory / BACKUP_NAME, *options)
    return list(result["refused_volumes"])


def refuse_volumes(cluster: LocalCluster, processes: NodeProcesses) -> None:
    """Restores the release's backup into a new etcd, while all journals are absent."""
    stop_nodes(processes)
    cluster.erase_data_directory("etcd0")
    for path in cluster.directory.glob("*/data/*.journal"):
        path.rename(path.with_suffix(".absent"))
    cluster.start_node("etcd0")
    start_nodes(processes)
    wait_until(lambda: read_status(cluster), "a manager runs")
    assert "template" in restore_backup(cluster)


def lift_refusal(cluster: LocalCluster, processes: NodeProcesses) -> None:
    stop_nodes(processes)
    for path in cluster.directory.glob("*/data/*.absent"):
        path.replace(path.with_suffix(".journal"))
    start_nodes(processes)
    wait_until(lambda: read_status(cluster), "a manager runs")
    assert restore_backup(cluster) == []


def verify_lifted_volumes(upgraded: UpgradedCluster) -> None:
    for name, model in upgraded.models.items():
        model.verify_contents(Volume(upgraded.cluster, name).attach("host2", "--force").nbd_uri)


def test_commands_wait_for_the_conversion_of_their_objects(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    upgraded.create_node_files()
    cluster.start_node("etcd0")
    with NodeProcesses(cluster) as processes:
        start_nodes(processes, "storage2")
        wait_until(lambda: "waits for storage nodes storage2;" in read_status(cluster),
                   "the freeze waits")
        for command in ("volume flatten clone", "volume check clone",
                        "volume create new --image image --iops 500", "image delete image"):
            result = cluster.run(*command.split(), "--timeout", "2s", expected_exit_code=1)
            assert "does not exist" not in result.stderr and "deleted" not in result.stderr
            assert "not on the stripe backend" not in result.stderr
        assert len(cluster.run_json("image", "list")) == 1

        processes.start_node("storage2")
        cluster.run("image", "delete", "image")
        upgraded.verify_conversion()
        upgraded.open_volumes()
        upgraded.verify_contents()


def test_lift_keeps_the_roots_that_the_conversion_made_during_the_refusal(
    upgraded: UpgradedCluster
) -> None:
    cluster = upgraded.cluster
    upgraded.create_node_files()
    with NodeProcesses(cluster) as processes:
        refuse_volumes(cluster, processes)
        cluster.run("volume", "salvage", "template", "--to", "copy")
        cluster.run("volume", "salvage", "untouched-clone", "--to", "clone-copy")
        upgraded.models["copy"] = upgraded.models["template"]
        upgraded.models["clone-copy"] = upgraded.models["untouched-clone"]
        lift_refusal(cluster, processes)
        upgraded.verify_conversion()
        verify_lifted_volumes(upgraded)
        upgraded.verify_new_clone()


def test_lift_of_a_backup_from_before_the_upgrade_keeps_a_later_image(
    upgraded: UpgradedCluster
) -> None:
    cluster = upgraded.cluster
    cluster.run("cluster", "up", cluster.directory)
    upgraded.verify_conversion()
    data = b"later image " * (MIB // 12)
    write_bytes(cluster.create_volume(MIB, "later").attach().nbd_uri, data)
    cluster.run("image", "create", "later-image", "--from-volume", "later")
    cluster.kill_nodes(cluster.get_nodes())
    with NodeProcesses(cluster) as processes:
        refuse_volumes(cluster, processes)
        cluster.run("volume", "salvage", "template")
        lift_refusal(cluster, processes)
        verify_bytes(cluster.create_clone("later-image").attach().nbd_uri, data)
        upgraded.verify_conversion()
        upgraded.verify_new_clone()
        verify_lifted_volumes(upgraded)


def test_abandoned_refusal_ends_the_conversion(upgraded: UpgradedCluster) -> None:
    """The backup does not list two volumes, whose chunks stay until the operator gives them up."""
    cluster = upgraded.cluster
    upgraded.create_node_files()
    with NodeProcesses(cluster) as processes:
        refuse_volumes(cluster, processes)
        cluster.run("volume", "salvage", "template", "--to", "copy")
        for report in cluster.run_json("volume", "list"):
            if report["name"] != "copy":
                Volume(cluster, report["name"]).delete()
        wait_until(lambda: "--abandon-refusals" in read_status(cluster), "status names the remedy")
        assert restore_backup(cluster, "--abandon-refusals") == []
        upgraded.models = {"copy": upgraded.models["template"]}
        upgraded.verify_conversion()
        verify_lifted_volumes(upgraded)


def append_to_etcd_value(cluster: LocalCluster, key: bytes, suffix: bytes) -> None:
    """Uses etcd's own API, with a manager's certificate. Each field is shorter than 128 bytes."""
    def encode_field(number: int, value: bytes) -> bytes:
        return bytes([number << 3 | 2, len(value)]) + value

    def decode_field(number: int, message: bytes) -> bytes:
        fields = UnknownFieldSet(Empty.FromString(message))
        return bytes(next(field.data for field in fields if field.field_number == number))

    directory = cluster.directory / "manager0"
    (endpoint,) = tomllib.loads((directory / "node.toml").read_text())["etcd"]
    credentials = grpc.ssl_channel_credentials(
        *((directory / name).read_bytes() for name in ("../ca.crt", "node.key", "node.crt")))
    options = [("grpc.ssl_target_name_override", endpoint["name"]), ("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(endpoint["address"], credentials, options) as channel:
        response = channel.unary_unary("/etcdserverpb.KV/Range")(
            encode_field(1, key), timeout=COMMAND_TIMEOUT_SECONDS, wait_for_ready=True)
        value = decode_field(5, decode_field(2, response)) + suffix
        channel.unary_unary("/etcdserverpb.KV/Put")(
            encode_field(1, key) + encode_field(2, value), timeout=COMMAND_TIMEOUT_SECONDS)


def test_refusal_by_a_release_does_not_block_the_conversion(upgraded: UpgradedCluster) -> None:
    cluster = upgraded.cluster
    upgraded.create_node_files()
    cluster.start_node("etcd0")
    # GenerationRecord.is_unverified, which outlasts the deletion of the refused volumes.
    append_to_etcd_value(cluster, b"history/generation", b"\x50\x01")
    cluster.run("cluster", "up", cluster.directory)
    upgraded.verify_conversion()
    upgraded.open_volumes()
    upgraded.verify_contents()
