"""vhost-user guests that are paused while their volume grows or their host restarts."""

import os
import re
import signal
import socket
import struct
import threading
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest

from known_bugs import expect_known_bug
from local_cluster import BINARY, GIB, MIB, LocalCluster, run_program, wait_until
from migrating_guest import MigratingGuest, MonitoredGuest
from nbd_client import connect_nbd
from volume_state import pause_and_wait, wait_for_report


def find_holder_pid(cluster: LocalCluster) -> int | None:
    pattern = re.compile(rf"\(twinblk-holder\) [^Z] {cluster.get_pids()['host0']} ")
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if pattern.search((path / "stat").read_text(errors="replace")):
                return int(path.name)
    return None


def kill_holder(cluster: LocalCluster) -> None:
    pid = find_holder_pid(cluster)
    assert pid is not None
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: find_holder_pid(cluster) != pid, "the holder exits")


def has_unread_message(cluster: LocalCluster) -> bool:
    rows = [line.split() for line in run_program("ss", "--unix").stdout.splitlines()
            if f"{cluster.directory}/" in line and ".vhu" in line]
    return any(int(row[2]) > 0 for row in rows)


def is_disconnected(guest: MonitoredGuest) -> bool:
    return "disconnected:" in str(guest.execute_qmp("query-chardev"))


def restart_host_during_pause(
    cluster: LocalCluster, guest: MonitoredGuest, may_trace_qemu: bool = True,
    should_kill_holder: bool = False, expects_close: bool = False,
) -> None:
    guest.execute_qmp("stop")
    if should_kill_holder:
        pause_and_wait(cluster, ["host0"])  # It would replace the holder.
        kill_holder(cluster)
    cluster.kill_nodes(["host0"])
    if should_kill_holder or expects_close:
        wait_until(lambda: is_disconnected(guest), "QEMU has noticed the host's end")
    prefix = [] if may_trace_qemu else ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    run_program(*prefix, BINARY, "cluster", "start", cluster.directory, "host0")
    wait_until(lambda: not is_disconnected(guest), "QEMU is connected")
    guest.execute_qmp("cont")


def has_progress(guest: MonitoredGuest) -> bool:
    """Whether a writer has started and finished a round since /tmp/rounds0 was removed."""
    return int(guest.run_command("cat /tmp/rounds0 | wc -l").split()[-1]) >= 2


def read_disk_size(guest: MonitoredGuest) -> int:
    return 512 * int(guest.run_command("cat /sys/block/vda/size").split()[-1])


@pytest.mark.parametrize("should_restart_destination", [False, True])
def test_paused_guest_sees_growth_after_migration(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory,
    should_restart_destination: bool,
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        guest.source.execute_qmp("stop")
        cluster.run("volume", "update", volume.name, "--size", GIB)

        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)
        guest.finish_memory_copy("completed")
        if should_restart_destination:
            cluster.kill_nodes(["host1"])
            cluster.start_node("host1")
        guest.resume_on_destination()

        wait_until(lambda: read_disk_size(guest.source) == GIB, "the guest sees the new size")


@pytest.mark.parametrize("may_trace_qemu", [True, False])
def test_paused_guest_keeps_its_disk_across_host_restart(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, may_trace_qemu: bool
) -> None:
    if not may_trace_qemu and os.geteuid() != 0:
        pytest.skip("only root can give the host fewer privileges than QEMU")
    volume = cluster.create_volume(64 * MIB).attach()
    monitor_path = tmp_path_factory.mktemp("m") / "qmp"
    guest = MonitoredGuest(volume.qemu_vhost_user_arguments, monitor_path, is_incoming=False)
    with guest:
        guest.run_command("echo finished | dd of=/dev/vda conv=sync oflag=direct status=none")
        restart_host_during_pause(cluster, guest, may_trace_qemu)
        guest.run_command("touch /tmp/read; "
                          "dd if=/dev/vda of=/tmp/read count=1 iflag=direct status=none & true")

        def has_read() -> bool:
            return "finished" in guest.run_command("cat /tmp/read")

        wait_until(lambda: has_read() or "vhost-user guest" in str(cluster.run_json("status")),
                   "the read completes, or the status reports the guest")
        assert has_read()


@pytest.mark.parametrize("should_kill_holder", [False, True])
def test_resumed_guest_sees_growth(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, should_kill_holder: bool
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        restart_host_during_pause(cluster, guest.source, should_kill_holder=should_kill_holder)
        cluster.run("volume", "update", volume.name, "--size", GIB)
        guest.verify_progress()

        if should_kill_holder:
            guest.migrate_to("host1")

        wait_until(lambda: read_disk_size(guest.source) == GIB, "the guest sees the new size")


@pytest.mark.parametrize("should_kill_holder", [False, True])
def test_resumed_guest_survives_later_restarts(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, should_kill_holder: bool
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        for kills_holder in (should_kill_holder, False):
            restart_host_during_pause(cluster, guest.source, should_kill_holder=kills_holder,
                                      expects_close=should_kill_holder)
            guest.verify_progress()
        if should_kill_holder:
            wait_until(lambda: "no longer notices" in str(cluster.run_json("status")), "a warning")

        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")
        guest.source.run_command("rm -f /tmp/rounds*")

        def is_reported() -> bool:
            return should_kill_holder and "has not returned" in str(cluster.run_json("status"))

        wait_until(lambda: has_progress(guest.source) or is_reported(),
                   "the guest continues or is reported")
        with expect_known_bug("paused_vm_loses_holder") if should_kill_holder else nullcontext():
            assert has_progress(guest.source)


def test_killed_holder_is_replaced_with_its_connections(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")

        for _ in range(2):
            kill_holder(cluster)
            # Descriptor 0 is the channel, and 1 the first connection.
            wait_until(lambda: Path(f"/proc/{find_holder_pid(cluster)}/fd/1").is_socket(),
                       "a new holder has the connection")

        assert "twinblk-holder" in Path(cluster.get_nodes()["host0"]["log_file"]).read_text()
        restart_host_during_pause(cluster, guest.source)
        cluster.run("volume", "update", volume.name, "--size", GIB)
        wait_until(lambda: read_disk_size(guest.source) == GIB, "the guest sees the new size")
        guest.verify_progress()


def test_guest_that_resumes_during_a_planned_stop_only_stalls(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        holder_program = Path(f"/proc/{find_holder_pid(cluster)}/exe")
        assert holder_program.exists()
        guest.source.execute_qmp("stop")
        cluster.signal_nodes(["host0"], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["host0"] is None, "host0 exits")

        guest.source.execute_qmp("cont")

        # Path.exists() would raise the EACCES or ESRCH of a process that exits during the lookup.
        wait_until(lambda: not os.path.exists(holder_program), "the holder exits")
        cluster.start_node("host0")
        guest.verify_progress()
        guest.verify_final_contents()


def test_guest_survives_a_host_that_ends_during_its_ring_stop(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        pause_and_wait(cluster, ["host0"])
        ring_stop = threading.Thread(target=guest.source.execute_qmp, args=["stop"])
        ring_stop.start()
        wait_until(lambda: has_unread_message(cluster), "QEMU stops its ring")

        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")

        ring_stop.join()
        guest.source.execute_qmp("cont")
        guest.verify_progress()
        guest.verify_final_contents()


def test_connection_with_a_dirty_log_outlives_its_host(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    """After a close, QEMU would not send the pages that the host has written."""
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        held_socket = Path(f"/proc/{find_holder_pid(cluster)}/fd/1")
        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)
        guest.verify_progress()

        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")

        assert held_socket.is_socket()
        guest.resume_on_source()
        guest.verify_final_contents()


def test_disk_continues_after_a_host_restart_during_the_memory_copy(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)

        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")

        guest.source.run_command("rm -f /tmp/rounds*")
        wait_until(
            lambda: has_progress(guest.source) or "has not returned" in str(volume.get_report()),
            "the guest continues or is reported")
        with expect_known_bug("source_restart_stalls_migrating_disk"):
            assert has_progress(guest.source)


def test_holder_answers_the_messages_that_precede_a_start(cluster: LocalCluster) -> None:
    get_features, set_features, set_memory_table, set_log_base = 1, 2, 5, 6
    get_config, set_config, add_region, remove_region = 24, 25, 37, 38
    settings = cluster.run_json("volume", "attach", cluster.create_volume(MIB).name,
                                "--host", "host0")
    with socket.socket(socket.AF_UNIX) as frontend:
        def is_answered(message_type: int) -> bool:
            frontend.send(struct.pack("<III", message_type, 9, 0))  # Version 1 and NEED_REPLY.
            return len(frontend.recv(4096)) > 0

        frontend.settimeout(120)
        frontend.connect(settings["vhost_user_socket"])
        assert is_answered(get_features)
        cluster.signal_nodes(["host0"], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["host0"] is None, "host0 exits")

        for message_type in (get_config, set_config, set_memory_table, set_log_base, add_region,
                             remove_region):
            assert is_answered(message_type)
        assert not is_answered(set_features)


def test_write_that_reads_have_passed_migrates_after_its_host_is_killed(
    unstarted_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 4)
    volume = cluster.create_volume(64 * MIB)
    storage_nodes = list(cluster.get_nodes("storage"))
    read_command = "dd if=/dev/vda of=/dev/null bs=4096 count=20 iflag=direct"
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0", should_start_writers=False)
        guest.prepare_destination("host3")
        guest.source.run_command("dd if=/dev/urandom of=/tmp/data bs=1M count=1")
        # The writes then fill the dirty budget, and the reads need only the log.
        pause_and_wait(cluster, storage_nodes)
        guest.source.run_command(
            "(for index in $(seq 0 31); do dd if=/tmp/data of=/dev/vda bs=1M seek=$index "
            "oflag=direct status=none || exit; done; touch /tmp/written) & true")
        wait_for_report(
            volume, lambda report: report["dirty_bytes"] >= 0.9 * report["dirty_budget_bytes"] > 0)
        guest.source.run_command(read_command)

        cluster.kill_nodes(["host0"])
        cluster.signal_nodes(storage_nodes, signal.SIGCONT)
        guest.start_memory_copy(should_pause_before_switchover=False)
        guest.finish_memory_copy("completed")
        guest.destination.wait_for_migration_status("completed")
        guest.destination.execute_qmp("cont")

        guest.destination.run_command(
            f"until [ -e /tmp/written ]; do usleep 20000; done; {read_command}")


def test_migration_does_not_complete_after_its_dirty_log_is_lost(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0", should_start_writers=False)
        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)
        guest.source.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
        pause_and_wait(cluster, ["host0"])
        kill_holder(cluster)
        cluster.kill_nodes(["host0"])
        wait_until(lambda: is_disconnected(guest.source), "QEMU discards the log")

        guest.source.execute_qmp(
            "migrate-set-parameters", {"max-bandwidth": 10 * GIB, "downtime-limit": 2000})

        def get_status() -> str:
            return str(guest.source.execute_qmp("query-migrate")["status"])

        wait_until(lambda: get_status() in ("completed", "failed"), "the migration ends")
        with expect_known_bug("host_end_loses_dirty_log"):
            assert get_status() == "failed"


def test_guest_that_is_paused_while_its_host_is_down_migrates(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB).attach()
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0", should_start_writers=False)
        cluster.kill_nodes(["host0"])
        wait_until(lambda: is_disconnected(guest.source), "QEMU has noticed the host's end")
        guest.source.run_command(
            "echo data | dd of=/dev/vda bs=4096 conv=sync oflag=direct status=none & "
            "until grep -q '1$' /sys/block/vda/inflight; do usleep 20000; done")
        guest.source.execute_qmp("stop")
        cluster.start_node("host0")
        with connect_nbd(volume.attach().nbd_uri) as handle:
            wait_until(lambda: handle.pread(4, 0) == b"data", "QEMU starts the paused guest's ring")

        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)
        with expect_known_bug("paused_guest_has_started_rings"):
            try:
                guest.finish_memory_copy("completed")
                guest.destination.wait_for_migration_status("completed")
            except ConnectionError as error:
                raise AssertionError("the destination's QEMU has exited") from error


def test_guest_without_the_reconnect_option_survives_a_host_restart(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    """libvirt 9.0 omits that option for a hot-plugged disk."""
    volume = cluster.create_volume(64 * MIB).attach()
    arguments = [word.replace(",reconnect=1", "") for word in volume.qemu_vhost_user_arguments]
    monitor_path = tmp_path_factory.mktemp("m") / "qmp"
    guest = MonitoredGuest(arguments, monitor_path, is_incoming=False)
    with guest:
        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")
        wait_until(lambda: "has not returned" in str(cluster.run_json("status")), "a warning")
        with expect_known_bug("hot_plugged_disk_never_reconnects"):
            assert not is_disconnected(guest)


def test_guest_survives_a_host_that_ends_during_the_negotiation(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB).attach()
    settings = cluster.run_json("volume", "attach", volume.name, "--host", "host0")
    socket_path = settings["vhost_user_socket"]
    monitor_path = tmp_path_factory.mktemp("m") / "qmp"
    guest = MonitoredGuest(volume.qemu_vhost_user_arguments, monitor_path, is_incoming=False)
    with guest:
        cluster.kill_nodes(["host0"])
        os.unlink(socket_path)
        # This listener replaces a host that is killed before its first reply.
        with socket.create_server(socket_path, family=socket.AF_UNIX) as listener:
            with listener.accept()[0] as connection:
                assert connection.recv(1)
        cluster.start_node("host0")
        guest.execute_qmp("stop")

        with expect_known_bug("qemu_crashes_after_failed_negotiation"):
            guest.execute_qmp("cont")
