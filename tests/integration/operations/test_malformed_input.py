"""Bad bytes on a cluster's own sockets end that connection and affect nothing else."""

import errno
import os
import random
import socket
import ssl
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import MIB, Volume
from nbd_client import get_socket_path, verify_bytes, write_bytes

pytestmark = pytest.mark.sanitize

SOCKET_TIMEOUT_SECONDS = 60
CLIENT_FLAGS = struct.pack(">I", 3)  # FIXED_NEWSTYLE and NO_ZEROES.
OPTION_EXPORT_NAME = 1
OPTION_GO = 7
REPLY_ERROR_BIT = 1 << 31
COMMAND_READ = 0
COMMAND_WRITE = 1


def encode_option(option: int, data: bytes) -> bytes:
    return b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data


def encode_request(command: int, offset: int, size_bytes: int, flags: int = 0) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, flags, command, 42, offset, size_bytes)


HANDSHAKE = CLIENT_FLAGS + encode_option(OPTION_EXPORT_NAME, b"")


@pytest.fixture
def checked_volume(volume: Volume) -> Iterator[Volume]:
    """After the test, its data must be unchanged and the cluster must accept writes."""
    data = os.urandom(MIB)
    write_bytes(volume.nbd_uri, data)
    yield volume
    write_bytes(volume.nbd_uri, data, MIB)
    volume.destage()
    verify_bytes(volume.nbd_uri, data + data)
    volume.cluster.wait_until_healthy()


def receive_exactly(connection: socket.socket, size_bytes: int) -> bytes:
    with connection.makefile("rb", buffering=0) as file:
        data = b""
        while len(data) < size_bytes:
            part = file.read(size_bytes - len(data))
            assert part, "the server has closed the connection"
            data += part
        return data


def connect_to_export(volume: Volume) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(SOCKET_TIMEOUT_SECONDS)
    connection.connect(get_socket_path(volume.nbd_uri))
    assert receive_exactly(connection, 18).startswith(b"NBDMAGICIHAVEOPT")
    return connection


def send_until_closed(connection: socket.socket, data: bytes) -> None:
    """Fails with a timeout unless the server closes the connection."""
    try:
        connection.sendall(data)
        while connection.recv(65536):
            pass
    except (ConnectionError, ssl.SSLError):
        pass


@pytest.mark.parametrize(
    "message",
    [
        pytest.param(b"\xff" * 4, id="client-flags"),
        pytest.param(CLIENT_FLAGS + b"x" * 16, id="option-magic"),
        pytest.param(CLIENT_FLAGS + encode_option(OPTION_EXPORT_NAME, b"other"), id="export-name"),
        pytest.param(HANDSHAKE + b"x" * 28, id="request-magic"),
    ],
)
def test_fatal_message_closes_the_connection(checked_volume: Volume, message: bytes) -> None:
    with connect_to_export(checked_volume) as connection:
        send_until_closed(connection, message)


def test_invalid_options_get_error_replies(checked_volume: Volume) -> None:
    with connect_to_export(checked_volume) as connection:
        connection.sendall(CLIENT_FLAGS)
        for option, data in [
            (9999, b"unknown"),
            (OPTION_GO, b""),
            (OPTION_GO, struct.pack(">I", 2**31) + b"abcd"),
            (OPTION_GO, struct.pack(">I5sH", 5, b"other", 0)),
        ]:
            connection.sendall(encode_option(option, data))
            _, _, reply_type, size_bytes = struct.unpack(">QIII", receive_exactly(connection, 20))
            assert reply_type & REPLY_ERROR_BIT
            receive_exactly(connection, size_bytes)


def test_invalid_requests_get_error_replies(checked_volume: Volume) -> None:
    with connect_to_export(checked_volume) as connection:
        connection.sendall(HANDSHAKE)
        receive_exactly(connection, 10)
        for request in [
            encode_request(99, 0, 512),
            encode_request(COMMAND_READ, 2**64 - 512, 1024),
            encode_request(COMMAND_READ, 0, 64 * MIB),
            encode_request(COMMAND_WRITE, 0, 33 * MIB) + bytes(33 * MIB),
            encode_request(COMMAND_WRITE, 0, 512, flags=0x8000) + bytes(512),
            encode_request(COMMAND_WRITE, 2**64 - 256, 512) + bytes(512),
        ]:
            connection.sendall(request)
            _, error, cookie = struct.unpack(">IIQ", receive_exactly(connection, 16))
            assert error in (errno.EINVAL, errno.ENOSPC, errno.EOVERFLOW) and cookie == 42


@pytest.mark.parametrize("size_bytes", [8192, 2**32 - 1])
def test_truncated_write_changes_nothing(checked_volume: Volume, size_bytes: int) -> None:
    with connect_to_export(checked_volume) as connection:
        connection.sendall(HANDSHAKE + encode_request(COMMAND_WRITE, 0, size_bytes) + bytes(5000))
        connection.shutdown(socket.SHUT_WR)
        send_until_closed(connection, b"")


@pytest.mark.parametrize("security", ["plain", "without-certificate", "authenticated"])
def test_garbage_on_every_node_port_is_rejected(checked_volume: Volume, security: str) -> None:
    cluster = checked_volume.cluster
    garbage = random.Random(3).randbytes(65536)
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.set_alpn_protocols(["h2"])
    if security == "authenticated":
        host_directory = Path(cluster.get_nodes()["host2"]["config_file"]).parent
        context.load_cert_chain(host_directory / "node.crt", host_directory / "node.key")
    for name, node in cluster.get_nodes().items():
        for port in node["ports"]:
            connection = socket.create_connection(("127.0.0.1", port), SOCKET_TIMEOUT_SECONDS)
            if security != "plain":
                try:
                    connection = context.wrap_socket(connection, server_hostname=name)
                except (ConnectionError, ssl.SSLError):
                    assert security != "authenticated" or node["role"] == "etcd"
                    continue
            with connection:
                send_until_closed(connection, garbage)
