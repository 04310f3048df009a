"""vhost-user guests that are paused while their volume grows or their host restarts."""

import pytest

from known_bugs import expect_known_bug
from local_cluster import GIB, MIB, LocalCluster, wait_until
from migrating_guest import MigratingGuest, MonitoredGuest


def test_paused_guest_sees_growth_after_migration(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0")
        guest.source.execute_qmp("stop")
        cluster.run("volume", "update", volume.name, "--size", GIB)

        guest.migrate_to("host1")

        wait_until(lambda: int(guest.source.run_command("cat /sys/block/vda/size")) == GIB // 512,
                   "the guest sees the new size")


def test_paused_guest_keeps_its_disk_across_host_restart(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB).attach()
    monitor_path = tmp_path_factory.mktemp("m") / "qmp"
    guest = MonitoredGuest(volume.qemu_vhost_user_arguments, monitor_path, is_incoming=False)
    with guest:
        guest.execute_qmp("stop")
        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")
        guest.execute_qmp("cont")
        guest.run_command("(dd if=/dev/vda of=/dev/null count=1 iflag=direct status=none && "
                          "touch /tmp/finished) & true")

        def has_read() -> bool:
            return "finished" in guest.run_command("ls /tmp")

        wait_until(lambda: has_read() or "vhost-user guest" in str(cluster.run_json("status")),
                   "the read completes, or the status reports the guest")
        with expect_known_bug("k9_paused_vm_host_restart"):
            assert has_read()
