"""The operations of several calls that both platforms need."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from grpc import StatusCode

from twinblk.client import ApiError, Client, ignore_not_found
from twinblk.protocol import Message

GIB = 1 << 30
DEFAULT_PAID_IOPS = 500
RATE_KEYS = ("iops", "iops_per_gib", "weight", "limit_iops")
CLONE_SNAPSHOT_PREFIX = "clone-"


class Capacity(NamedTuple):
    """In bytes of volume data, without parity."""

    total_bytes: int
    free_bytes: int
    provisioned_bytes: int
    volume_count: int


def fetch_capacity(client: Client) -> Capacity:
    status = client.call_method("GetStatus")
    if status.has_partial_view or not status.is_metadata_available:
        raise ApiError(StatusCode.UNAVAILABLE,
                       f"no manager can determine the capacity: {'; '.join(status.problems)}")
    free_bytes = status.storage_size_bytes - status.storage_allocated_bytes
    return Capacity(int(status.storage_size_bytes * status.storage_data_fraction),
                    int(free_bytes * status.storage_data_fraction),
                    status.provisioned_bytes, status.volume_count)


def parse_rates(settings: Mapping[str, str], size_bytes: int) -> dict[str, int]:
    """Converts the RATE_KEYS in `settings` to the fields of a create or update request."""
    values = {}
    for key in RATE_KEYS:
        text = settings.get(key, "0").strip()
        if not (text.isascii() and text.isdigit() and len(text) <= 10):
            raise ApiError(StatusCode.INVALID_ARGUMENT,
                           f"{key}={text!r} is not a whole number of at most 10 digits")
        values[key] = int(text)
    paid_iops = max(values["iops"], -(-values["iops_per_gib"] * size_bytes // GIB))
    return {"paid_iops": paid_iops or DEFAULT_PAID_IOPS, "weight": values["weight"],
            "limit_iops": values["limit_iops"]}


def find_object(client: Client, method: str, name: str) -> Message | None:
    with ignore_not_found():
        return client.call_method(method, name=name)
    return None


def delete_snapshot(client: Client, name: str) -> None:
    with ignore_not_found():
        client.call_method("DeleteSnapshot", name=name)


def is_complete(volume: Message | None) -> bool:
    return volume is not None and bool(volume.state != "incomplete")


def delete_incomplete_volume(client: Client, name: str) -> None:
    with ignore_not_found():
        client.change_volume(
            name, lambda volume: None if is_complete(volume) else ("DeleteVolume", {}))


def abandon_clones(client: Client, requests: Mapping[str, dict[str, Any]], token: str) -> None:
    """Removes what a failed clone_volumes() has left, except complete clones."""
    for source, fields in requests.items():
        delete_incomplete_volume(client, fields["name"])
        delete_snapshot(client, f"{source}@{CLONE_SNAPSHOT_PREFIX}{token}")


def clone_volumes(client: Client, requests: Mapping[str, dict[str, Any]], token: str) -> None:
    """Clones each source in `requests` at one instant, with its CreateVolume fields.

    `token` names the temporary snapshots. A repeated call with it completes an interrupted one.
    """
    snapshots = {source: f"{source}@{CLONE_SNAPSHOT_PREFIX}{token}" for source in requests}
    try:
        if not all(is_complete(find_object(client, "ShowVolume", fields["name"]))
                   for fields in requests.values()):
            client.call_method("CreateSnapshots", names=snapshots.values())
            for source, fields in requests.items():
                client.call_method("CreateVolume", snapshot=snapshots[source], **fields)
    except ApiError as error:
        if not error.is_transient():
            abandon_clones(client, requests, token)
        raise
    for name in snapshots.values():
        delete_snapshot(client, name)
