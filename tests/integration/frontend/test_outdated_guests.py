"""vhost-user guests whose export has ended, or whose volume grew while they did not run."""

import hashlib
import os
import signal
import time
from pathlib import Path

import pytest

from guest import Guest
from known_bugs import expect_known_bug
from local_cluster import GIB, MIB, LocalCluster, wait_until
from migrating_guest import MigratingGuest, MonitoredGuest
from test_paused_guest import read_disk_size


def remove_export_label(cluster: LocalCluster) -> None:
    """Gives the frontend record of host0 the format of release 4020294."""
    [path] = (cluster.directory / "host0").rglob("*.frontend")
    text = path.read_text()
    path.write_text(text[:text.index("export ")])


def write_unlabeled_frontend_record(socket_path: Path) -> None:
    """Names this process as the running guest of `socket_path`, as release 4020294 does."""
    start_ticks = Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]
    Path(f"{socket_path}.frontend").write_text(f"{os.getpid()} {start_ticks} 1 1 {MIB} 0\n")


@pytest.mark.parametrize(
    "event", ["none", "deletion", "later_export", "restart", "upgrade",
              "deletion_and_planned_restart"]
)
def test_requests_of_a_fenced_guest_fail(cluster: LocalCluster, event: str) -> None:
    volume = cluster.create_volume(64 * MIB).attach("host0")
    with Guest(volume.qemu_vhost_user_arguments) as guest:
        # The kernel's reports of the failed read would interrupt a command's output.
        guest.run_command("echo 1 >/proc/sys/kernel/printk")
        volume.attach("host1", "--force")
        log_path = cluster.directory / "host0/node.log"
        wait_until(lambda: "attachment to this host has ended" in log_path.read_text(),
                   "host0 has ended the export")
        if event.startswith("deletion"):
            volume.detach()
            volume.delete()
        if event == "deletion_and_planned_restart":
            cluster.signal_nodes(["host0"], signal.SIGTERM)
            wait_until(lambda: cluster.get_pids()["host0"] is None, "host0 has stopped")
            cluster.start_node("host0")
        elif event == "later_export":
            volume.attach("host0", "--force")
            volume.detach()
        elif event in ("restart", "upgrade"):
            cluster.kill_nodes(["host0"])
            if event == "upgrade":
                remove_export_label(cluster)
            cluster.start_node("host0")
        guest.run_command("sleep 2; touch /tmp/failed; "
                          "(dd if=/dev/vda of=/dev/null count=1 iflag=direct || "
                          "echo yes >/tmp/failed) >/dev/null 2>&1 & true")
        wait_until(lambda: "yes" in guest.run_command("cat /tmp/failed"), "the read fails", 60)


def test_ended_export_of_an_earlier_release_returns_under_a_hashed_name(
    cluster: LocalCluster
) -> None:
    """This process stands for the guest, whose requests fail once its socket is there again."""
    volume = cluster.create_volume(MIB).attach("host0")
    plain_path = Path(volume.get_report()["vhost_user_socket"])
    name_hash = hashlib.sha256(plain_path.stem.replace(".", "/").encode()).hexdigest()[:24]
    hashed_path = plain_path.with_stem(name_hash)
    volume.detach()
    cluster.kill_nodes(["host0"])
    for path in (plain_path, hashed_path):
        write_unlabeled_frontend_record(path)
    cluster.start_node("host0")
    wait_until(plain_path.exists, "host0 listens for the guest of the ended export")
    with expect_known_bug("guest_of_an_ended_export_with_a_hashed_name_waits"):
        wait_until(hashed_path.exists, "host0 listens on the hashed path", 1)


def test_guest_of_another_cluster_in_the_socket_directory_is_not_failed(
    cluster: LocalCluster
) -> None:
    """The other cluster's volumes have the ids of a detached and a deleted volume of this one."""
    volumes = [cluster.create_volume(MIB).attach("host0") for _ in range(2)]
    own_paths = [Path(volume.get_report()["vhost_user_socket"]) for volume in volumes]
    foreign_paths = [path.with_stem(f"foreign{Path(path.stem).suffix}") for path in own_paths]
    for volume in volumes:
        volume.detach()
    volumes[1].delete()
    cluster.kill_nodes(["host0"])
    for path in (own_paths[0], *foreign_paths):
        write_unlabeled_frontend_record(path)
    cluster.start_node("host0")
    wait_until(own_paths[0].exists, "host0 listens for the guest of its own ended export")
    # The host queries all exports at the same time, once a second.
    time.sleep(1.5)
    assert [path.exists() for path in foreign_paths] == [False, False]


def test_paused_guest_sees_growth_after_two_migrations(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB)
    with MigratingGuest(volume, "vhost-user", tmp_path_factory.mktemp("m")) as guest:
        guest.boot("host0", should_start_writers=False)
        guest.source.execute_qmp("stop")
        cluster.run("volume", "update", volume.name, "--size", GIB)
        for host in ("host1", "host2"):
            guest.prepare_destination(host)
            guest.start_memory_copy(should_pause_before_switchover=False)
            guest.finish_memory_copy("completed")
            guest.destination.wait_for_migration_status("completed")
            guest.end_source()
            guest.run_migrate_command("--commit")
        guest.source.execute_qmp("cont")
        assert read_disk_size(guest.source) in (64 * MIB, GIB - 512, GIB)
        wait_until(lambda: read_disk_size(guest.source) == GIB, "the guest sees the growth", 5)


def test_saved_guest_sees_growth_after_its_restore(
    cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = cluster.create_volume(64 * MIB).attach("host0")
    directory = tmp_path_factory.mktemp("m")
    arguments, state_path = volume.qemu_vhost_user_arguments, directory / "state"
    guest = MonitoredGuest(arguments, directory / "first", is_incoming=False)
    with guest:
        guest.execute_qmp("stop")
        guest.execute_qmp("migrate", {"uri": f"exec:cat >{state_path}"})
        guest.wait_for_migration_status("completed")
    cluster.run("volume", "update", volume.name, "--size", GIB)
    guest = MonitoredGuest(arguments, directory / "second", is_incoming=True)
    with guest:
        guest.execute_qmp("migrate-incoming", {"uri": f"exec:cat {state_path}"})
        guest.wait_for_migration_status("completed")
        guest.execute_qmp("cont")
        assert read_disk_size(guest) in (64 * MIB, GIB - 512, GIB)
        wait_until(lambda: read_disk_size(guest) == GIB, "the guest sees the new size", 5)
    state_path.unlink()
