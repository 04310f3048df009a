"""The CSI plugin over gRPC, with real mounts. call_method also checks the retry of each call."""

import os
import re
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

import pytest

from backup_repository import Repository
from csi_plugin import BLOCK, EXT4, XFS, CsiPlugin, CsiVolume, write_durably
from driver_installation import install_drivers
from local_cluster import GIB, MIB, run_program

CAP_SYS_RESOURCE = 24
DATA = os.urandom(MIB)
SHARED = {"block": {}, "access_mode": {"mode": "MULTI_NODE_MULTI_WRITER"}}
Plugins = tuple[CsiPlugin, CsiPlugin, CsiPlugin]


@pytest.fixture(scope="module")
def plugins() -> Iterator[Plugins]:
    """The controller and two nodes."""
    with (install_drivers("--managers", 2) as installation,
          CsiPlugin(installation, "host2", "volume-operator") as controller,
          CsiPlugin(installation, "host0", "read-only") as node,
          CsiPlugin(installation, "host1", "read-only") as other_node):
        yield controller, node, other_node


def read_data(path: Path, offset: int = 0) -> bytes:
    with path.open("rb") as file:
        return os.pread(file.fileno(), len(DATA), offset)


def test_identity_and_capabilities_are_reported(plugins: Plugins) -> None:
    controller, node, _ = plugins
    assert node.call_method("GetPluginInfo").name == "twinblk.csi"
    assert node.call_method("Probe").ready.value
    assert node.call_method("NodeGetInfo").node_id == "host0"
    service, expansion = node.call_method("GetPluginCapabilities").capabilities
    assert (service.service.type, expansion.volume_expansion.type) == (1, 1)
    for method, expected_numbers in (
        ("NodeGetCapabilities", [1, 2, 3]),
        ("ControllerGetCapabilities", [1, 2, 3, 4, 5, 6, 7, 9, 10, 14]),
    ):
        capabilities = controller.call_method(method).capabilities
        assert [capability.rpc.type for capability in capabilities] == expected_numbers
    assert controller.call_once("GetCapacity").available_capacity > GIB
    assert controller.call_once("GetCapacity", volume_capabilities=[SHARED]).available_capacity == 0


def test_missing_fields_and_unknown_volumes_have_the_specified_codes(plugins: Plugins) -> None:
    plugin = plugins[0]
    path = str(plugin.directory / "missing")
    for name in ("missing", "../not a name"):
        volume: dict[str, Any] = {"volume_id": name}
        usage = {**volume, "volume_capability": BLOCK}
        cases: list[tuple[str, dict[str, Any], str]] = [
            ("CreateVolume", {"name": name, "volume_capabilities": [SHARED]}, "INVALID_ARGUMENT"),
            ("DeleteVolume", volume, "OK"),
            ("ControllerPublishVolume", {**usage, "node_id": "host0"}, "NOT_FOUND"),
            ("ControllerUnpublishVolume", volume, "OK"),
            ("ValidateVolumeCapabilities", {**volume, "volume_capabilities": [BLOCK]}, "NOT_FOUND"),
            ("ControllerExpandVolume", {**volume, "capacity_range": {}}, "NOT_FOUND"),
            ("ControllerModifyVolume", {**volume, "mutable_parameters": {"a": "1"}}, "NOT_FOUND"),
            ("CreateSnapshot", {"source_volume_id": name, "name": "a"}, "NOT_FOUND"),
            ("DeleteSnapshot", {"snapshot_id": f"{name}@a"}, "OK"),
            ("NodeStageVolume", {**usage, "staging_target_path": path}, "NOT_FOUND"),
            ("NodeUnstageVolume", {**volume, "staging_target_path": path}, "OK"),
            ("NodePublishVolume", {**usage, "target_path": path}, "NOT_FOUND"),
            ("NodeUnpublishVolume", {**volume, "target_path": path}, "OK"),
            ("NodeGetVolumeStats", {**volume, "volume_path": path}, "NOT_FOUND"),
            ("NodeExpandVolume", {**volume, "volume_path": path}, "NOT_FOUND"),
        ]
        for method, fields, expected_code in cases:
            assert plugin.get_error_code(method, **fields) == expected_code, method
            for key in fields:
                assert plugin.get_error_code(method, **fields | {key: None}) == "INVALID_ARGUMENT"


def test_creation_checks_its_parameters_and_an_existing_volume(plugins: Plugins) -> None:
    controller = plugins[0]
    volume = CsiVolume(controller, BLOCK, 1000, name="ü /" * 30,
                       parameters={"iops": "700", "csi.storage.k8s.io/pvc/namespace": "tenant"})
    cases: list[tuple[dict[str, Any], str]] = [
        ({"capacity_range": {"required_bytes": 1, "limit_bytes": MIB}}, "OK"),
        ({"capacity_range": {"required_bytes": MIB}}, "ALREADY_EXISTS"),
        ({"parameters": {"iops": "701"}}, "ALREADY_EXISTS"),
        ({"volume_content_source": {"volume": {"volume_id": "a"}}}, "ALREADY_EXISTS"),
        ({"name": ""}, "INVALID_ARGUMENT"),
        ({"name": "b", "parameters": {"iosp": "1"}}, "INVALID_ARGUMENT"),
        ({"name": "b", "parameters": {"iops": "-1"}}, "INVALID_ARGUMENT"),
        ({"name": "b", "capacity_range": {"required_bytes": 9 << 40}}, "OUT_OF_RANGE"),
        ({"name": "b", "capacity_range": {"required_bytes": 1, "limit_bytes": 9}}, "OUT_OF_RANGE"),
        ({"name": "b", "volume_content_source": {"volume": {"volume_id": "a"}}}, "NOT_FOUND"),
        ({"name": "b", "volume_content_source": {"snapshot": {"snapshot_id": "a@a"}}}, "NOT_FOUND"),
    ]
    for changes, expected_code in cases:
        fields = volume.creation_fields | changes
        assert controller.get_error_code("CreateVolume", **fields) == expected_code, changes
    for capability in (BLOCK, SHARED):
        response = controller.call_method(
            "ValidateVolumeCapabilities", volume_id=volume.id, volume_capabilities=[capability])
        assert response.HasField("confirmed") == (capability is BLOCK)
    controller.call_method(
        "ControllerModifyVolume", volume_id=volume.id, mutable_parameters={"limit_iops": "900"})
    report = controller.cluster.run_json("volume", "show", volume.id)
    assert (report["size_bytes"], report["paid_iops"], report["limit_iops"]) == (1024, 700, 900)
    assert report["labels"] == {"kubernetes/namespace": "tenant"}
    assert plugins[1].get_error_code("DeleteVolume", volume_id=volume.id) == "PERMISSION_DENIED"
    controller.call_method("DeleteVolume", volume_id=volume.id)
    controller.cluster.run("volume", "show", volume.id, expected_exit_code=1)


def test_lists_are_paged_and_filtered(plugins: Plugins) -> None:
    controller, node, _ = plugins
    volumes = [CsiVolume(controller, BLOCK) for _ in range(3)]
    snapshots = [volume.create_snapshot() for volume in volumes]
    volumes[0].attach_to_node(node)

    def list_entries(method: str, **fields: str) -> list[Any]:
        page = controller.call_method(method, max_entries=2, **fields)
        assert len(page.entries) <= 2
        return [*page.entries,
                *(list_entries(method, starting_token=page.next_token) if page.next_token else [])]

    nodes = {entry.volume.volume_id: entry.status.published_node_ids
             for entry in list_entries("ListVolumes")}
    assert [nodes[volume.id] for volume in volumes] == [["host0"], [], []]
    listed_snapshots = [entry.snapshot for entry in list_entries("ListSnapshots")]
    assert all(listed_snapshots.count(snapshot) == 1 for snapshot in snapshots)
    assert abs(snapshots[0].creation_time.seconds - time.time()) < 600
    for key in ("snapshot_id", "source_volume_id"):
        (entry,) = list_entries("ListSnapshots", **{key: getattr(snapshots[1], key)})
        assert entry.snapshot == snapshots[1]
        assert list_entries("ListSnapshots", **{key: "missing"}) == []
    for method in ("ListVolumes", "ListSnapshots"):
        assert controller.get_error_code(method, starting_token="invalid") == "ABORTED"
    assert controller.get_error_code(
        "CreateSnapshot", source_volume_id=volumes[1].id,
        name=snapshots[0].snapshot_id.split("@")[1]) == "ALREADY_EXISTS"


@pytest.mark.parametrize("capability, clone_mib", [(EXT4, 320), (XFS, 400)], ids=["ext4", "xfs"])
def test_snapshots_and_clones_keep_files(plugins: Plugins, capability: Any, clone_mib: int) -> None:
    controller, node, _ = plugins
    volume = CsiVolume(controller, capability, 320 * MIB)
    target = volume.publish_on_node(node)
    old_bytes, old_inodes = volume.fetch_usage(node, target)
    write_durably(target / "file", DATA)
    new_bytes, new_inodes = volume.fetch_usage(node, target)
    assert new_bytes.used >= old_bytes.used + MIB and new_inodes.used == old_inodes.used + 1
    with pytest.raises(OSError, match="Read-only"):
        write_durably(volume.publish_on_node(node, is_read_only=True) / "file", b"")
    assert node.get_error_code("NodePublishVolume", **volume.get_node_fields(node),
                               target_path=str(target), readonly=True) == "ALREADY_EXISTS"
    snapshot_id = volume.create_snapshot().snapshot_id
    write_durably(target / "file", DATA[::-1])
    clones = [CsiVolume(controller, capability, clone_mib * MIB, volume_content_source=source)
              for source in ({"snapshot": {"snapshot_id": snapshot_id}},
                             {"volume": {"volume_id": volume.id}})]
    assert len(node.cluster.run_json("snapshot", "list", volume.id)) == 1
    volume.remove_from_node(node)
    assert controller.get_error_code("DeleteVolume", volume_id=volume.id) == "FAILED_PRECONDITION"
    controller.call_method("DeleteSnapshot", snapshot_id=snapshot_id)
    controller.call_method("DeleteVolume", volume_id=volume.id)
    for clone, expected_data in zip(clones, (DATA, DATA[::-1])):
        controller.call_method("CreateVolume", **clone.creation_fields)
        target = clone.publish_on_node(node)
        assert read_data(target / "file") == expected_data
        assert clone.fetch_usage(node, target)[0].total == old_bytes.total + (clone_mib - 320) * MIB
        clone.remove_from_node(node)


@pytest.mark.parametrize("capability", [EXT4, XFS], ids=["ext4", "xfs"])
def test_mounted_file_system_grows(plugins: Plugins, capability: Any) -> None:
    (capability_mask,) = re.findall(r"CapEff:\s*(\w+)", Path("/proc/self/status").read_text())
    if capability is EXT4 and not int(capability_mask, 16) >> CAP_SYS_RESOURCE & 1:
        pytest.skip("growing a mounted ext4 file system needs CAP_SYS_RESOURCE")
    controller, node, _ = plugins
    volume = CsiVolume(controller, capability, 320 * MIB)
    target = volume.publish_on_node(node)
    write_durably(target / "file", DATA)
    volume.expand_on_node(node, target, 640 * MIB)
    assert volume.fetch_usage(node, target)[0].total > 500 * MIB
    volume.remove_from_node(node)
    assert read_data(volume.publish_on_node(node) / "file") == DATA
    volume.remove_from_node(node)


def test_block_volume_grows_and_is_never_formatted(plugins: Plugins) -> None:
    controller, node, other_node = plugins
    volume = CsiVolume(controller, BLOCK)
    target = volume.publish_on_node(node)
    write_durably(target, DATA)
    volume.expand_on_node(node, target, 64 * MIB)
    write_durably(target, DATA, 63 * MIB)
    node.call_method("NodeUnpublishVolume", volume_id=volume.id, target_path=str(target))
    read_only_target = volume.publish_on_node(node, is_read_only=True)
    with pytest.raises(OSError):
        write_durably(read_only_target, bytes(4096))
    assert read_data(read_only_target, 63 * MIB) == DATA
    volume.expand_on_node(node, read_only_target, 96 * MIB)
    assert volume.fetch_usage(node, read_only_target)[0].total == 96 * MIB
    assert read_data(read_only_target, 94 * MIB) == bytes(len(DATA))
    assert controller.get_error_code("DeleteVolume", volume_id=volume.id) == "FAILED_PRECONDITION"
    volume.remove_from_node(node)
    target = volume.publish_on_node(other_node)
    fields = volume.get_stage_fields(other_node) | {"volume_capability": EXT4}
    assert other_node.get_error_code("NodeStageVolume", **fields) == "FAILED_PRECONDITION"
    assert read_data(target) == read_data(target, 63 * MIB) == DATA
    volume.remove_from_node(other_node)


def test_read_only_publication_keeps_the_mount_flags(plugins: Plugins) -> None:
    controller, node, _ = plugins
    flags = ["nosuid", "nodev", "noexec"]
    volume = CsiVolume(controller, {**EXT4, "mount": {"mount_flags": flags}})
    target = volume.publish_on_node(node, is_read_only=True)
    options = run_program("findmnt", "--noheadings", "--output", "VFS-OPTIONS", target).stdout
    volume.remove_from_node(node)
    assert set(options.strip().split(",")) >= {"ro", *flags}


def test_mount_survives_crashes_of_the_plugin_and_the_host(plugins: Plugins) -> None:
    controller, node, other_node = plugins
    volume = CsiVolume(controller, EXT4)
    target = volume.publish_on_node(node)
    node.kill_process()
    node.cluster.kill_nodes([node.host])
    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_durably, target / "file", DATA)
        node.cluster.start_node(node.host)
        node.__enter__()
        write.result()
    volume.remove_from_node(node)
    assert read_data(volume.publish_on_node(other_node) / "file") == DATA
    volume.remove_from_node(other_node)


@pytest.mark.parametrize("failure", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_lost_node_is_fenced_only_by_its_unpublish(plugins: Plugins, failure: int) -> None:
    controller, node, other_node = plugins
    volume = CsiVolume(controller, EXT4)
    old_target = volume.publish_on_node(node)
    write_durably(old_target / "file", DATA)
    node.cluster.signal_nodes([node.host], failure)
    try:
        for host, expected_code in (("host1", "FAILED_PRECONDITION"), ("missing", "NOT_FOUND")):
            assert controller.get_error_code(
                "ControllerPublishVolume", node_id=host, volume_capability=EXT4,
                volume_id=volume.id if host == "host1" else CsiVolume(controller, EXT4).id,
            ) == expected_code
        volume.detach_from_node(node)
        target = volume.publish_on_node(other_node)
        assert read_data(target / "file") == DATA
    finally:
        if failure == signal.SIGSTOP:
            node.cluster.signal_nodes([node.host], signal.SIGCONT)
        node.cluster.start_node(node.host)
    with pytest.raises(OSError):
        write_durably(old_target / "file", b"stale")
    stale_fields = volume.get_stage_fields(node)
    volume.remove_from_node(node)  # It repeats the unpublish, which must spare the other node.
    assert node.get_error_code("NodeStageVolume", **stale_fields) != "OK"
    write_durably(target / "second", DATA)
    volume.remove_from_node(other_node)
    target = volume.publish_on_node(node)
    assert read_data(target / "file") == read_data(target / "second") == DATA
    volume.remove_from_node(node)
    volume.capability = BLOCK
    run_program("e2fsck", "-fn", volume.publish_on_node(node))
    volume.remove_from_node(node)


def test_call_moves_to_another_manager_and_excludes_a_concurrent_one(plugins: Plugins) -> None:
    controller, cluster = plugins[0], plugins[0].cluster
    for managers in (["manager0", "manager1"], ["manager1", "manager0"]):
        cluster.signal_nodes(managers, signal.SIGSTOP)
        with ThreadPoolExecutor() as executor:
            try:
                calls = as_completed([
                    executor.submit(controller.get_error_code, "CreateVolume", name=managers[0],
                                    volume_capabilities=[BLOCK]) for _ in range(2)])
                assert next(calls).result() == "ABORTED"
                cluster.signal_nodes(managers[:1], signal.SIGCONT)
                assert next(calls).result() == "OK"
            finally:
                cluster.signal_nodes(managers, signal.SIGCONT)


def test_conditional_detach_spares_an_attachment_that_follows_its_check(plugins: Plugins) -> None:
    from twinblk.client import Client, Command

    cluster = plugins[0].cluster
    volume = cluster.create_volume(MIB).attach("host0")

    def choose_command(state: Any) -> Command | None:
        volume.attach("host1", "--force")
        return ("DetachVolume", {}) if state.attached_host == "host0" else None

    assert Client(cluster.config).change_volume(volume.name, choose_command) is None
    assert volume.get_report()["attached_host"] == "host1"


def test_backup_schedule_does_not_prevent_a_deletion(plugins: Plugins, tmp_path: Path) -> None:
    controller = plugins[0]
    volume = CsiVolume(controller, BLOCK)
    Repository(controller.cluster, tmp_path).run_json(
        "schedule", volume.id, "--every", "1h", "--once")
    assert len(controller.cluster.run_json("snapshot", "list", volume.id)) == 1
    assert not controller.call_method("ListSnapshots", source_volume_id=volume.id).entries
    controller.call_method("DeleteVolume", volume_id=volume.id)
