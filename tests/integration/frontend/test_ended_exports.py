"""I24: a guest whose export has ended reaches no volume, whatever it reconnects to."""

import os
import socket
import struct
import time
from pathlib import Path
from typing import Any

import nbd
import pytest

from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd, get_socket_path, verify_bytes, write_bytes

VHOST_USER_GET_FEATURES = 1
VHOST_USER_SET_VRING_KICK = 12
VHOST_USER_VERSION = 1
# A move takes milliseconds, and a host reads its volumes' records every second.
OBSERVATION_SECONDS = 2


def start_ring(socket_path: str) -> None:
    """Returns when the server has processed the start of a ring that holds no request."""
    kick_descriptor = os.eventfd(0)  # type: ignore[attr-defined]
    with socket.socket(socket.AF_UNIX) as connection, open(kick_descriptor, "rb") as kick:
        connection.connect(socket_path)
        message = struct.pack("<IIIQ", VHOST_USER_SET_VRING_KICK, VHOST_USER_VERSION, 8, 0)
        socket.send_fds(connection, [message], [kick.fileno()])
        connection.sendall(struct.pack("<III", VHOST_USER_GET_FEATURES, VHOST_USER_VERSION, 0))
        assert connection.recv(64), "the server has closed the connection"


def verify_export_is_unreachable(settings: dict[str, Any]) -> None:
    with pytest.raises(nbd.Error), connect_nbd(settings["nbd_uri"]) as handle:
        handle.pread(4096, 0)
    with pytest.raises(nbd.Error):
        write_bytes(settings["nbd_uri"], b"obsolete")
    with pytest.raises(FileNotFoundError):
        start_ring(settings["vhost_user_socket"])


def verify_phase_persists(volume: Volume, expected_phase: str) -> None:
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        assert volume.get_report()["migration_phase"] == expected_phase


def attach_volume(volume: Volume, host: str) -> Any:
    return volume.cluster.run_json("volume", "attach", volume.name, "--host", host, "--force")


def prepare_migration(volume: Volume, host: str) -> Any:
    return volume.cluster.run_json("volume", "migrate", volume.name, "--to", host)


def test_fenced_guest_cannot_use_a_migration_to_its_host(volume: Volume) -> None:
    fenced = attach_volume(volume, "host0")
    running = attach_volume(volume, "host1")
    data = os.urandom(MIB)
    write_bytes(running["nbd_uri"], data)
    destination = prepare_migration(volume, "host0")

    verify_export_is_unreachable(fenced)

    assert volume.get_report()["migration_phase"] == "prepared"
    verify_bytes(running["nbd_uri"], data)
    verify_bytes(destination["nbd_uri"], data)


def test_guest_of_a_deleted_volume_cannot_reach_a_volume_with_its_name(volume: Volume) -> None:
    previous_tenant = attach_volume(volume, "host0")
    volume.detach()
    volume.delete()
    successor = volume.cluster.create_volume(128 * MIB, volume.name).attach("host0")
    data = os.urandom(MIB)
    write_bytes(successor.nbd_uri, data)

    verify_export_is_unreachable(previous_tenant)

    verify_bytes(successor.nbd_uri, data)


def test_guests_left_by_migrations_cannot_use_later_ones(volume: Volume) -> None:
    source = attach_volume(volume, "host0")
    aborted = prepare_migration(volume, "host1")
    volume.cluster.run("volume", "migrate", volume.name, "--abort")
    destination = prepare_migration(volume, "host1")
    verify_export_is_unreachable(aborted)

    data = os.urandom(MIB)
    write_bytes(destination["nbd_uri"], data)
    prepare_migration(volume, "host0")
    verify_export_is_unreachable(source)
    verify_bytes(destination["nbd_uri"], data)


def test_ring_start_on_the_restarted_source_does_not_undo_a_move(cluster: LocalCluster) -> None:
    volume = cluster.create_volume(MIB)
    source = attach_volume(volume, "host0")
    destination = prepare_migration(volume, "host1")
    start_ring(destination["vhost_user_socket"])
    wait_until(lambda: volume.get_report()["migration_phase"] == "moved", "the volume moves")
    cluster.kill_nodes(["host0"])
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    wait_until(Path(source["vhost_user_socket"]).exists, "the source exports the volume again")

    start_ring(source["vhost_user_socket"])

    verify_phase_persists(volume, "moved")
    write_bytes(destination["nbd_uri"], b"data")


def test_restart_keeps_current_sockets_and_removes_ended_ones(cluster: LocalCluster) -> None:
    kept, moved = (cluster.create_volume(MIB).attach("host0") for _ in range(2))
    write_bytes(kept.nbd_uri, b"data")
    cluster.kill_nodes(["host0"])
    moved.attach("host1", "--force")
    cluster.start_node("host0")

    assert attach_volume(kept, "host0")["nbd_uri"] == kept.nbd_uri
    verify_bytes(kept.nbd_uri, b"data")
    socket_path = Path(get_socket_path(kept.nbd_uri))
    assert {path.stem for path in socket_path.parent.iterdir()} == {socket_path.stem}
