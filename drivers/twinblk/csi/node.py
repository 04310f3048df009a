"""The Node service. Its only state is the kernel's: loop devices and mounts."""

import json
import logging
import os
import re
from pathlib import Path
from typing import Any

from grpc import StatusCode

from twinblk.client import ApiError, Client, ignore_not_found
from twinblk.csi import mounts
from twinblk.csi.formatting import ensure_file_system
from twinblk.csi.validation import (
    FILE_SYSTEM_TYPES, PendingOperations, check_capabilities, is_reader_only, parse_volume_id,
    require_fields)
from twinblk.protocol import Message

CAPABILITIES = ("STAGE_UNSTAGE_VOLUME", "GET_VOLUME_STATS", "EXPAND_VOLUME")
# `twinblk volume map` prints it if the requested export works, but the old device is in use.
BROKEN_MAPPING_MESSAGE = "previous mapping no longer works"
# The end of a socket's name: the ids of the volume and the export, and the machine generation.
EXPORT_ID_PATTERN = re.compile(r"\.([0-9a-f]+-[0-9a-f]+)(-[0-9a-f]+)?\.nbd$")


def parse_path(text: str) -> Path:
    if not text.startswith("/") or "\0" in text:
        raise ApiError(StatusCode.INVALID_ARGUMENT, f"path={text!r} is not an absolute path")
    return Path(text)


def is_moved_export(stored_uri: str, current_uri: str) -> bool:
    """True if both are of one attachment, whose host has since had a change of machine."""
    stored, current = (EXPORT_ID_PATTERN.search(uri) for uri in (stored_uri, current_uri))
    return bool(stored and current and stored[1] == current[1]) and stored_uri != current_uri


def check_same_access(device: Path, is_read_only: bool) -> None:
    """The read-only device has a page cache of its own, which no write to `device` invalidates."""
    other_device = device if is_read_only else mounts.find_loop_device(device)
    if other_device and mounts.has_bind_mount(other_device):
        raise ApiError(StatusCode.FAILED_PRECONDITION,
                       f"the block volume is published with readonly={not is_read_only}; a "
                       "read-only publication would not see the writes of a writable one, so give "
                       "all of its pods the same value of readOnly")


class Node:
    def __init__(self, client: Client, host: str, state_directory: Path) -> None:
        self._client = client
        self._host = host
        self._state_directory = state_directory.resolve()
        self._pending = PendingOperations()

    def _run_volume_command(self, command: str, name: str, *options: str) -> Any:
        return json.loads(mounts.run_program(
            "twinblk", "volume", command, name, *options, "--json", "--config",
            self._client.config_path, "--state-directory", self._state_directory,
            # kubelet does not repeat an expansion after FAILED_PRECONDITION.
            error_code=StatusCode.UNAVAILABLE if command == "map"
            else StatusCode.FAILED_PRECONDITION))

    def _release_device(self, device: Path, staging_path: Path) -> None:
        mounts.unmount_path(staging_path)
        if read_only_device := mounts.find_loop_device(device):
            # The publication would reach the next volume that gets this device.
            if mounts.has_bind_mount(read_only_device):
                raise ApiError(StatusCode.FAILED_PRECONDITION,
                               f"{read_only_device} is in use by a read-only publication")
            mounts.run_program("losetup", "--detach", read_only_device)

    def _map_export(self, name: str, nbd_uri: str, staging_path: Path) -> Path:
        """Replaces a mapping whose export or server has ended, once no pod uses it."""
        # A node never attaches, and the URI ends with its attachment. So a node that was fenced
        # cannot regain the volume.
        try:
            result = self._run_volume_command("map", name, f"--nbd-uri={nbd_uri}")
        except ApiError as error:
            device = self._find_device(name)
            if not device or BROKEN_MAPPING_MESSAGE not in str(error):
                raise
            self._release_device(device, staging_path)
            result = self._run_volume_command("map", name, f"--nbd-uri={nbd_uri}")
        return Path(result["device"])

    def _find_device(self, volume_id: str) -> Path | None:
        return mounts.find_loop_device(self._state_directory / parse_volume_id(volume_id) / "disk")

    def _get_device_at_path(self, request: Message) -> Path:
        require_fields(request, "volume_id", "volume_path")
        device = self._find_device(request.volume_id)
        mounted = mounts.find_mounted_device(Path(request.volume_path)) if device else None
        if not device or not mounted or device not in (mounted, mounts.read_backing_path(mounted)):
            raise ApiError(StatusCode.NOT_FOUND,
                           f"volume {request.volume_id} is not at {request.volume_path}")
        return device

    def get_capabilities(self, request: Message) -> dict[str, Any]:
        return {"capabilities": [{"rpc": {"type": name}} for name in CAPABILITIES]}

    def get_info(self, request: Message) -> dict[str, Any]:
        return {"node_id": self._host}

    def stage_volume(self, request: Message) -> None:
        require_fields(request, "volume_id", "staging_target_path", "volume_capability")
        name = parse_volume_id(request.volume_id)
        with self._pending.reserve_names(name):
            was_mapped = self._find_device(name) is not None
            try:
                self._stage_export(name, request, should_grow=True)
            except ApiError as error:
                # kubelet does not unstage after a final error.
                if not was_mapped and not error.is_transient() and (
                        device := self._find_device(name)):
                    self._release_device(device, Path(request.staging_target_path))
                    self._run_volume_command("unmap", name)
                raise

    def _stage_export(self, name: str, request: Message, should_grow: bool = False) -> None:
        path, capability = parse_path(request.staging_target_path), request.volume_capability
        check_capabilities([capability], StatusCode.FAILED_PRECONDITION)
        file_system_type = capability.mount.fs_type or FILE_SYSTEM_TYPES[0]
        mount = mounts.find_mount(path)
        if mount and (capability.HasField("block") or mount["fstype"] != file_system_type
                      or mounts.find_mounted_device(path) != self._find_device(name)):
            raise ApiError(StatusCode.ALREADY_EXISTS,
                           f"{path} has another volume or another access type")
        nbd_uri = request.publish_context.get("nbd_uri", "")
        if not nbd_uri:
            self._client.call_method("ShowVolume", name=name)  # Raises NOT_FOUND.
            raise ApiError(StatusCode.INVALID_ARGUMENT, "publish_context has no nbd_uri")
        try:
            device = self._map_export(name, nbd_uri, path)
        except ApiError:
            volume = self._client.call_method("ShowVolume", name=name)  # Raises NOT_FOUND.
            if volume.attached_host != self._host or not is_moved_export(nbd_uri, volume.nbd_uri):
                raise
            nbd_uri = volume.nbd_uri
            device = self._map_export(name, nbd_uri, path)
        if capability.HasField("block"):
            return
        if not mounts.find_mount(path):
            is_read_only = is_reader_only(capability)
            ensure_file_system(device, nbd_uri, file_system_type, may_format=not is_read_only)
            if file_system_type == "ext4" and not is_read_only:
                mounts.repair_ext4(device)
            # A clone has its source's UUID.
            flags = ["nouuid" if file_system_type == "xfs" else "defaults",
                     *capability.mount.mount_flags, *(["ro"] if is_read_only else [])]
            mounts.run_program("mount", "-t", file_system_type, "-o", ",".join(flags), device, path)
        if should_grow:
            try:
                mounts.grow_file_system(device)  # A clone may be larger than its source.
            except ApiError as error:
                # A volume cannot shrink, so this error would make its data unreachable for good.
                logging.warning("the file system of volume %s keeps its size: %s", name, error)

    def unstage_volume(self, request: Message) -> None:
        require_fields(request, "volume_id", "staging_target_path")
        path = parse_path(request.staging_target_path)
        with ignore_not_found(), self._pending.reserve_names(request.volume_id):
            if device := self._find_device(request.volume_id):
                self._release_device(device, path)
            elif (device := mounts.find_mounted_device(path)) and (
                    mounts.read_backing_path(device) == Path("/")):
                # Its file was unmounted while it was in use.
                mounts.unmount_path(path)
                mounts.run_program("losetup", "--detach", device)
            self._run_volume_command("unmap", request.volume_id)

    def publish_volume(self, request: Message) -> None:
        require_fields(request, "volume_id", "target_path", "volume_capability")
        capability, target = request.volume_capability, parse_path(request.target_path)
        check_capabilities([capability], StatusCode.FAILED_PRECONDITION)
        is_read_only = request.readonly or is_reader_only(capability)
        is_block, source = capability.HasField("block"), Path(request.staging_target_path)
        with self._pending.reserve_names(request.volume_id):
            # kubelet does not stage again after a fence if a pod has kept the volume in use.
            if request.publish_context and source.is_absolute():
                self._stage_export(parse_volume_id(request.volume_id), request)
            device = self._find_device(request.volume_id)
            if (not device or not source.is_absolute()
                    or mounts.find_mounted_device(source) != (None if is_block else device)):
                self._client.call_method("ShowVolume", name=request.volume_id)  # Raises NOT_FOUND.
                raise ApiError(StatusCode.FAILED_PRECONDITION,
                               f"volume {request.volume_id} is not staged with this access type "
                               f"at staging_target_path={request.staging_target_path!r}")
            is_read_only |= mounts.is_mounted_read_only(source)
            if is_block and not mounts.find_mount(target):
                check_same_access(device, is_read_only)
            if is_block and is_read_only:
                # A read-only mount of a device node would still allow writes to the device.
                device = mounts.find_loop_device(device) or Path(mounts.run_program(
                    "losetup", "--find", "--show", "--read-only", "--direct-io=on", device))
                mounts.run_program("blockdev", "--flushbufs", device)
            if mounted_device := mounts.find_mounted_device(target):
                if (mounted_device, mounts.is_mounted_read_only(target)) != (device, is_read_only):
                    raise ApiError(StatusCode.ALREADY_EXISTS,
                                   f"{target} has another volume or another value of readonly")
                return
            if is_block:
                target.touch()
            else:
                target.mkdir(exist_ok=True)
            flags = ["bind"]
            if is_read_only:
                # This takes a remount, which clears every flag that it does not name.
                flags += [*([] if is_block else mounts.list_mount_flags(source)), "ro"]
            mounts.run_program("mount", "-o", ",".join(flags), device if is_block else source,
                               target)

    def unpublish_volume(self, request: Message) -> None:
        require_fields(request, "volume_id", "target_path")
        target = parse_path(request.target_path)
        with self._pending.reserve_names(request.volume_id):
            mounts.unmount_path(target)
            if target.is_dir():
                target.rmdir()
            else:
                target.unlink(missing_ok=True)

    def get_volume_stats(self, request: Message) -> dict[str, Any]:
        device = self._get_device_at_path(request)
        if Path(request.volume_path).is_block_device():
            return {"usage": [{"unit": "BYTES", "total": mounts.read_device_size(device)}]}
        usage = os.statvfs(request.volume_path)
        return {"usage": [
            {"unit": "BYTES", "total": usage.f_blocks * usage.f_frsize,
             "available": usage.f_bavail * usage.f_frsize,
             "used": (usage.f_blocks - usage.f_bfree) * usage.f_frsize},
            {"unit": "INODES", "total": usage.f_files, "available": usage.f_favail,
             "used": usage.f_files - usage.f_ffree}]}

    def expand_volume(self, request: Message) -> dict[str, Any]:
        name = request.volume_id
        with self._pending.reserve_names(name):
            device = self._get_device_at_path(request)
            nbd_uri = (self._state_directory / name / "nbd_uri").read_text()
            self._run_volume_command("map", name, f"--nbd-uri={nbd_uri}")
            size_bytes = mounts.read_device_size(device)
            if size_bytes < request.capacity_range.required_bytes:
                raise ApiError(StatusCode.OUT_OF_RANGE,
                               f"volume {name} has size_bytes={size_bytes}; "
                               "ControllerExpandVolume must grow it first")
            if read_only_device := mounts.find_loop_device(device):
                mounts.run_program("losetup", "--set-capacity", read_only_device)
            if Path(request.volume_path).is_dir():
                mounts.grow_file_system(device)
        return {"capacity_bytes": size_bytes}
