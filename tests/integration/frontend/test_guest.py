"""A real guest's ext4 file system stays intact, as seen by the guest and by e2fsck."""

from pathlib import Path

import pytest

from guest import Guest
from local_cluster import MIB, LocalCluster, run_program
from volume_state import wait_for_report

VOLUME_SIZE_BYTES = 512 * MIB
MOUNT = "mount -t ext4 -o discard,errors=panic /dev/vda /mnt"
# It creates, checksums and deletes files until /tmp/stop exists, and then for one more round.
WRITE_FILES = (
    "cd /mnt && round=0 && until [ -e /tmp/last ]; do [ -e /tmp/stop ] && touch /tmp/last; "
    "round=$((round + 1)); mkdir d$round && rm -rf d$((round - 6)) && "
    "head -c 3000000 /dev/urandom | tee d$round/large | md5sum >d$round/large.md5 && "
    "for index in $(seq 20); do echo $round $index >d$round/small$index; done && sync "
    "|| exit 1; done"
)
VERIFY_FILES = (
    "for d in /mnt/d*; do md5sum <$d/large | cmp - $d/large.md5 || exit 1; done && "
    "! dmesg | grep -i 'I/O error'"
)


@pytest.mark.parametrize("should_restart_host", [False, True])
def test_guest_writes_consistent_ext4(
    cluster: LocalCluster, scratch_directory: Path, should_restart_host: bool
) -> None:
    volume = cluster.create_volume(VOLUME_SIZE_BYTES).attach()
    image = scratch_directory / "disk.img"
    run_program("/sbin/mkfs.ext4", "-q", "-b", 4096, image, VOLUME_SIZE_BYTES // 4096)
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, volume.nbd_uri)

    def wait_for_guest_writes() -> None:
        target_bytes = wait_for_report(volume)["write_bytes"] + 16 * MIB
        wait_for_report(volume, lambda report: report["write_bytes"] > target_bytes)

    with Guest(volume.qemu_arguments) as guest:
        guest.run_command(MOUNT)
        guest.run_command(f"(({WRITE_FILES}); echo $? >/tmp/result) &")
        wait_for_guest_writes()
        if should_restart_host:
            cluster.kill_nodes(["host0"])
            cluster.start_node("host0")
        wait_for_guest_writes()
        guest.run_command("touch /tmp/stop; until [ -s /tmp/result ]; do usleep 50000; done")
        guest.run_command("grep -x 0 /tmp/result && umount /mnt")
        guest.run_command(f"echo 3 >/proc/sys/vm/drop_caches && {MOUNT} && {VERIFY_FILES}")
        guest.run_command("umount /mnt")

    volume.detach()
    volume.attach("host2")
    image.unlink()
    run_program("nbdcopy", volume.nbd_uri, image)
    run_program("/sbin/e2fsck", "-f", "-n", image)
