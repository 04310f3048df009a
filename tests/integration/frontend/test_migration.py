"""Live migration with NBD clients and with real guests. docs/guide/migration.md has the phases."""

import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import nbd
import pytest

from local_cluster import MIB, LocalCluster, Volume, wait_until
from migrating_guest import MigratingGuest
from nbd_client import connect_nbd, find_data_extents, get_socket_path
from volume_state import pause_and_wait, wait_for_report

MIGRATION_COUNT = int(os.environ.get("TWINBLK_MIGRATION_COUNT", 4))
COPYING_STEP_COUNT = 2
STOPPED_STEP_COUNT = 3
COMMITTED_STEP_COUNT = 4


@pytest.fixture(params=["nbd", "vhost-user"])
def protocol(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def guest(
    unstarted_cluster: LocalCluster, protocol: str, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[MigratingGuest]:
    """A guest that writes and verifies on host0, whose rack also has host3."""
    unstarted_cluster.start("--hosts", 4)
    volume = unstarted_cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, protocol, tmp_path_factory.mktemp("q")) as running_guest:
        running_guest.boot("host0")
        yield running_guest


def prepare_migration(volume: Volume, host: str) -> str:
    return str(volume.cluster.run_json("volume", "migrate", volume.name, "--to", host)["nbd_uri"])


@pytest.mark.sanitize
def test_only_a_write_moves_the_volume_and_the_source_is_then_refused(volume: Volume) -> None:
    first, second, third = (os.urandom(4096) for _ in range(3))
    with connect_nbd(volume.nbd_uri) as source:
        source.pwrite(first, 0)
        with connect_nbd(prepare_migration(volume, "host1")) as destination:
            assert destination.pread(512, 0) == first[:512]
            source.pwrite(second, 0)
            assert destination.pread(4096, 0) == second
            assert find_data_extents(destination, 0, MIB)[0][0] == 0
            destination.flush()
            report = volume.get_report()
            assert (report["state"], report["attached_host"]) == ("migrating", "host0")

            destination.pwrite(third, 0)
            with pytest.raises(nbd.Error):
                source.pwrite(first, 0)
            with pytest.raises(nbd.Error):
                source.pread(4096, 0)
            report = volume.get_report()
            assert (report["state"], report["attached_host"]) == ("attached", "host1")
            assert destination.pread(4096, 0) == third
            source.flush()
    wait_until(lambda: not Path(get_socket_path(volume.nbd_uri)).exists(), "the old export ends")


@pytest.mark.parametrize("is_moved", [False, True])
def test_reader_is_served_while_the_other_host_is_dead(
    cluster: LocalCluster, is_moved: bool
) -> None:
    volume = cluster.create_volume(MIB).attach()
    first, second = os.urandom(4096), os.urandom(4096)
    with connect_nbd(volume.nbd_uri) as source:
        source.pwrite(first, 0)
    uris = {"host0": volume.nbd_uri, "host1": prepare_migration(volume, "host1")}
    dead_host, reading_host = reversed(uris) if is_moved else uris
    if is_moved:
        cluster.run("volume", "migrate", volume.name, "--commit")
    with connect_nbd(uris[reading_host]) as reader:
        cluster.kill_nodes([dead_host])
        try:
            assert reader.pread(4096, 0) == first
            assert find_data_extents(reader, 0, MIB)[0][0] == 0
            assert volume.get_report()["migration_phase"] == ("moved" if is_moved else "prepared")
        finally:
            cluster.start_node(dead_host)
        reader.pwrite(second, 0)
        assert reader.pread(4096, 0) == second


def receive_until_closed(connection: socket.socket) -> bytes:
    connection.settimeout(120)
    return b"".join(iter(lambda: connection.recv(4096), b""))


@pytest.mark.parametrize("is_adjacent", [False, True])
def test_write_of_a_closed_connection_changes_no_block_that_the_destination_has_read(
    volume: Volume, is_adjacent: bool
) -> None:
    volume.cluster.run("volume", "update", volume.name, "--iops", 50, "--limit-iops", 50)
    last_offset = 99 * 4096
    read_offset = last_offset + (512 if is_adjacent else 0)
    source = nbd.NBD()
    source.connect_uri(volume.nbd_uri)
    with connect_nbd(prepare_migration(volume, "host1")) as destination:
        for offset in range(0, last_offset + 1, 4096):
            source.aio_pwrite(b"w", offset)
        with socket.socket(fileno=os.dup(source.aio_get_fd())) as connection:
            connection.shutdown(socket.SHUT_WR)
            first_contents = destination.pread(1, read_offset)
            replies = receive_until_closed(connection)
        assert destination.pread(1, read_offset) == first_contents
    volume.cluster.run("volume", "migrate", volume.name, "--abort")
    if is_adjacent:
        assert b"closed" not in replies, "a write has failed"


@pytest.mark.parametrize("is_moved", [False, True])
def test_write_of_a_closed_connection_to_the_other_export_is_dropped(
    cluster: LocalCluster, is_moved: bool
) -> None:
    volume = cluster.create_volume(MIB).attach()
    uris = {"host0": volume.nbd_uri, "host1": prepare_migration(volume, "host1")}
    live_host, closed_host = reversed(uris) if is_moved else uris
    if is_moved:
        cluster.run("volume", "migrate", volume.name, "--commit")
    closed = nbd.NBD()
    closed.connect_uri(uris[closed_host])
    with (connect_nbd(uris[live_host]) as live,
          socket.socket(fileno=os.dup(closed.aio_get_fd())) as connection):
        pause_and_wait(cluster, [closed_host])
        closed.aio_pwrite(b"o" * 4096, 0)
        connection.shutdown(socket.SHUT_WR)
        if not is_moved:
            live.pwrite(b"n" * 4096, 0)
        expected = live.pread(1, 0)

        cluster.signal_nodes([closed_host], signal.SIGCONT)

        receive_until_closed(connection)
        assert live.pread(1, 0) == expected


@pytest.mark.parametrize("options", [[], ["--commit", "--abort"], ["--to", "host1", "--commit"]])
def test_migrate_needs_exactly_one_action(shared_cluster: LocalCluster, options: list[str]) -> None:
    result = shared_cluster.run("volume", "migrate", "vm1", *options, expected_exit_code=2)
    assert "exactly one of --to, --commit and --abort" in result.stderr


def test_guest_migrates_back_and_forth(guest: MigratingGuest) -> None:
    for index in range(MIGRATION_COUNT):
        host = ["host1", "host0", "host2", "host0"][index % 4]
        guest.migrate_to(host)
        assert guest.volume.get_report()["attached_host"] == host
    guest.verify_final_contents()


def test_guest_keeps_running_after_a_cancel_in_each_phase(guest: MigratingGuest) -> None:
    steps = guest.list_switchover_steps("host1")
    for step_count in range(1, len(steps) + 1):
        for step in steps[:step_count]:
            step()
        # Right after the commit, the resumed guest alone must bring the volume back.
        if step_count != COMMITTED_STEP_COUNT:
            guest.run_migrate_command("--abort")
        guest.resume_on_source()
        report = guest.volume.get_report()
        assert (report["migration_phase"], report["attached_host"]) == ("aborted", "host0")

    guest.migrate_to("host1")
    assert "has written" in guest.run_migrate_command("--abort", expected_exit_code=1)
    guest.verify_final_contents()


def restart_host(guest: MigratingGuest, role: str, source: str) -> None:
    cluster = guest.volume.cluster
    report = wait_for_report(guest.volume, lambda report: report["mirror_host"])
    host = {"source": source, "destination": guest.destination_host,
            "mirror": report["mirror_host"]}[role]
    cluster.kill_nodes([host])
    cluster.start_node(host)
    cluster.wait_until_healthy()


def test_guest_survives_a_crash_of_each_host_in_each_phase(guest: MigratingGuest) -> None:
    """Both hosts are in one rack, so neither is the mirror of the other."""
    for role in ("source", "destination", "mirror"):
        source = guest.host
        steps = guest.list_switchover_steps("host3" if source == "host0" else "host0")
        crash_step_counts = [COPYING_STEP_COUNT, STOPPED_STEP_COUNT, COMMITTED_STEP_COUNT]
        for step_count, step in enumerate(steps, 1):
            step()
            if step_count in crash_step_counts:
                restart_host(guest, role, source)
        # A QEMU that has lost its connection would wait for its reconnect-delay when it exits.
        guest.resume_on_destination(should_kill_source=True)
        restart_host(guest, role, source)
        guest.verify_progress()
    guest.verify_final_contents()
