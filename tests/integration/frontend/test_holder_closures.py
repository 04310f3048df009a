"""Connections that end or fail while twinblk-holder serves them."""

import socket
import struct
from contextlib import ExitStack

import pytest

from holder_process import find_holder_pid, wait_for_exit
from local_cluster import MIB, LocalCluster
from vhost_user_frontend import (
    GET_FEATURES, HEADER, PROTOCOL_FEATURES, SET_PROTOCOL_FEATURES, Frontend,
)

PROTOCOL_FEATURE_STATUS = 1 << 16
UNSUPPORTED_MESSAGE = 200


@pytest.fixture
def socket_path(cluster: LocalCluster) -> str:
    name = cluster.create_volume(MIB).name
    return str(cluster.run_json("volume", "attach", name, "--host", "host0")["vhost_user_socket"])


@pytest.mark.parametrize("closes_before_handover", [True, False])
def test_frontend_that_leaves_during_a_restart_does_not_block_the_next_one(
    cluster: LocalCluster, socket_path: str, closes_before_handover: bool
) -> None:
    with ExitStack() as stack:
        first = Frontend(socket_path, stack)
        first.start_rings(1)
        first.complete_requests()
        holder_pid = find_holder_pid(cluster)
        cluster.kill_nodes(["host0"])
        first.stop_ring(0)
        if closes_before_handover:
            first.socket.close()
        cluster.start_node("host0")
        wait_for_exit(holder_pid)
        first.socket.close()

        second = Frontend(socket_path, stack, is_other_process=True)
        second.start_rings(1)
        second.complete_requests()


def test_holder_gives_a_possible_destination_neither_an_error_nor_a_close(
    cluster: LocalCluster, socket_path: str
) -> None:
    with ExitStack() as stack:
        source = Frontend(socket_path, stack)
        source.start_rings(1)
        destination = Frontend(socket_path, stack)
        destination.send_command(
            SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES | PROTOCOL_FEATURE_STATUS))
        # Like QEMU, it keeps the descriptor of the last reply.
        destination.socket.send(HEADER.pack(GET_FEATURES, 1, 0))
        stack.enter_context(socket.socket(fileno=socket.recv_fds(destination.socket, 64, 1)[1][0]))
        holder_pid = find_holder_pid(cluster)
        cluster.kill_nodes(["host0"])
        source.socket.close()

        destination.socket.send(HEADER.pack(UNSUPPORTED_MESSAGE, 9, 0))
        wait_for_exit(holder_pid)

        destination.socket.setblocking(False)
        with pytest.raises(BlockingIOError):
            destination.socket.recv(1)
