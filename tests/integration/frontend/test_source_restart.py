"""vhost-user guests that migrate after their host, and possibly its holder, has ended."""

import os
import signal
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from holder_process import is_disconnected, kill_host, kill_host_and_holder
from known_bugs import expect_known_bug
from local_cluster import MIB, LocalCluster, wait_until
from migrating_guest import MigratingGuest, MonitoredGuest
from volume_state import pause_and_wait

START_WRITE = ("(echo data | dd of=/dev/vda bs=4096 conv=sync oflag=direct status=none; "
               "echo $? >/tmp/result) & "
               "until grep -q '1$' /sys/block/vda/inflight; do usleep 20000; done")
WAIT_FOR_WRITE = "until [ -s /tmp/result ]; do usleep 20000; done; grep -qx 0 /tmp/result"


@pytest.fixture
def guest(
    unstarted_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[MigratingGuest]:
    """An idle guest on host0, and its destination on the only other host."""
    unstarted_cluster.start("--hosts", 2)
    volume = unstarted_cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as idle_guest:
        idle_guest.boot("host0", should_start_writers=False)
        idle_guest.prepare_destination("host1")
        yield idle_guest


def get_phase(guest: MigratingGuest) -> str:
    return str(guest.volume.get_report()["migration_phase"])


def switch_over(guest: MigratingGuest) -> MonitoredGuest:
    guest.finish_memory_copy("completed")
    guest.destination.wait_for_migration_status("completed")
    guest.destination.execute_qmp("cont")
    return guest.destination


def discard_dirty_log(guest: MigratingGuest) -> None:
    """Starts the memory copy, and closes the connection after a read has written guest memory."""
    guest.start_memory_copy(should_pause_before_switchover=False)
    guest.source.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    kill_host(guest.volume.cluster, guest.source, should_kill_holder=True)


def hash_guest_memory(process: MonitoredGuest) -> int:
    path = next(path for path in Path(f"/proc/{process.get_pid()}/fd").iterdir()
                if "memory-backend-memfd" in str(path.readlink()))
    return zlib.crc32(path.read_bytes())


def is_awaiting_reply(process: MonitoredGuest) -> bool:
    """True while the main thread of QEMU is blocked in a read from a Unix socket."""
    return "unix_stream" in Path(f"/proc/{process.get_pid()}/wchan").read_text()


@contextmanager
def expect_destination_never_runs(guest: MigratingGuest) -> Iterator[Callable[[], None]]:
    """Completes a migration without its dirty log. After the body, the source resumes."""
    guest.source.run_command(
        "head -c 65536 /dev/urandom >/tmp/data && dd if=/tmp/data of=/dev/vda bs=4096 oflag=direct")
    discard_dirty_log(guest)
    guest.finish_memory_copy("completed")
    guest.destination.wait_for_migration_status("completed")
    memory_hash = hash_guest_memory(guest.destination)
    guest.destination.start_command("true")  # A guest that runs stores this input in its memory.

    def resume_destination() -> None:
        guest.destination.send_qmp("cont")
        wait_until(lambda: hash_guest_memory(guest.destination) != memory_hash
                   or is_awaiting_reply(guest.destination), "QEMU starts the device")
        assert hash_guest_memory(guest.destination) == memory_hash, "the guest has run"

    yield resume_destination

    assert hash_guest_memory(guest.destination) == memory_hash
    assert is_awaiting_reply(guest.destination)
    os.kill(guest.destination.get_pid(), signal.SIGKILL)
    guest.source.execute_qmp("cont")
    guest.source.run_command(
        "dd if=/dev/vda bs=4096 count=16 iflag=direct status=none | cmp - /tmp/data && "
        "echo data | dd of=/dev/vda conv=sync oflag=direct")


def wait_for_refusal(guest: MigratingGuest) -> None:
    wait_until(lambda: "is refused" in str(guest.volume.cluster.run_json("status")["warnings"]),
               "status reports the refused guest")


@pytest.mark.parametrize("is_committed", [False, True])
def test_guest_whose_dirty_log_is_lost_never_runs_and_resumes_on_the_source(
    guest: MigratingGuest, is_committed: bool
) -> None:
    cluster = guest.volume.cluster
    with expect_destination_never_runs(guest) as resume_destination:
        resume_destination()
        cluster.start_node("host0")
        if is_committed:
            guest.run_migrate_command("--commit")
        wait_for_refusal(guest)
        assert get_phase(guest) == ("moved" if is_committed else "prepared")
        guest.run_migrate_command("--abort")
        os.kill(guest.destination.get_pid(), signal.SIGTERM)
        kill_host_and_holder(cluster, "host1")
        cluster.start_node("host1")


@pytest.mark.parametrize("fault", ["host_end", "host_and_holder_end", "abort"])
def test_guest_whose_dirty_log_is_lost_never_runs_without_its_export(
    guest: MigratingGuest, fault: str
) -> None:
    cluster = guest.volume.cluster
    with expect_destination_never_runs(guest) as resume_destination:
        cluster.start_node("host0")
        if fault == "abort":
            guest.run_migrate_command("--abort")
            wait_until(lambda: not list((cluster.directory / "host1").rglob("*.vhu")),
                       "the export ends")
        elif fault == "host_end":
            cluster.kill_nodes(["host1"])
        else:
            kill_host_and_holder(cluster, "host1")
        resume_destination()
        if fault != "abort":
            cluster.start_node("host1")
            guest.run_migrate_command("--abort")
        cluster.wait_until_healthy()


def test_guest_whose_dirty_log_is_lost_never_runs_on_the_same_host(
    unstarted_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    unstarted_cluster.start("--hosts", 2)
    volume = unstarted_cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0", should_start_writers=False)
        guest.prepare_destination("host0")
        with expect_destination_never_runs(guest) as resume_destination:
            resume_destination()
            unstarted_cluster.start_node("host0")
            wait_until(lambda: not is_disconnected(guest.source), "the source's QEMU reconnects")


def test_write_of_the_stopped_source_does_not_take_the_volume_from_the_destination(
    guest: MigratingGuest
) -> None:
    """The destination's write waits for the only possible mirror, which is the source's host."""
    cluster = guest.volume.cluster
    kill_host(cluster, guest.source, should_kill_holder=False)
    guest.source.run_command(START_WRITE)
    guest.start_memory_copy(should_pause_before_switchover=False)
    destination = switch_over(guest)
    wait_until(lambda: get_phase(guest) == "moved", "the volume moves")

    pause_and_wait(cluster, ["host1"])
    cluster.start_node("host0")
    wait_until(lambda: not is_disconnected(guest.source), "the source's QEMU is connected")
    guest.source.execute_qmp("query-status")
    assert get_phase(guest) == "moved"
    cluster.signal_nodes(["host1"], signal.SIGCONT)

    destination.run_command(WAIT_FOR_WRITE)
    wait_until(lambda: get_phase(guest) == "completed", "the migration completes")


def test_abort_does_not_take_the_volume_from_the_only_guest(guest: MigratingGuest) -> None:
    guest.start_memory_copy(should_pause_before_switchover=False)
    destination = switch_over(guest)
    guest.run_migrate_command("--commit")
    guest.source.quit_process()

    assert "stop that VM first" in guest.run_migrate_command("--abort", expected_exit_code=1)

    assert get_phase(guest) == "moved"
    destination.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    cluster = guest.volume.cluster
    cluster.signal_nodes(["host1"], signal.SIGTERM)
    wait_until(lambda: cluster.get_pids()["host1"] is None, "host1 has stopped")
    assert "start host1" in guest.run_migrate_command("--abort", expected_exit_code=1)
    cluster.start_node("host1")
    destination.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    destination.quit_process()
    guest.run_migrate_command("--abort")


def test_abort_returns_the_volume_to_a_guest_that_has_yet_to_reconnect(
    guest: MigratingGuest
) -> None:
    guest.start_memory_copy(should_pause_before_switchover=False)
    switch_over(guest)
    guest.run_migrate_command("--commit")
    cluster = guest.volume.cluster
    os.kill(guest.source.get_pid(), signal.SIGSTOP)
    try:
        kill_host_and_holder(cluster, "host0")
        cluster.start_node("host0")
        guest.run_migrate_command("--abort")
    finally:
        os.kill(guest.source.get_pid(), signal.SIGCONT)

    assert get_phase(guest) == "aborted"


def test_abort_does_not_take_the_volume_from_the_only_guest_of_a_crashed_host(
    guest: MigratingGuest
) -> None:
    guest.start_memory_copy(should_pause_before_switchover=False)
    destination = switch_over(guest)
    guest.run_migrate_command("--commit")
    guest.source.quit_process()
    cluster = guest.volume.cluster
    cluster.kill_nodes(["host1"])

    assert "start host1" in guest.run_migrate_command("--abort", expected_exit_code=1)

    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(cluster.start_node, "host1")
        while not start.done():
            guest.run_migrate_command("--abort", expected_exit_code=1)
        start.result()
    destination.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    assert get_phase(guest) == "moved"


def test_write_that_the_stopped_source_repeats_after_a_reconnect_does_not_undo_a_commit(
    guest: MigratingGuest
) -> None:
    """QEMU starts the rings of the stopped guest when it reconnects."""
    cluster = guest.volume.cluster
    kill_host(cluster, guest.source, should_kill_holder=True)
    guest.source.run_command(START_WRITE)
    guest.source.execute_qmp("stop")
    cluster.run("volume", "migrate", guest.volume.name, "--commit", "--timeout", 2,
                expected_exit_code=1)
    assert get_phase(guest) == "moved"

    cluster.start_node("host0")
    wait_until(lambda: not is_disconnected(guest.source), "QEMU reconnects")
    # QEMU's main loop has started the rings before it answers this command.
    guest.source.execute_qmp("query-status")
    guest.run_migrate_command("--commit")
    cluster.wait_until_healthy()

    assert get_phase(guest) == "moved"
    guest.source.execute_qmp("cont")
    guest.source.run_command("sleep 1")
    idle_phase = get_phase(guest)
    guest.source.run_command("dd if=/dev/vda of=/dev/null skip=64 count=1 iflag=direct")
    guest.source.run_command(WAIT_FOR_WRITE)
    assert get_phase(guest) == "aborted"
    with expect_known_bug("resumed_source_waits_for_its_repeated_write"):
        assert idle_phase != "moved"
