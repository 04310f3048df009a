"""Devices, file systems and mounts of this machine."""

import errno
import json
import logging
import os
import stat
import subprocess
from pathlib import Path

from grpc import StatusCode

from twinblk.client import ApiError

E2FSCK_CORRECTED = 1


def run_program(*arguments: object, accepted_exit_code: int = 0,
                error_code: StatusCode = StatusCode.INTERNAL) -> str:
    """An error omits the arguments, because mount flags may be secret."""
    result = subprocess.run(list(map(str, arguments)), stdin=subprocess.DEVNULL,
                            capture_output=True, text=True, errors="replace")
    if result.returncode not in (0, accepted_exit_code):
        raise ApiError(error_code, f"{arguments[0]} failed with exit_code={result.returncode}: "
                                   f"{result.stderr.strip()}")
    return result.stdout.strip()


def find_mount(path: Path) -> dict[str, str] | None:
    """Reads only the mount table, so it also works for a file system that has failed."""
    output = run_program("findmnt", "--json", "--output", "MAJ:MIN,FSTYPE,VFS-OPTIONS",
                         "--mountpoint", path, accepted_exit_code=1)
    return json.loads(output)["filesystems"][-1] if output else None


def list_mount_flags(path: Path) -> list[str]:
    """Those of the mount at `path`, without those of its file system."""
    mount = find_mount(path)
    return mount["vfs-options"].split(",") if mount else []


def is_mounted_read_only(path: Path) -> bool:
    return "ro" in list_mount_flags(path)


def find_mounted_device(path: Path) -> Path | None:
    """Returns the device whose file system or device node is mounted at `path`."""
    mount = find_mount(path)
    if mount is None:
        return None
    number = mount["maj:min"]
    try:
        attributes = path.stat()
        if stat.S_ISBLK(attributes.st_mode):
            number = f"{os.major(attributes.st_rdev)}:{os.minor(attributes.st_rdev)}"
    except OSError as error:
        if error.errno != errno.EIO:  # That of an XFS that has shut down.
            raise
    return Path("/dev", Path("/sys/dev/block", number.strip()).resolve().name)


def read_backing_path(device: Path) -> Path | None:
    try:
        return Path(Path("/sys/block", device.name, "loop/backing_file").read_text().rstrip("\n"))
    except OSError:
        return None


def find_loop_device(backing_path: Path) -> Path | None:
    devices = (Path("/dev", name) for name in os.listdir("/sys/block"))
    return next((device for device in devices if read_backing_path(device) == backing_path), None)


def read_device_size(device: Path) -> int:
    return int(Path("/sys/block", device.name, "size").read_text()) * 512


def unmount_path(path: Path) -> None:
    if find_mount(path):
        run_program("umount", path)


def has_bind_mount(device: Path) -> bool:
    """True if the device's node is mounted somewhere, as for a block publication."""
    output = run_program("findmnt", "--json", "--list", "--output", "TARGET,FSROOT")
    return any(Path(mount["fsroot"]).name == device.name
               and find_mounted_device(Path(mount["target"])) == device
               for mount in json.loads(output)["filesystems"])


def repair_ext4(device: Path) -> None:
    """Clears the state that an I/O error leaves, in which the kernel refuses growth."""
    try:
        run_program("e2fsck", "-p", device, accepted_exit_code=E2FSCK_CORRECTED)
    except ApiError as error:
        logging.warning("%s needs a manual repair: %s", device, error)


def grow_file_system(device: Path) -> None:
    """Does nothing unless the device has a writable mount."""
    output = run_program("findmnt", "--json", "--list", "--output", "TARGET,FSTYPE", "--options",
                         "rw", "--source", device, accepted_exit_code=1)
    if output:
        mount = json.loads(output)["filesystems"][0]
        if mount["fstype"] == "xfs":
            run_program("xfs_growfs", mount["target"])
        else:
            run_program("resize2fs", device)
