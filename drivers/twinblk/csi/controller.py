"""The Controller service. Each handler returns the fields of its response."""

import re
from collections.abc import Mapping
from datetime import datetime
from typing import Any

from grpc import StatusCode

from twinblk.client import ApiError, Client, Command, ignore_not_found
from twinblk.csi.validation import (
    PendingOperations, check_capabilities, convert_name, describe_unsupported_capability,
    make_hashed_name, parse_snapshot_id, parse_volume_id, require_fields)
from twinblk.protocol import Message
from twinblk.volumes import (
    CLONE_SNAPSHOT_PREFIX, GIB, RATE_KEYS, clone_volumes, delete_snapshot, fetch_capacity,
    find_object, is_complete, parse_rates)

CAPABILITIES = (
    "CREATE_DELETE_VOLUME", "PUBLISH_UNPUBLISH_VOLUME", "LIST_VOLUMES", "GET_CAPACITY",
    "CREATE_DELETE_SNAPSHOT", "LIST_SNAPSHOTS", "CLONE_VOLUME", "EXPAND_VOLUME",
    "LIST_VOLUMES_PUBLISHED_NODES", "MODIFY_VOLUME")
MAX_VOLUME_BYTES = 8 << 40
SECTOR_BYTES = 512
TOKEN_PREFIX = "page:"
METADATA_PREFIX = "csi.storage.k8s.io/"
LABELS = {METADATA_PREFIX + "pvc/namespace": "kubernetes/namespace",
          METADATA_PREFIX + "pvc/name": "kubernetes/claim"}
# The snapshots of `twinblk backup schedule`.
BACKUP_SNAPSHOT_PATTERN = re.compile(r"backup-.+-[0-9a-f]{8}-\d{8}T\d{6}Z")
MIN_XFS_BYTES = 300 << 20  # mkfs.xfs refuses a smaller device.


def choose_size(capacity_range: Message, min_bytes: int) -> int:
    """Returns the least valid size in the range. It is 1 GiB if nothing sets a minimum."""
    required_bytes, limit_bytes = capacity_range.required_bytes, capacity_range.limit_bytes
    if min(required_bytes, limit_bytes) < 0:
        raise ApiError(StatusCode.INVALID_ARGUMENT, "capacity_range has a negative size")
    max_bytes = min(limit_bytes or MAX_VOLUME_BYTES, MAX_VOLUME_BYTES)
    size_bytes: int = max(required_bytes, min_bytes) or min(
        GIB, max_bytes - max_bytes % SECTOR_BYTES)
    size_bytes += -size_bytes % SECTOR_BYTES
    if not 0 < size_bytes <= max_bytes:
        raise ApiError(StatusCode.OUT_OF_RANGE,
                       f"the volume needs size_bytes={size_bytes}, but the limit is {max_bytes}")
    return size_bytes


def parse_parameters(parameters: Mapping[str, str], size_bytes: int) -> dict[str, int]:
    for key in parameters:
        if key not in RATE_KEYS and not key.startswith(METADATA_PREFIX):
            raise ApiError(StatusCode.INVALID_ARGUMENT,
                           f"parameter {key!r} is not one of {RATE_KEYS}")
    return parse_rates(parameters, size_bytes)


def is_temporary(snapshot: Message) -> bool:
    return bool(snapshot.snapshot.startswith(CLONE_SNAPSHOT_PREFIX + "csi-")
                or BACKUP_SNAPSHOT_PATTERN.fullmatch(snapshot.snapshot))


def describe_snapshot(snapshot: Message) -> dict[str, Any]:
    time = datetime.fromisoformat(snapshot.creation_time)
    return {"snapshot_id": snapshot.name, "source_volume_id": snapshot.volume,
            "size_bytes": snapshot.size_bytes, "ready_to_use": True,
            "creation_time": {"seconds": int(time.timestamp()), "nanos": time.microsecond * 1000}}


class Controller:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._pending = PendingOperations()

    def _fetch_volume(self, volume_id: str) -> Message:
        return self._client.call_method("ShowVolume", name=parse_volume_id(volume_id))

    def get_capabilities(self, request: Message) -> dict[str, Any]:
        return {"capabilities": [{"rpc": {"type": name}} for name in CAPABILITIES]}

    def _fetch_source_size(self, source: Message) -> int:
        if source.HasField("snapshot"):
            name = parse_snapshot_id(source.snapshot.snapshot_id)
            return int(self._client.call_method("ShowSnapshot", name=name).size_bytes)
        if source.HasField("volume"):
            return int(self._fetch_volume(source.volume.volume_id).size_bytes)
        return 0

    def create_volume(self, request: Message) -> dict[str, Any]:
        require_fields(request, "name", "volume_capabilities")
        check_capabilities(request.volume_capabilities, StatusCode.INVALID_ARGUMENT)
        name, source = convert_name(request.name), request.volume_content_source
        source_name, token = source.volume.volume_id, make_hashed_name(name)
        parent = (f"{source_name}@{CLONE_SNAPSHOT_PREFIX}{token}" if source_name
                  else source.snapshot.snapshot_id)
        with self._pending.reserve_names(name):
            existing = find_object(self._client, "ShowVolume", name)
            sizes = request.capacity_range
            size_bytes = (existing.size_bytes if existing
                          else choose_size(sizes, self._fetch_source_size(source)))
            is_xfs = any(entry.mount.fs_type == "xfs" for entry in request.volume_capabilities)
            if is_xfs and not existing and not parent:
                size_bytes = choose_size(sizes, max(size_bytes, MIN_XFS_BYTES))
            rates = parse_parameters(
                {**request.parameters, **request.mutable_parameters}, size_bytes)
            if existing and not (
                sizes.required_bytes <= size_bytes <= (sizes.limit_bytes or size_bytes)
                and (existing.parent_snapshot, existing.paid_iops, existing.limit_iops)
                == (parent, rates["paid_iops"], rates["limit_iops"])
                and existing.weight == (rates["weight"] or rates["paid_iops"])
            ):
                raise ApiError(StatusCode.ALREADY_EXISTS,
                               f"volume {name} exists with another size, rate or source")
            fields = {"name": name, "size_bytes": size_bytes, **rates, "labels": {
                label: request.parameters[key] for key, label in LABELS.items()
                if key in request.parameters}}
            if source_name:
                clone_volumes(self._client, {source_name: fields}, token)
            elif not (parent and is_complete(existing)):  # Its snapshot may have been deleted.
                self._client.call_method("CreateVolume", snapshot=parent, **fields)
        return {"volume": {"volume_id": name, "capacity_bytes": size_bytes,
                           "content_source": source if parent else None}}

    def delete_volume(self, request: Message) -> None:
        require_fields(request, "volume_id")
        with ignore_not_found(), self._pending.reserve_names(request.volume_id):
            name = parse_volume_id(request.volume_id)
            # The cluster would delete them with the volume.
            for snapshot in self._client.iterate_snapshots(name):
                if not is_temporary(snapshot):
                    raise ApiError(StatusCode.FAILED_PRECONDITION,
                                   f"volume {name} has snapshots; first delete {snapshot.name}")
            self._client.call_method("DeleteVolume", name=name)

    def publish_volume(self, request: Message) -> dict[str, Any]:
        require_fields(request, "volume_id", "node_id", "volume_capability")
        check_capabilities([request.volume_capability], StatusCode.INVALID_ARGUMENT)
        with self._pending.reserve_names(request.volume_id):
            export = self._client.call_method(
                "AttachVolume", name=parse_volume_id(request.volume_id), host=request.node_id)
        return {"publish_context": {"nbd_uri": export.nbd_uri}}

    def unpublish_volume(self, request: Message) -> None:
        def choose_command(volume: Message) -> Command | None:
            if request.node_id and volume.attached_host not in (request.node_id, ""):
                return None
            return "DetachVolume", {}  # It returns once the previous host is fenced.

        require_fields(request, "volume_id")
        with ignore_not_found(), self._pending.reserve_names(request.volume_id):
            self._client.change_volume(parse_volume_id(request.volume_id), choose_command)

    def validate_volume_capabilities(self, request: Message) -> dict[str, Any]:
        require_fields(request, "volume_id", "volume_capabilities")
        self._fetch_volume(request.volume_id)
        if problem := describe_unsupported_capability(request.volume_capabilities):
            return {"message": problem}
        return {"confirmed": {"volume_capabilities": request.volume_capabilities}}

    def _fetch_page(self, method: str, request: Message, **fields: Any) -> tuple[Message, str]:
        """Returns the page and CSI's token of the next one."""
        token = request.starting_token
        if request.max_entries < 0:
            raise ApiError(StatusCode.INVALID_ARGUMENT, "max_entries is negative")
        if token and not token.startswith(TOKEN_PREFIX):
            raise ApiError(StatusCode.ABORTED, f"starting_token={token!r} is not a next_token")
        page = self._client.call_method(method, page_token=token.removeprefix(TOKEN_PREFIX),
                                        page_size=min(request.max_entries, 1000), **fields)
        return page, page.next_page_token and TOKEN_PREFIX + page.next_page_token

    def list_volumes(self, request: Message) -> dict[str, Any]:
        page, next_token = self._fetch_page("ListVolumes", request)
        return {"next_token": next_token, "entries": [
            {"volume": {"volume_id": volume.name, "capacity_bytes": volume.size_bytes},
             "status": {"published_node_ids": filter(None, [volume.attached_host])}}
            for volume in page.volumes]}

    def get_capacity(self, request: Message) -> dict[str, Any]:
        if describe_unsupported_capability(request.volume_capabilities):
            return {"available_capacity": 0}
        return {"available_capacity": fetch_capacity(self._client).free_bytes,
                "maximum_volume_size": {"value": MAX_VOLUME_BYTES}}

    def expand_volume(self, request: Message) -> dict[str, Any]:
        require_fields(request, "volume_id", "capacity_range")
        with self._pending.reserve_names(request.volume_id):
            volume = self._fetch_volume(request.volume_id)
            size_bytes = choose_size(request.capacity_range, volume.size_bytes)
            self._client.call_method("UpdateVolume", name=volume.name, size_bytes=size_bytes)
        return {"capacity_bytes": size_bytes, "node_expansion_required": True}

    def modify_volume(self, request: Message) -> None:
        require_fields(request, "volume_id", "mutable_parameters")
        parameters = request.mutable_parameters
        with self._pending.reserve_names(request.volume_id):
            volume = self._fetch_volume(request.volume_id)
            rates = parse_parameters(parameters, volume.size_bytes)
            keys = {"paid_iops" if key.startswith("iops") else key for key in parameters}
            self._client.call_method(
                "UpdateVolume", name=volume.name, **{key: rates[key] for key in keys & set(rates)})

    def create_snapshot(self, request: Message) -> dict[str, Any]:
        require_fields(request, "source_volume_id", "name")
        source_name, name = parse_volume_id(request.source_volume_id), convert_name(request.name)
        with self._pending.reserve_names(source_name, f"@{name}"):
            # CSI's snapshot names are global, and the cluster's are local to a volume.
            for snapshot in self._client.iterate_snapshots():
                if snapshot.snapshot == name and snapshot.volume != source_name:
                    raise ApiError(StatusCode.ALREADY_EXISTS,
                                   f"name={request.name!r} is a snapshot of {snapshot.volume}")
            response = self._client.call_method("CreateSnapshots", names=[f"{source_name}@{name}"])
        return {"snapshot": describe_snapshot(response.snapshots[0])}

    def delete_snapshot(self, request: Message) -> None:
        require_fields(request, "snapshot_id")
        with ignore_not_found():
            delete_snapshot(self._client, parse_snapshot_id(request.snapshot_id))

    def list_snapshots(self, request: Message) -> dict[str, Any]:
        source_name, snapshots, next_token = request.source_volume_id, [], ""
        with ignore_not_found():
            if request.snapshot_id:
                snapshots = [self._client.call_method(
                    "ShowSnapshot", name=parse_snapshot_id(request.snapshot_id))]
            else:
                page, next_token = self._fetch_page(
                    "ListSnapshots", request,
                    volume_name=source_name and parse_volume_id(source_name))
                snapshots = page.snapshots
        return {"next_token": next_token, "entries": [
            {"snapshot": describe_snapshot(snapshot)} for snapshot in snapshots
            if source_name in ("", snapshot.volume) and not is_temporary(snapshot)]}
