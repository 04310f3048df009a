"""A frontend's control messages while twinblk-holder and the host serve its connection in turns."""

import os
import signal
import socket
import struct
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from holder_process import find_holder_pid
from local_cluster import KIB, MIB, LocalCluster, wait_until
from namespaces import LIBC

GET_FEATURES, SET_FEATURES, SET_LOG_BASE, SET_RING_SIZE, SET_RING_ADDRESSES = 1, 2, 6, 8, 9
SET_RING_BASE, GET_RING_BASE, SET_RING_KICK, SET_PROTOCOL_FEATURES = 10, 11, 12, 16
SET_RING_ENABLE, GET_CONFIG, SET_CONFIG, SET_INFLIGHT_REGION = 18, 24, 25, 32
GET_INFLIGHT_REGION = 31
ADD_MEMORY_REGION, REMOVE_MEMORY_REGION = 37, 38
FEATURE_LOG_ALL, FEATURE_PROTOCOL_FEATURES = 1 << 26, 1 << 30
PROTOCOL_FEATURES = 1 << 3 | 1 << 12 | 1 << 15  # REPLY_ACK, INFLIGHT_SHMFD, CONFIGURE_MEM_SLOTS.
INFLIGHT_QUEUE_BYTES = 16448
HEADER = struct.Struct("<III")

RING_SIZE = 32
REGION_BYTES = 12 * KIB
AVAILABLE_OFFSET, USED_OFFSET = 4 * KIB, 8 * KIB
REQUEST_OFFSET, STATUS_OFFSET = 2 * KIB, 3 * KIB
UNFINISHED_HEAD = 5


class Frontend:
    """Each ring has its own file, like those of a guest with many NUMA nodes or DIMMs."""

    def __init__(self, socket_path: str, stack: ExitStack) -> None:
        self._stack = stack
        self.memory_files: list[int] = []
        self.socket = stack.enter_context(socket.socket(socket.AF_UNIX))
        self.socket.settimeout(120)
        self.socket.connect(socket_path)
        self.send_command(SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        # With this feature a ring starts disabled, so the host finishes none of its requests.
        self.send_command(SET_FEATURES, struct.pack("<Q", FEATURE_PROTOCOL_FEATURES))

    def call_server(self, message_type: int, payload: bytes, *descriptors: int) -> bytes:
        header = HEADER.pack(message_type, 9, len(payload))  # Version 1 and NEED_REPLY.
        socket.send_fds(self.socket, [header + payload], descriptors)
        reply = self.socket.recv(4096)
        assert reply, f"the connection closed at message_type={message_type}"
        assert HEADER.unpack_from(reply) == (message_type, 5, len(reply) - HEADER.size)
        return reply[HEADER.size:]

    def send_command(self, message_type: int, payload: bytes, *descriptors: int) -> None:
        assert self.call_server(message_type, payload, *descriptors) == bytes(8)

    def create_file(self, size_bytes: int) -> int:
        descriptor = os.memfd_create("frontend")
        self._stack.callback(os.close, descriptor)
        os.ftruncate(descriptor, size_bytes)
        return descriptor

    def start_rings(self, queue_count: int) -> None:
        """Each has a flush request that an earlier host has fetched and not finished."""
        inflight_bytes = queue_count * INFLIGHT_QUEUE_BYTES
        inflight_file = self.create_file(inflight_bytes)
        self.send_command(SET_INFLIGHT_REGION,
                          struct.pack("<QQHH4x", inflight_bytes, 0, queue_count, RING_SIZE),
                          inflight_file)
        kick_descriptor = LIBC.eventfd(0, os.O_CLOEXEC)
        self._stack.callback(os.close, kick_descriptor)
        for index in range(queue_count):
            address = index * REGION_BYTES
            file = self.create_file(REGION_BYTES)
            self.memory_files.append(file)
            chain = struct.pack("<QIHHQIHH", address + REQUEST_OFFSET, 16, 1, UNFINISHED_HEAD + 1,
                                address + STATUS_OFFSET, 1, 2, 0)
            os.pwrite(file, chain, 16 * UNFINISHED_HEAD)
            os.pwrite(file, struct.pack("<I", 4), REQUEST_OFFSET)
            os.pwrite(file, struct.pack("<H", 1), AVAILABLE_OFFSET + 2)
            os.pwrite(inflight_file, b"\1",
                      index * INFLIGHT_QUEUE_BYTES + 16 * (1 + UNFINISHED_HEAD))
            self.send_command(
                ADD_MEMORY_REGION, struct.pack("<8x4Q", address, REGION_BYTES, address, 0), file)
            self.send_command(SET_RING_SIZE, struct.pack("<II", index, RING_SIZE))
            self.send_command(SET_RING_ADDRESSES, struct.pack(
                "<II4Q", index, 0, address, address + USED_OFFSET, address + AVAILABLE_OFFSET, 0))
            self.send_command(SET_RING_KICK, struct.pack("<Q", index), kick_descriptor)

    def stop_ring(self, index: int) -> int:
        reply = self.call_server(GET_RING_BASE, struct.pack("<II", index, 0))
        assert reply[:4] == struct.pack("<I", index)
        return int(struct.unpack("<4xI", reply)[0])

    def read_ring_fields(self, offset: int) -> list[int]:
        return [struct.unpack("<H", os.pread(file, 2, offset))[0] for file in self.memory_files]

    def complete_requests(self) -> None:
        for index in range(len(self.memory_files)):
            self.send_command(SET_RING_ENABLE, struct.pack("<II", index, 1))
        wait_until(lambda: set(self.read_ring_fields(USED_OFFSET + 2)) == {1},
                   "each ring completes its request")
        assert set(self.read_ring_fields(USED_OFFSET + 4)) == {UNFINISHED_HEAD}


@pytest.fixture
def frontend(cluster: LocalCluster) -> Iterator[Frontend]:
    settings = cluster.run_json("volume", "attach", cluster.create_volume(MIB).name,
                                "--host", "host0")
    with ExitStack() as stack:
        yield Frontend(settings["vhost_user_socket"], stack)


def test_unfinished_heads_are_stored_in_every_memory_file(
    cluster: LocalCluster, frontend: Frontend
) -> None:
    queue_count = 20
    frontend.start_rings(queue_count)
    log_file = frontend.create_file(4 * KIB)
    frontend.send_command(SET_LOG_BASE, struct.pack("<QQ", 4 * KIB, 0), log_file)
    frontend.send_command(SET_FEATURES,
                          struct.pack("<Q", FEATURE_PROTOCOL_FEATURES | FEATURE_LOG_ALL))
    assert set(frontend.read_ring_fields(USED_OFFSET)) == {0x8000}

    cluster.kill_nodes(["host0"])

    assert [frontend.stop_ring(index) for index in range(queue_count)] == [0] * queue_count
    assert frontend.read_ring_fields(AVAILABLE_OFFSET + 4) == [UNFINISHED_HEAD] * queue_count
    assert set(frontend.read_ring_fields(USED_OFFSET)) == {0}
    dirty_pages = int.from_bytes(os.pread(log_file, 4 * KIB, 0), "little")
    assert dirty_pages == sum(1 << (3 * index + 1) for index in range(queue_count))


def test_connection_outlives_a_host_that_ends_between_two_ring_stops(
    cluster: LocalCluster, frontend: Frontend
) -> None:
    frontend.start_rings(2)
    frontend.complete_requests()
    assert frontend.stop_ring(0) == 1

    cluster.kill_nodes(["host0"])

    assert frontend.stop_ring(1) == 1


def test_next_host_serves_the_largest_device_that_started_without_a_host(
    cluster: LocalCluster, frontend: Frontend
) -> None:
    """Its settings do not fit in a socket's buffer."""
    holder_pid = find_holder_pid(cluster)
    cluster.signal_nodes(["host0"], signal.SIGTERM)
    wait_until(lambda: cluster.get_pids()["host0"] is None, "host0 exits")
    assert len(frontend.call_server(GET_FEATURES, b"")) == 8
    config = frontend.call_server(GET_CONFIG, struct.pack("<III8x", 0, 8, 0))
    assert struct.unpack("<12xQ", config) == (MIB // 512,)
    assert frontend.call_server(SET_CONFIG, struct.pack("<III", 0, 0, 0)) != bytes(8)
    region = struct.pack("<8x4Q", MIB * MIB, MIB, MIB * MIB, 0)
    frontend.send_command(ADD_MEMORY_REGION, region, frontend.create_file(MIB))
    frontend.send_command(REMOVE_MEMORY_REGION, region)
    frontend.start_rings(256)

    cluster.start_node("host0")
    wait_until(lambda: not os.path.exists(f"/proc/{holder_pid}/exe"), "the first holder exits")
    frontend.call_server(GET_FEATURES, b"")
    cluster.kill_nodes(["host0"])
    cluster.start_node("host0")

    frontend.complete_requests()


def test_waiting_frontend_does_not_get_the_volume_in_a_restart(cluster: LocalCluster) -> None:
    """Both are devices of one process, so the second resembles the first after a reset."""
    name = cluster.create_volume(MIB).name
    path = cluster.run_json("volume", "attach", name, "--host", "host0")["vhost_user_socket"]
    with ExitStack() as stack:
        waiting = [Frontend(path, stack) for _ in range(3)]
        first = Frontend(path, stack)
        for device in (first, *waiting):
            device.call_server(GET_INFLIGHT_REGION, struct.pack("<16xHH4x", 1, RING_SIZE))
            device.start_rings(1)

        for _ in range(2):
            holder_pid = find_holder_pid(cluster)
            cluster.kill_nodes(["host0"])
            cluster.start_node("host0")
            wait_until(lambda: not os.path.exists(f"/proc/{holder_pid}/exe"), "the holder exits")

        first.complete_requests()


def test_each_message_has_one_reply_and_one_effect_while_hosts_are_killed(
    cluster: LocalCluster, frontend: Frontend
) -> None:
    is_finished = threading.Event()

    def send_messages() -> None:
        region = struct.pack("<8x4Q", MIB, MIB, MIB, 0)
        file = frontend.create_file(MIB)
        base = 0
        while not is_finished.is_set():
            base = (base + 1) % 65536
            frontend.send_command(ADD_MEMORY_REGION, region, file)
            frontend.send_command(SET_RING_BASE, struct.pack("<II", 7, base))
            frontend.send_command(REMOVE_MEMORY_REGION, region)
            assert frontend.stop_ring(7) == base

    frontend.start_rings(1)
    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_messages)
        try:
            for _ in range(int(os.environ.get("TWINBLK_KILL_COUNT", 4))):
                cluster.kill_nodes(["host0"])
                cluster.start_node("host0")
        finally:
            is_finished.set()
        sender.result()

    frontend.complete_requests()
