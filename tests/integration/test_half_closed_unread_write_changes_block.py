"""I11 for a connection whose relay forwards the client's exit as SHUT_WR."""

import signal
import socket
import struct
import time

import nbd

from known_bugs import expect_known_bug
from local_cluster import KIB, MIB, LocalCluster
from nbd_client import connect_nbd


def test_unread_write_of_half_closed_connection_precedes_later_reads(cluster: LocalCluster) -> None:
    uri = cluster.create_volume(8 * MIB).attach().nbd_uri
    change_count = 0
    with connect_nbd(uri) as reader:
        for offset in range(0, 5 * MIB, MIB):
            writer = nbd.NBD()
            writer.connect_uri(uri)
            writer.pwrite(b"A" * 4 * KIB, offset)
            first_block = nbd.Buffer(4 * KIB)
            with socket.fromfd(writer.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as stream:
                cluster.signal_nodes(["host0"], signal.SIGSTOP)
                time.sleep(0.02)
                header = struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, offset, 128 * KIB)
                stream.sendall(header + b"B" * 128 * KIB)
                stream.shutdown(socket.SHUT_WR)
            cookie = reader.aio_pread(first_block, offset)
            cluster.signal_nodes(["host0"], signal.SIGCONT)
            while not reader.aio_command_completed(cookie):
                reader.poll(-1)
            time.sleep(0.3)
            change_count += first_block.to_bytearray() != reader.pread(4 * KIB, offset)
    with expect_known_bug("half_closed_unread_write_changes_block", is_deterministic=False):
        assert change_count == 0
