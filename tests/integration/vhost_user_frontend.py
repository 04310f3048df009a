"""A scripted vhost-user frontend."""

import os
import socket
import struct
import sys
from contextlib import ExitStack

from local_cluster import KIB, run_program, wait_until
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
CONNECT_PROGRAM = "import socket, sys; socket.socket(fileno=0).connect(sys.argv[1])"


class Frontend:
    """Each ring has its own file, like those of a guest with many NUMA nodes or DIMMs."""

    def __init__(self, socket_path: str, stack: ExitStack, is_other_process: bool = False) -> None:
        self._stack = stack
        self.memory_files: list[int] = []
        self.socket = stack.enter_context(socket.socket(socket.AF_UNIX))
        if is_other_process:  # The host identifies a frontend by the process that connects.
            run_program(sys.executable, "-c", CONNECT_PROGRAM, socket_path, stdin=self.socket)
        else:
            self.socket.connect(socket_path)
        self.socket.settimeout(120)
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
