"""The operator API (docs/reference/api.md), with failover between managers and bound commands."""

from __future__ import annotations

import contextlib
import contextvars
import dataclasses
import re
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import grpc
from grpc import StatusCode

from twinblk.protocol import Message, get_message_class, get_methods

METHODS = get_methods("twinblk.admin.v1.Admin")
ERROR_DETAILS = get_message_class("twinblk.admin.v1.ErrorDetails")
# Each attempt also gets the time that the call has taken so far, so that a slow one completes.
FIRST_ATTEMPT_TIMEOUT_SECONDS = 5.0
RETRY_DELAY_SECONDS = 0.05
QUERY_TIMEOUT_SECONDS = 15.0
# How long an attach or a migration waits for its host, which may be restarting.
HOST_RESTART_TIMEOUT_SECONDS = 15.0
HOST_POLL_INTERVAL_SECONDS = 0.5
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),  # The retry filter of gRPC 1.51 can abort the process.
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),
]

# A method's name, and the fields of its request.
Command = tuple[str, dict[str, Any]]

# A server sets it for each call that it handles. Once it returns false, no further request is sent,
# so no command binds to a state from after its caller has left.
IS_CALLER_WAITING: contextvars.ContextVar[Callable[[], bool]] = contextvars.ContextVar(
    "is_caller_waiting", default=lambda: True)


class ApiError(Exception):
    def __init__(self, code: StatusCode, message: str, is_from_manager: bool = False) -> None:
        super().__init__(message)
        self.code = code
        self.is_from_manager = is_from_manager

    def is_transient(self) -> bool:
        """If true, the call may have taken effect."""
        return self.code in (
            StatusCode.UNAVAILABLE, StatusCode.DEADLINE_EXCEEDED, StatusCode.CANCELLED)

    def is_host_unreachable(self) -> bool:
        """If true, a manager has refused to export a volume on a host that did not answer it."""
        return (self.code == StatusCode.FAILED_PRECONDITION
                and re.search(r"\bhost \S+ is unreachable \(", str(self)) is not None)


@dataclasses.dataclass
class _CallState:
    deadline: float
    has_abandoned_attempt: bool = False
    is_cancellable: bool = True


def _convert_error(error: Any, manager_name: str) -> ApiError:
    details = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
    if ERROR_DETAILS.FromString(details).error_code or error.code() == StatusCode.UNIMPLEMENTED:
        return ApiError(error.code(), error.details(), is_from_manager=True)
    return ApiError(StatusCode.UNAVAILABLE,
                    f"no manager is available ({manager_name}: {error.details()}); check that "
                    "the managers run and accept this certificate")


class Client:
    """Thread-safe. Every method raises ApiError.

    At most `max_host_wait_count` calls at a time wait for an unreachable host. The others fail, so
    that a dead host cannot occupy every thread of the caller.
    """

    def __init__(self, config_path: Path, timeout_seconds: float = 120,
                 max_host_wait_count: int = 0):
        self.config_path = config_path.absolute()
        self._timeout_seconds = timeout_seconds
        self._host_wait_slots = threading.Semaphore(max_host_wait_count)
        try:
            config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
            self._managers = [(entry["name"], entry["address"]) for entry in config["managers"]]
            self._tls_paths = [self.config_path.parent / config["tls"][key]
                               for key in ("ca_certificate", "private_key", "certificate")]
            if not self._managers:
                raise KeyError("managers")
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise ApiError(StatusCode.FAILED_PRECONDITION,
                           f"{config_path} is not a client configuration: {error!r}") from error
        self._manager_index = 0
        # A channel serves one call at a time, so that a failed call can close it.
        self._idle_channels: list[list[Any]] = [[] for _ in self._managers]

    def call_method(self, method: str, **fields: Any) -> Message:
        if "binding" not in METHODS[method].request_class.DESCRIPTOR.fields_by_name:
            return self._call_available_manager((method, fields), self._start_call())
        if method in ("DeleteSnapshot", "AttachSnapshot", "DetachSnapshot"):
            names = {"snapshot_name": fields["name"], "node_name": fields.get("host")}
        else:
            names = {"volume_name": fields.get("name")}
        return self._run_bound_command(names, lambda: (method, fields))

    def change_volume(self, name: str,
                      choose_command: Callable[[Message], Command | None]) -> Message:
        """Runs the command, if any, that `choose_command` returns for the volume's state.

        The state is read after the binding, so the command never acts on a later attachment.
        """
        def make_command() -> Command | None:
            command = choose_command(self.call_method("ShowVolume", name=name))
            return None if command is None else (command[0], command[1] | {"name": name})

        return self._run_bound_command({"volume_name": name}, make_command)

    def iterate_snapshots(self, volume_name: str = "") -> Iterator[Message]:
        page_token = None
        while page_token != "":
            page = self.call_method("ListSnapshots", volume_name=volume_name, page_token=page_token)
            yield from page.snapshots
            page_token = page.next_page_token

    def _start_call(self) -> _CallState:
        return _CallState(time.monotonic() + self._timeout_seconds)

    def _run_bound_command(self, names: dict[str, Any],
                           make_command: Callable[[], Command | None]) -> Message:
        state = self._start_call()
        while True:
            binding = self._call_available_manager(
                ("BindCommand", names), _CallState(state.deadline))
            command = make_command()
            if command is None:
                return None
            try:
                return self._call_with_host_wait(
                    (command[0], command[1] | {"binding": binding}), state)
            except ApiError as error:
                if state.has_abandoned_attempt:
                    self._end_command(binding.command_id)
                    raise
                if error.code != StatusCode.ABORTED or time.monotonic() > state.deadline:
                    raise

    def _call_with_host_wait(self, command: Command, state: _CallState) -> Message:
        """Repeats a command that is refused because its host is unreachable, if a slot is free."""
        wait_deadline = min(state.deadline, time.monotonic() + HOST_RESTART_TIMEOUT_SECONDS)
        has_slot = False
        try:
            while True:
                try:
                    return self._call_available_manager(command, state)
                except ApiError as error:
                    if (not error.is_host_unreachable()
                            or time.monotonic() + 2 * HOST_POLL_INTERVAL_SECONDS > wait_deadline):
                        raise
                    has_slot = has_slot or self._host_wait_slots.acquire(blocking=False)
                    if not has_slot:
                        raise
                time.sleep(HOST_POLL_INTERVAL_SECONDS)
        finally:
            if has_slot:
                self._host_wait_slots.release()

    def _end_command(self, command_id: int) -> None:
        """Keeps an unanswered call from taking effect after its command has failed."""
        with contextlib.suppress(ApiError):
            self._call_available_manager(
                ("BindCommand", {"ended_command_id": command_id}),
                _CallState(time.monotonic() + FIRST_ATTEMPT_TIMEOUT_SECONDS, is_cancellable=False))

    def _call_available_manager(self, command: Command, state: _CallState) -> Message:
        start_time = time.monotonic()
        while True:
            if state.is_cancellable and not IS_CALLER_WAITING.get()():
                raise ApiError(StatusCode.CANCELLED, f"the caller has left before {command[0]}")
            index, now = self._manager_index, time.monotonic()
            timeout_seconds = min(
                state.deadline - now, FIRST_ATTEMPT_TIMEOUT_SECONDS + now - start_time)
            result = self._call_manager(index, command, timeout_seconds)
            if not isinstance(result, ApiError):
                return self._find_complete_view(command, result, index, state)
            state.has_abandoned_attempt |= result.is_transient()
            if result.code == StatusCode.UNAVAILABLE:
                self._manager_index = (index + 1) % len(self._managers)
            # A last short attempt would replace the manager's explanation by a transport error.
            reserve_seconds = 1 if result.is_from_manager else 2 * RETRY_DELAY_SECONDS
            if not result.is_transient() or time.monotonic() + reserve_seconds > state.deadline:
                raise result
            time.sleep(RETRY_DELAY_SECONDS)

    def _find_complete_view(self, command: Command, response: Message, first_index: int,
                            state: _CallState) -> Message:
        """Repeats a query on the other managers if the one that has answered is cut off."""
        if getattr(response, "has_partial_view", False):
            for count in range(1, len(self._managers)):
                index = (first_index + count) % len(self._managers)
                other = self._call_manager(index, command, min(
                    state.deadline - time.monotonic(), QUERY_TIMEOUT_SECONDS))
                if not isinstance(other, ApiError) and not other.has_partial_view:
                    self._manager_index = index
                    return other
        return response

    def _call_manager(self, index: int, command: Command, timeout_seconds: float) -> Message:
        """Returns the response or an ApiError."""
        method = METHODS[command[0]]
        request = method.request_class(**command[1])
        try:
            channel = self._idle_channels[index].pop()
        except IndexError:
            channel = self._open_channel(index)
        try:
            response = method.make_stub(channel)(request, timeout=timeout_seconds)
        except grpc.RpcError as error:
            response = _convert_error(error, self._managers[index][0])
            if not response.is_from_manager or response.code == StatusCode.PERMISSION_DENIED:
                channel.close()
                return response
        self._idle_channels[index].append(channel)
        return response

    def _open_channel(self, index: int) -> Any:
        """Reads the certificate again, because it may have been renewed."""
        name, address = self._managers[index]
        try:
            credentials = [path.read_bytes() for path in self._tls_paths]
        except OSError as error:
            raise ApiError(StatusCode.FAILED_PRECONDITION,
                           f"cannot read a TLS file of {self.config_path}: {error}") from error
        return grpc.secure_channel(f"dns:///{address}", grpc.ssl_channel_credentials(*credentials),
                                   [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", name)])


@contextlib.contextmanager
def ignore_not_found() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code != StatusCode.NOT_FOUND:
            raise
