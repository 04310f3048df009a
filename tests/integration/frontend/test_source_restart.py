"""vhost-user guests that migrate after their host, and possibly its holder, has ended."""

import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from holder_process import is_disconnected, kill_host
from known_bugs import expect_known_bug
from local_cluster import GIB, MIB, LocalCluster, wait_until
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


def test_migration_does_not_complete_after_its_dirty_log_is_lost(guest: MigratingGuest) -> None:
    discard_dirty_log(guest)

    guest.source.execute_qmp(
        "migrate-set-parameters", {"max-bandwidth": 10 * GIB, "downtime-limit": 2000})

    def get_status() -> str:
        return str(guest.source.execute_qmp("query-migrate")["status"])

    wait_until(lambda: get_status() in ("completed", "failed"), "the migration ends")
    with expect_known_bug("host_end_loses_dirty_log"):
        assert get_status() == "failed"


@pytest.mark.parametrize("is_committed", [False, True])
def test_guest_whose_dirty_log_is_lost_gets_no_disk_and_resumes_on_the_source(
    guest: MigratingGuest, is_committed: bool
) -> None:
    cluster = guest.volume.cluster
    discard_dirty_log(guest)

    switch_over(guest).run_command(START_WRITE)

    cluster.start_node("host0")
    if is_committed:
        guest.run_migrate_command("--commit")
        wait_until(lambda: "is refused" in str(guest.volume.get_report()["problem"]), "a problem")
    log_path = Path(cluster.get_nodes()["host1"]["log_file"])
    wait_until(lambda: "has not confirmed" in log_path.read_text()
               or get_phase(guest) == "completed", "the destination decides")
    guest.destination.run_command("[ ! -e /tmp/result ]")
    assert get_phase(guest) == ("moved" if is_committed else "prepared")
    guest.run_migrate_command("--abort")
    guest.source.execute_qmp("cont")
    guest.source.run_command("dd if=/dev/vda count=1 iflag=direct status=none | cmp -n 512 - "
                             "/dev/zero && echo data | dd of=/dev/vda conv=sync oflag=direct")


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
    guest.source.run_command("dd if=/dev/vda of=/dev/null skip=64 count=1 iflag=direct")
    guest.source.run_command(WAIT_FOR_WRITE)
    assert get_phase(guest) == "aborted"
