#!/usr/bin/python3
"""Checks that an orderly reboot keeps the unsynced files of mapped volumes.

Usage: reboot_mapped_guest.py PACKAGE DIRECTORY

Installs the Debian package in a QEMU guest with systemd, whose root file system debootstrap keeps
in DIRECTORY. The guest runs a whole cluster. It needs root and several minutes, so scripts/test
omits it.
"""

import shutil
import subprocess
import sys
from pathlib import Path

GUEST_PACKAGES = "linux-image-cloud-amd64,systemd-sysv,udev,dbus,xfsprogs,etcd-server"
GUEST_TIMEOUT_SECONDS = 1500
TEST_UNIT = """[Unit]
After=multi-user.target
[Service]
ExecStart=/bin/bash /root/reboot_mapped_guest.sh
StandardOutput=append:/dev/ttyS0
[Install]
WantedBy=multi-user.target
"""


def run_program(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], check=True, text=True,
                          stdout=subprocess.PIPE, stdin=subprocess.DEVNULL).stdout


def create_image(package: Path, root: Path, image: Path) -> None:
    if not root.exists():
        mirror = run_program("apt-get", "indextargets", "--format", "$(REPO_URI)", "Origin: Debian",
                             "Codename: bookworm").split()[0]
        run_program("debootstrap", f"--include={GUEST_PACKAGES}", "bookworm", root, mirror)
    shutil.copy(package, root / "root/twinblk.deb")
    shutil.copy(Path(__file__).with_suffix(".sh"), root / "root")
    (root / "etc/systemd/system/reboot-test.service").write_text(TEST_UNIT)
    run_program("chroot", root, "sh", "-ec", """
        dpkg --purge twinblk
        apt-get install -qq --no-install-recommends /root/twinblk.deb
        apt-get clean
        systemctl disable etcd
        systemctl enable reboot-test""")
    image.unlink(missing_ok=True)
    run_program("mkfs.ext4", "-q", "-d", root, image, "8G")


def check_reboot(package: Path, directory: Path) -> None:
    root, image, log = directory / "root", directory / "root.raw", directory / "console.log"
    directory.mkdir(exist_ok=True)
    create_image(package, root, image)
    run_program(
        "timeout", GUEST_TIMEOUT_SECONDS, "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max",
        "-smp", 4, "-m", "4G", "-nodefaults", "-display", "none", "-serial", f"file:{log}",
        "-drive", f"if=virtio,file={image},format=raw,cache=unsafe",
        "-kernel", root / "vmlinuz", "-initrd", root / "initrd.img",
        "-append", "root=/dev/vda rw console=ttyS0 systemd.mask=serial-getty@ttyS0.service")
    results = [line for line in log.read_text(errors="replace").splitlines() if "result:" in line]
    print("\n".join(results))
    if sum("result: passed" in line for line in results) != 3:
        sys.exit(f"not all 3 checks have passed; see {log}")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    check_reboot(Path(sys.argv[1]), Path(sys.argv[2]).absolute())
