"""vhost-user guests that are paused while their volume grows or their host restarts."""

import os
import signal
import socket
import threading
from contextlib import nullcontext
from pathlib import Path

import pytest

from holder_process import (
    find_holder_pid, is_disconnected, kill_holder, kill_host, kill_host_and_holder,
    list_unread_bytes,
)
from known_bugs import expect_known_bug
from local_cluster import BINARY, GIB, MIB, LocalCluster, run_program, wait_until
from migrating_guest import MigratingGuest, MonitoredGuest
from nbd_client import connect_nbd, verify_bytes
from volume_state import pause_and_wait, wait_for_report


def restart_host_during_pause(
    cluster: LocalCluster, guest: MonitoredGuest, may_trace_qemu: bool = True,
    should_kill_holder: bool = False,
) -> None:
    guest.execute_qmp("stop")
    kill_host(cluster, guest, should_kill_holder)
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
            restart_host_during_pause(cluster, guest.source, should_kill_holder=kills_holder)
            guest.verify_progress()
        if should_kill_holder:
            wait_until(lambda: "no longer notices" in str(cluster.run_json("status")), "a warning")

        holder_program = f"/proc/{find_holder_pid(cluster)}/exe"
        assert os.path.exists(holder_program)
        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")
        guest.verify_progress()
        if not should_kill_holder:
            return

        wait_until(lambda: not os.path.exists(holder_program), "the previous holder exits")
        wait_until(lambda: find_holder_pid(cluster) is not None, "host0 has a holder")
        # kill_host() would wait for a disconnect, which this QEMU no longer notices.
        kill_host_and_holder(cluster)
        cluster.start_node("host0")
        guest.source.run_command("rm -f /tmp/rounds*")

        wait_until(
            lambda: has_progress(guest.source)
            or "has not returned" in str(cluster.run_json("status")),
            "the guest continues or is reported")
        # The regression limit: the guest only waits, and gets no error or wrong data.
        guest.source.run_command("[ ! -e /tmp/failed ] && ! dmesg | grep -i 'I/O error'")
        with expect_known_bug("paused_vm_loses_holder"):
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

        cluster.start_node("host0")
        # Path.exists() would raise the EACCES or ESRCH of a process that exits during the lookup.
        wait_until(lambda: not os.path.exists(holder_program), "the holder exits")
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
        wait_until(lambda: any(list_unread_bytes(cluster).values()), "QEMU stops its ring")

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
        (inode,) = list_unread_bytes(cluster)
        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)
        guest.verify_progress()

        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")

        guest.verify_progress()
        assert inode in list_unread_bytes(cluster)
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
        assert has_progress(guest.source)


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


@pytest.mark.parametrize("should_kill_holder", [False, True])
def test_guest_that_is_paused_while_its_host_is_down_migrates(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, should_kill_holder: bool
) -> None:
    volume = cluster.create_volume(64 * MIB).attach()
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0", should_start_writers=False)
        kill_host(cluster, guest.source, should_kill_holder)
        guest.source.run_command(
            "echo data | dd of=/dev/vda bs=4096 conv=sync oflag=direct status=none & "
            "until grep -q '1$' /sys/block/vda/inflight; do usleep 20000; done")
        guest.source.execute_qmp("stop")
        cluster.start_node("host0")
        if should_kill_holder:
            with connect_nbd(volume.attach().nbd_uri) as handle:
                wait_until(lambda: handle.pread(4, 0) == b"data", "QEMU starts the paused ring")

        def check_source() -> None:
            guest.source.execute_qmp("cont")
            guest.source.run_command("wait; dd if=/dev/vda count=1 iflag=direct | grep -q data")

        guest.prepare_destination("host1")
        guest.start_memory_copy(should_pause_before_switchover=False)
        known_bug = expect_known_bug("paused_guest_has_started_rings", check_limit=check_source)
        with known_bug if should_kill_holder else nullcontext():
            try:
                guest.finish_memory_copy("completed")
                guest.destination.wait_for_migration_status("completed")
            except ConnectionError as error:
                raise AssertionError("the destination's QEMU has exited") from error
        guest.destination.execute_qmp("cont")
        guest.destination.run_command("wait; dd if=/dev/vda count=1 iflag=direct | grep -q data")


@pytest.mark.parametrize("should_kill_holder", [False, True])
def test_guest_without_the_reconnect_option_survives_a_host_restart(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, should_kill_holder: bool
) -> None:
    """libvirt 9.0 omits that option for a hot-plugged disk."""
    volume = cluster.create_volume(64 * MIB).attach()
    arguments = [word.replace(",reconnect=1", "") for word in volume.qemu_vhost_user_arguments]
    monitor_path = tmp_path_factory.mktemp("m") / "qmp"
    guest = MonitoredGuest(arguments, monitor_path, is_incoming=False)
    with guest:
        guest.run_command("echo kept | dd of=/dev/vda conv=sync oflag=direct")
        kill_host(cluster, guest, should_kill_holder)
        cluster.start_node("host0")
        if should_kill_holder:
            wait_until(lambda: "has not returned" in str(cluster.run_json("status")), "a warning")
        known_bug = expect_known_bug("hot_plugged_disk_never_reconnects",
                                     check_limit=lambda: verify_bytes(volume.nbd_uri, b"kept"))
        with known_bug if should_kill_holder else nullcontext():
            assert not is_disconnected(guest)
        guest.run_command("echo data | dd of=/dev/vda conv=sync oflag=direct")


@pytest.mark.parametrize("should_kill_holder", [False, True])
def test_guest_survives_a_host_that_ends_during_the_negotiation(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, should_kill_holder: bool
) -> None:
    volume = cluster.create_volume(64 * MIB).attach()
    settings = cluster.run_json("volume", "attach", volume.name, "--host", "host0")
    socket_path = settings["vhost_user_socket"]
    monitor_path = tmp_path_factory.mktemp("m") / "qmp"
    guest = MonitoredGuest(volume.qemu_vhost_user_arguments, monitor_path, is_incoming=False)
    with guest:
        guest.run_command("echo kept | dd of=/dev/vda conv=sync oflag=direct")
        kill_host(cluster, guest, should_kill_holder)
        os.unlink(socket_path)
        # This listener replaces a host that is killed before its first reply.
        with socket.create_server(socket_path, family=socket.AF_UNIX) as listener:
            with listener.accept()[0] as connection:
                assert connection.recv(1)
        cluster.start_node("host0")
        guest.execute_qmp("stop")

        known_bug = expect_known_bug("qemu_crashes_after_failed_negotiation",
                                     check_limit=lambda: verify_bytes(volume.nbd_uri, b"kept"))
        with known_bug if should_kill_holder else nullcontext():
            guest.execute_qmp("cont")
        guest.run_command("echo data | dd of=/dev/vda conv=sync oflag=direct")
