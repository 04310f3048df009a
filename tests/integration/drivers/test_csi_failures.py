"""Calls of the CSI plugin that fail, are abandoned, or meet damaged and shared volumes."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import grpc
import pytest

from csi_plugin import BLOCK, EXT4, XFS, CsiPlugin, CsiVolume, write_durably
from driver_installation import find_server_pid, install_drivers
from local_cluster import MIB, run_program, wait_until
from nbd_client import write_bytes
from volume_state import pause_and_wait

DATA = os.urandom(4096)
Plugins = tuple[CsiPlugin, CsiPlugin]


@pytest.fixture(scope="module")
def plugins() -> Iterator[Plugins]:
    """The controller and a node."""
    with (install_drivers() as installation,
          CsiPlugin(installation, "host2", "volume-operator") as controller,
          CsiPlugin(installation, "host0", "read-only") as node):
        yield controller, node


def test_volume_with_a_zeroed_first_block_is_not_formatted(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, EXT4)
    write_durably(volume.publish_on_node(node) / "file", DATA)
    volume.remove_from_node(node)
    volume.attach_to_node(node)
    fields = volume.get_stage_fields(node)
    write_bytes(fields["publish_context"]["nbd_uri"], bytes(4096))

    assert node.get_error_code("NodeStageVolume", **fields) == "FAILED_PRECONDITION"

    volume.capability = BLOCK
    assert DATA in volume.publish_on_node(node).read_bytes()
    volume.remove_from_node(node)


def test_failed_staging_leaves_no_mapping(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, {**EXT4, "mount": {"mount_flags": ["unknown-option"]}})
    volume.attach_to_node(node)

    assert node.get_error_code("NodeStageVolume", **volume.get_stage_fields(node)) == "INTERNAL"

    assert not (node.directory / "mappings" / volume.id).exists()


def test_small_xfs_claim_gets_a_size_that_can_be_formatted(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, XFS, 100 * MIB)
    write_durably(volume.publish_on_node(node) / "file", DATA)
    volume.remove_from_node(node)


def test_staging_repairs_an_ext4_that_had_an_error(plugins: Plugins) -> None:
    """The kernel grows no such file system."""
    controller, node = plugins
    volume = CsiVolume(controller, EXT4)
    write_durably(volume.publish_on_node(node) / "file", DATA)
    volume.remove_from_node(node)
    volume.capability = BLOCK
    run_program("debugfs", "-w", "-R", "ssv state 3", volume.publish_on_node(node))
    volume.remove_from_node(node)

    volume.capability = EXT4
    assert (volume.publish_on_node(node) / "file").read_bytes() == DATA
    volume.remove_from_node(node)
    volume.capability = BLOCK
    assert "with errors" not in run_program("dumpe2fs", "-h", volume.publish_on_node(node)).stdout
    volume.remove_from_node(node)


def test_staging_follows_its_export_to_a_new_path_but_not_to_a_later_export(
    plugins: Plugins
) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, BLOCK)
    volume.attach_to_node(node)
    fields = volume.get_stage_fields(node)
    # The same export under another machine generation.
    fields["publish_context"] = {
        "nbd_uri": fields["publish_context"]["nbd_uri"].replace(".nbd", "-7.nbd")}
    node.call_method("NodeStageVolume", **fields)
    volume.remove_from_node(node)

    volume.attach_to_node(node)
    assert node.get_error_code("NodeStageVolume", **fields) == "UNAVAILABLE"


@pytest.mark.parametrize("capability", [EXT4, XFS], ids=["ext4", "xfs"])
def test_interrupted_format_is_repeated(plugins: Plugins, capability: Any) -> None:
    from twinblk.csi import formatting, mounts

    controller, node = plugins
    volume = CsiVolume(controller, BLOCK, 320 * MIB)
    device = mounts.find_mounted_device(volume.publish_on_node(node))
    assert device
    write_first_block = formatting.write_first_block

    def write_only_marker(file: Any, data: bytes) -> None:
        if data != formatting.FORMAT_MARKER:
            raise InterruptedError
        write_first_block(file, data)

    with (mock.patch.object(formatting, "write_first_block", write_only_marker),
          pytest.raises(InterruptedError)):
        formatting.format_device(device, "xfs" if capability is XFS else "ext4")
    volume.remove_from_node(node)

    volume.capability = capability
    write_durably(volume.publish_on_node(node) / "file", DATA)
    volume.remove_from_node(node)
    volume.capability = BLOCK
    check_command = ["xfs_repair", "-n"] if capability is XFS else ["e2fsck", "-fn"]
    run_program(*check_command, volume.publish_on_node(node))
    volume.remove_from_node(node)


@pytest.mark.parametrize("is_first_read_only", [True, False])
def test_block_volume_is_not_published_both_read_only_and_writable(
    plugins: Plugins, is_first_read_only: bool
) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, BLOCK)
    volume.publish_on_node(node, is_first_read_only)
    fields = {**volume.get_node_fields(node),
              "target_path": str(node.directory / f"target-{volume.id}-second")}
    assert node.get_error_code(
        "NodePublishVolume", **fields, readonly=not is_first_read_only) == "FAILED_PRECONDITION"
    node.call_method("NodePublishVolume", **fields, readonly=is_first_read_only)
    volume.remove_from_node(node)


def test_volume_is_unstaged_after_its_server_has_got_sigterm(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, EXT4)
    write_durably(volume.publish_on_node(node) / "file", DATA)
    server_pid = find_server_pid(node.directory / "mappings" / volume.id)
    os.kill(server_pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{server_pid}/exe"), "the server exits")

    volume.remove_from_node(node)

    assert volume.id not in run_program("findmnt", "-rno", "TARGET").stdout
    assert (volume.publish_on_node(node) / "file").read_bytes() == DATA
    volume.remove_from_node(node)


def test_call_has_no_effect_after_its_caller_has_left(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, BLOCK)
    volume.attach_to_node(node)
    pause_and_wait(node.cluster, ["manager0"])
    try:
        # The second code shows that the first call has started, and still waits for its binding.
        fields = {"volume_id": volume.id, "node_id": node.host}
        wait_until(lambda: controller.get_error_code(
            "ControllerUnpublishVolume", timeout_seconds=1, **fields) == "ABORTED", "a call waits")
    finally:
        node.cluster.signal_nodes(["manager0"], signal.SIGCONT)
    wait_until(lambda: controller.get_error_code(
        "ControllerModifyVolume", volume_id=volume.id, mutable_parameters={"iops": "600"},
    ) == "OK", "the abandoned call has ended")
    assert node.cluster.run_json("volume", "show", volume.id)["attached_host"] == node.host


def test_retry_of_a_failed_clone_confirms_no_incomplete_volume(plugins: Plugins) -> None:
    from twinblk.client import ApiError
    from twinblk.volumes import clone_volumes

    # The failed call has left an incomplete record, whose temporary snapshot is deleted.
    def call_method(method: str, **fields: Any) -> Any:
        if method == "ShowVolume":
            return mock.Mock(state="incomplete")
        if method in ("ShowSnapshot", "CreateVolume"):
            raise ApiError(grpc.StatusCode.NOT_FOUND, "the snapshot does not exist")

    with pytest.raises(ApiError):
        clone_volumes(mock.Mock(call_method=call_method), {"source": {"name": "clone"}}, "token")


@pytest.mark.parametrize("capability", [EXT4, XFS], ids=["ext4", "xfs"])
def test_publication_after_a_fence_never_gets_the_old_mount(
    plugins: Plugins, capability: Any
) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, capability, 320 * MIB)
    old_target = volume.publish_on_node(node)
    write_durably(old_target / "file", DATA)
    volume.detach_from_node(node)
    (old_target / "lost").touch()
    run_program("sync", "-f", old_target, expected_exit_code=None)  # XFS shuts down.
    volume.attach_to_node(node)
    target = node.directory / f"target-{volume.id}-second"
    fields = {**volume.get_stage_fields(node), "target_path": str(target)}

    assert node.get_error_code("NodePublishVolume", **fields) != "OK"

    node.call_method("NodeUnpublishVolume", volume_id=volume.id, target_path=str(old_target))
    node.call_method("NodePublishVolume", **fields)
    assert (target / "file").read_bytes() == DATA
    write_durably(target / "second", DATA)
    volume.remove_from_node(node)


def test_expansion_during_a_host_restart_fails_with_a_transient_code(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, BLOCK)
    target = volume.publish_on_node(node)
    node.cluster.kill_nodes([node.host])
    try:
        assert node.get_error_code(
            "NodeExpandVolume", volume_id=volume.id, volume_path=str(target)) == "UNAVAILABLE"
    finally:
        node.cluster.start_node(node.host)
    volume.expand_on_node(node, target, 64 * MIB)
    volume.remove_from_node(node)


def test_read_only_publication_sees_the_writes_since_an_earlier_one(plugins: Plugins) -> None:
    controller, node = plugins
    volume = CsiVolume(controller, BLOCK)

    def unpublish_target(target: Path) -> None:
        node.call_method("NodeUnpublishVolume", volume_id=volume.id, target_path=str(target))

    target = volume.publish_on_node(node, is_read_only=True)
    number = target.stat().st_rdev
    name = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve().name
    with open(f"/dev/{name}", "rb", buffering=0) as device:  # It keeps the page cache.
        assert device.read(len(DATA)) == bytes(len(DATA))
        unpublish_target(target)
        target = volume.publish_on_node(node)
        write_durably(target, DATA)
        unpublish_target(target)
        with volume.publish_on_node(node, is_read_only=True).open("rb") as file:
            assert file.read(len(DATA)) == DATA
    volume.remove_from_node(node)


@pytest.mark.parametrize("is_read_only", [False, True])
def test_device_of_a_block_publication_is_not_freed_for_another_volume(
    plugins: Plugins, is_read_only: bool
) -> None:
    from twinblk.csi import mounts

    controller, node = plugins
    volume = CsiVolume(controller, BLOCK)
    old_target = volume.publish_on_node(node, is_read_only)
    device = mounts.find_mounted_device(old_target)
    assert device
    backing_path = mounts.read_backing_path(device)
    volume.detach_from_node(node)
    volume.attach_to_node(node)
    fields = {**volume.get_stage_fields(node), "readonly": is_read_only,
              "target_path": str(node.directory / f"target-{volume.id}-second")}

    assert node.get_error_code("NodePublishVolume", **fields) != "OK"
    assert mounts.read_backing_path(device) == backing_path

    node.call_method("NodeUnpublishVolume", volume_id=volume.id, target_path=str(old_target))
    node.call_method("NodePublishVolume", **fields)
    volume.remove_from_node(node)
