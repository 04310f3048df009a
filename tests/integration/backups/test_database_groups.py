"""Group snapshots of a real guest's two database disks, while the disks' hosts are killed."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import database_pair
from database_pair import get_commit_count, verify_pair
from guest import Guest
from local_cluster import LocalCluster, Volume, run_program, wait_until

ROUND_COUNT = int(os.environ.get("TWINBLK_ROUND_COUNT", 1))
KILLED_HOSTS = (["host0"], ["host1"], ["host2"], ["host0", "host1"])


class DatabaseDisks:
    """Two volumes on different hosts, and the commit counts that bound each of their snapshots."""

    def __init__(self, cluster: LocalCluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.bounds: dict[str, tuple[int, int]] = {}
        self.volumes = [self._create_volume(index) for index in range(2)]

    def _create_volume(self, index: int) -> Volume:
        volume = self.cluster.create_volume(database_pair.DISK_SIZE_BYTES, f"disk{index}", 5000)
        image = self.directory / volume.name
        database_pair.create_disk_image(image, index)
        run_program("nbdcopy", image, volume.attach(f"host{index}").nbd_uri)
        return volume

    def create_guest(self) -> Guest:
        return Guest(self.volumes[0].qemu_vhost_user_arguments + self.volumes[1].qemu_arguments)

    def take_group_snapshot(self, guest: Guest) -> str:
        name = f"group{len(self.bounds)}"
        min_count = get_commit_count(guest)
        self.cluster.run("snapshot", "create", *(f"{disk.name}@{name}" for disk in self.volumes))
        self.bounds[name] = (min_count, get_commit_count(guest))
        return name

    def download_snapshot(self, volume: Volume, name: str) -> Path:
        image = self.directory / f"{volume.name}@{name}"
        export = self.cluster.run_json("snapshot", "attach", image.name, "--host", "host2")
        run_program("nbdcopy", export["nbd_uri"], image)
        self.cluster.run("snapshot", "detach", image.name, "--host", "host2")
        return image

    def verify_copies(self, volume: Volume, name: str) -> Path:
        """Returns the snapshot's image, which its clone, revert and restored backup all equal."""
        image = self.download_snapshot(volume, name)
        clone, restored = (Volume(self.cluster, f"{volume.name}-{suffix}")
                           for suffix in ("clone", "restored"))
        repository = ["--repository", (self.directory / f"{volume.name}-backups").as_uri(),
                      "--password-file", self.directory / "password"]
        run = self.cluster.run
        run("volume", "create", clone.name, "--snapshot", image.name, "--iops", 5000)
        run("volume", "revert", volume.name, "--to", name)
        run("backup", "create", image.name, *repository)
        run("backup", "restore", image.name, "--to", restored.name, "--iops", 5000, *repository)
        for copy in (clone, volume, restored):
            uri = copy.attach("host2").nbd_uri
            run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
            copy.detach()
        clone.delete()
        restored.delete()
        return image


def wait_for_commits(guest: Guest) -> None:
    target_count = get_commit_count(guest) + 10
    wait_until(lambda: get_commit_count(guest) >= target_count, f"commit {target_count}")


def test_every_copy_of_a_group_holds_a_pair_of_states_that_existed(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    disks = DatabaseDisks(cluster, scratch_directory)
    (scratch_directory / "password").write_text("password")
    with ThreadPoolExecutor() as executor:
        with disks.create_guest() as guest:
            database_pair.start_commits(guest)
            for hosts in KILLED_HOSTS * ROUND_COUNT:
                wait_for_commits(guest)
                kill = executor.submit(cluster.kill_nodes, hosts)
                # The groups race with the kill and the failover. They need no restart of one host.
                groups = executor.submit(
                    lambda: [disks.take_group_snapshot(guest) for _ in range(2)])
                kill.result()
                if len(hosts) == 1:
                    groups.result()
                for host in hosts:
                    cluster.start_node(host)
                groups.result()
            wait_for_commits(guest)
            disks.take_group_snapshot(guest)
            guest.run_command("! dmesg | grep -i 'I/O error'")

        for volume in disks.volumes:
            volume.detach()
        for name, bounds in disks.bounds.items():
            images = list(executor.map(disks.verify_copies, disks.volumes, [name] * 2))
            print(f"snapshot={name} bounds={bounds}")
            verify_pair(images, *bounds)


def test_checker_rejects_separate_stale_late_and_damaged_snapshots(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    disks = DatabaseDisks(cluster, scratch_directory)
    with disks.create_guest() as guest:
        database_pair.start_commits(guest)
        wait_for_commits(guest)
        earlier = disks.take_group_snapshot(guest)
        wait_for_commits(guest)
        later = disks.take_group_snapshot(guest)

    def download_pair(*names: str) -> list[Path]:
        return list(map(disks.download_snapshot, disks.volumes, names))

    for names, bounded_name, message in [((earlier, later), earlier, "never existed"),
                                         ((later, earlier), earlier, "never existed"),
                                         ((earlier, earlier), later, "lack confirmed commit"),
                                         ((later, later), earlier, "are later than")]:
        with pytest.raises(AssertionError, match=message):
            verify_pair(download_pair(*names), *disks.bounds[bounded_name])
    images = download_pair(later, later)
    verify_pair(images, *disks.bounds[later])
    images[1].write_bytes(images[1].read_bytes().replace(b"0" * 99 + b"7", b"0" * 99 + b"8"))
    with pytest.raises(AssertionError, match="row 7 is wrong"):
        verify_pair(images, *disks.bounds[later])
