"""The checks of requests that several CSI calls share."""

import contextlib
import hashlib
import re
import threading
from collections.abc import Iterable, Iterator

from grpc import StatusCode

from twinblk.client import ApiError
from twinblk.protocol import Message

NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}"
FILE_SYSTEM_TYPES = ("ext4", "xfs")


def require_fields(request: Message, *names: str) -> None:
    present_names = {field.name for field, _ in request.ListFields()}
    for name in names:
        if name not in present_names:
            raise ApiError(StatusCode.INVALID_ARGUMENT, f"{name} is required")


def make_hashed_name(text: str) -> str:
    return "csi-" + hashlib.sha256(text.encode()).hexdigest()[:40]


def convert_name(name: str) -> str:
    """Keeps the names that Kubernetes generates. Any other could be invalid or an operator's."""
    is_kept = name.startswith(("pvc-", "snapshot-")) and re.fullmatch(NAME_PATTERN, name)
    return name if is_kept else make_hashed_name(name)


def parse_volume_id(volume_id: str) -> str:
    if not re.fullmatch(NAME_PATTERN, volume_id):
        raise ApiError(StatusCode.NOT_FOUND, f"volume_id={volume_id!r} is not a volume's name")
    return volume_id


def parse_snapshot_id(snapshot_id: str) -> str:
    if not re.fullmatch(f"{NAME_PATTERN}@{NAME_PATTERN}", snapshot_id):
        raise ApiError(StatusCode.NOT_FOUND, f"snapshot_id={snapshot_id!r} is not VOLUME@SNAPSHOT")
    return snapshot_id


def is_reader_only(capability: Message) -> bool:
    return bool(capability.access_mode.mode == capability.access_mode.SINGLE_NODE_READER_ONLY)


def describe_unsupported_capability(capabilities: Iterable[Message]) -> str:
    """Empty if all are supported."""
    for capability in capabilities:
        require_fields(capability, "access_mode")
        if capability.WhichOneof("access_type") is None:
            raise ApiError(StatusCode.INVALID_ARGUMENT, "block or mount is required")
        access_mode = capability.access_mode
        if access_mode.mode != access_mode.SINGLE_NODE_WRITER and not is_reader_only(capability):
            return f"access_mode={access_mode.mode} is unsupported: a volume has one node"
        if capability.mount.fs_type not in ("", *FILE_SYSTEM_TYPES):
            return f"fs_type={capability.mount.fs_type!r} is not one of {FILE_SYSTEM_TYPES}"
    return ""


def check_capabilities(capabilities: Iterable[Message], code: StatusCode) -> None:
    if problem := describe_unsupported_capability(capabilities):
        raise ApiError(code, problem)


class PendingOperations:
    """Refuses a call while another one changes the same object."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._names: set[str] = set()

    @contextlib.contextmanager
    def reserve_names(self, *names: str) -> Iterator[None]:
        reserved_names = set(filter(None, names))
        with self._lock:
            if conflicts := self._names & reserved_names:
                raise ApiError(StatusCode.ABORTED, f"a call for {min(conflicts)} is in progress")
            self._names |= reserved_names
        try:
            yield
        finally:
            with self._lock:
                self._names -= reserved_names
