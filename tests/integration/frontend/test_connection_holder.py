"""A frontend's control messages while twinblk-holder and the host serve its connection in turns."""

import os
import signal
import struct
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from holder_process import find_holder_pid, wait_for_exit
from local_cluster import KIB, MIB, LocalCluster, wait_until
from vhost_user_frontend import (
    ADD_MEMORY_REGION, AVAILABLE_OFFSET, FEATURE_LOG_ALL, FEATURE_PROTOCOL_FEATURES, GET_CONFIG,
    GET_FEATURES, GET_INFLIGHT_REGION, REMOVE_MEMORY_REGION, RING_SIZE, SET_CONFIG, SET_FEATURES,
    SET_LOG_BASE, SET_RING_BASE, UNFINISHED_HEAD, USED_OFFSET, Frontend,
)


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
    wait_for_exit(holder_pid)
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
            wait_for_exit(holder_pid)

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
