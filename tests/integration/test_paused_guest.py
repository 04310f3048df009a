"""vhost-user guests that are paused while their volume grows or their host restarts."""

import os
from contextlib import nullcontext

import pytest

from known_bugs import expect_known_bug
from local_cluster import BINARY, GIB, MIB, LocalCluster, run_program, wait_until
from migrating_guest import MigratingGuest, MonitoredGuest


def restart_host_during_pause(
    cluster: LocalCluster, guest: MonitoredGuest, may_trace_qemu: bool = True
) -> None:
    guest.execute_qmp("stop")
    cluster.kill_nodes(["host0"])

    def is_disconnected() -> bool:
        return "disconnected:" in str(guest.execute_qmp("query-chardev"))

    wait_until(is_disconnected, "QEMU has noticed the host's end")
    prefix = [] if may_trace_qemu else ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    run_program(*prefix, BINARY, "cluster", "start", cluster.directory, "host0")
    wait_until(lambda: not is_disconnected(), "QEMU has reconnected")
    guest.execute_qmp("cont")


def read_disk_size(guest: MonitoredGuest) -> int:
    return 512 * int(guest.run_command("cat /sys/block/vda/size").split()[-1])


def test_paused_guest_sees_growth_after_migration(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        guest.source.execute_qmp("stop")
        cluster.run("volume", "update", volume.name, "--size", GIB)

        guest.migrate_to("host1")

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
        with nullcontext() if may_trace_qemu else expect_known_bug("paused_vm_host_restart"):
            assert has_read()


@pytest.mark.parametrize("is_migrated", [True, False])
def test_resumed_guest_sees_growth(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory, is_migrated: bool
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        restart_host_during_pause(cluster, guest.source)
        cluster.run("volume", "update", volume.name, "--size", GIB)
        guest.verify_progress()

        if is_migrated:
            guest.migrate_to("host1")

        with nullcontext() if is_migrated else expect_known_bug("resumed_guest_misses_growth"):
            wait_until(lambda: read_disk_size(guest.source) == GIB, "the guest sees the new size",
                       timeout_seconds=120 if is_migrated else 3)


def test_resumed_guest_survives_later_restarts(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        for _ in range(2):
            restart_host_during_pause(cluster, guest.source)
            guest.verify_progress()
        wait_until(lambda: "no longer notices" in str(cluster.run_json("status")), "status warns")

        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")
        guest.source.run_command("rm -f /tmp/rounds*")

        def has_progress() -> bool:
            return int(guest.source.run_command("cat /tmp/rounds0 | wc -l").split()[-1]) >= 2

        wait_until(lambda: has_progress() or "has not returned" in str(cluster.run_json("status")),
                   "the guest continues, or the status reports it")
        with expect_known_bug("resumed_guest_hangs_at_next_restart"):
            assert has_progress()
