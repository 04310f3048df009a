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


def clone_volumes(client: Client, requests: Mapping[str, dict[str, Any]], token: str) -> None:
    """Clones each source in `requests` at one instant, with its CreateVolume fields.

    `token` names the temporary snapshots. A repeated call with it completes an interrupted one.
    """
    snapshots = {source: f"{source}@{CLONE_SNAPSHOT_PREFIX}{token}" for source in requests}
    if all(find_object(client, "ShowVolume", fields["name"]) for fields in requests.values()):
        # The snapshots are deleted only when every clone is complete.
        requests = {source: fields for source, fields in requests.items()
                    if find_object(client, "ShowSnapshot", snapshots[source])}
    else:
        client.call_method("CreateSnapshots", names=snapshots.values())
    failure = None
    try:
        for source, fields in requests.items():
            client.call_method("CreateVolume", snapshot=snapshots[source], **fields)
    except ApiError as error:
        if error.is_transient():
            raise
        failure = error
    for name in snapshots.values():
        delete_snapshot(client, name)
    if failure:
        raise failure
