"""What twinblk-holder stores in the rings of a frontend after its host is killed."""

import os
import socket
import struct
from contextlib import ExitStack

from local_cluster import KIB, MIB, LocalCluster
from namespaces import LIBC

SET_FEATURES, SET_RING_SIZE, SET_RING_ADDRESSES, SET_RING_KICK = 2, 8, 9, 12
SET_PROTOCOL_FEATURES, SET_INFLIGHT_REGION, ADD_MEMORY_REGION = 16, 32, 37
FEATURE_PROTOCOL_FEATURES = 1 << 30
PROTOCOL_FEATURES = 1 << 3 | 1 << 12 | 1 << 15  # REPLY_ACK, INFLIGHT_SHMFD, CONFIGURE_MEM_SLOTS.
INFLIGHT_QUEUE_BYTES = 16448

QUEUE_COUNT = 20
RING_SIZE = 32
REGION_BYTES = 12 * KIB
AVAILABLE_OFFSET, USED_OFFSET = 4 * KIB, 8 * KIB
UNFINISHED_HEAD = 5


def test_unfinished_heads_are_stored_in_every_memory_file(cluster: LocalCluster) -> None:
    """Each ring has its own file, like those of a guest with many NUMA nodes or DIMMs."""
    settings = cluster.run_json("volume", "attach", cluster.create_volume(MIB).name,
                                "--host", "host0")
    with socket.socket(socket.AF_UNIX) as frontend, ExitStack() as stack:
        def send_command(message_type: int, payload: bytes, *descriptors: int) -> None:
            header = struct.pack("<III", message_type, 9, len(payload))  # Version 1, NEED_REPLY.
            socket.send_fds(frontend, [header + payload], descriptors)
            assert frontend.recv(4096)[len(header):] == bytes(8), f"message_type={message_type}"

        def create_file(size_bytes: int) -> int:
            descriptor = os.memfd_create("frontend")
            stack.callback(os.close, descriptor)
            os.ftruncate(descriptor, size_bytes)
            return descriptor

        frontend.settimeout(120)
        frontend.connect(settings["vhost_user_socket"])
        send_command(SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        # With this feature a ring starts disabled, so the host finishes none of its requests.
        send_command(SET_FEATURES, struct.pack("<Q", FEATURE_PROTOCOL_FEATURES))
        inflight_bytes = QUEUE_COUNT * INFLIGHT_QUEUE_BYTES
        inflight_file = create_file(inflight_bytes)
        send_command(SET_INFLIGHT_REGION,
                     struct.pack("<QQHH4x", inflight_bytes, 0, QUEUE_COUNT, RING_SIZE),
                     inflight_file)
        kick_descriptor = LIBC.eventfd(0, os.O_CLOEXEC)
        stack.callback(os.close, kick_descriptor)
        memory_files = [create_file(REGION_BYTES) for _ in range(QUEUE_COUNT)]
        for index, memory_file in enumerate(memory_files):
            address = index * REGION_BYTES
            entry_offset = index * INFLIGHT_QUEUE_BYTES + 16 * (1 + UNFINISHED_HEAD)
            os.pwrite(inflight_file, b"\1", entry_offset)
            send_command(ADD_MEMORY_REGION, struct.pack("<8x4Q", address, REGION_BYTES, address, 0),
                         memory_file)
            send_command(SET_RING_SIZE, struct.pack("<II", index, RING_SIZE))
            send_command(SET_RING_ADDRESSES, struct.pack(
                "<II4Q", index, 0, address, address + USED_OFFSET, address + AVAILABLE_OFFSET, 0))
            send_command(SET_RING_KICK, struct.pack("<Q", index), kick_descriptor)

        cluster.kill_nodes(["host0"])

        assert frontend.recv(1) == b""
        first_heads = [os.pread(file, 1, AVAILABLE_OFFSET + 4)[0] for file in memory_files]
        assert first_heads == [UNFINISHED_HEAD] * QUEUE_COUNT
