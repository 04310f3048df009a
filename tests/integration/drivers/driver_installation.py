"""The drivers' Debian package, unpacked outside the checkout, with a cluster of its own."""

import fcntl
import struct
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import pytest

from local_cluster import BINARY, REPOSITORY, LocalCluster, run_program
from namespaces import LIBC, enter_namespace

CLONE_FS = 0x200
MODULE_DIRECTORY = "usr/lib/python3/dist-packages"


class Installation(NamedTuple):
    root: Path
    cluster: LocalCluster

    def create_config(self, role: str) -> Path:
        """Returns a client configuration whose certificate has `role`."""
        path = self.cluster.directory / f"{role}.toml"
        if not path.exists():
            self.cluster.run(
                "certificate", "issue", role, "--role", role, "--directory", path.parent)
            path.write_text(self.cluster.config.read_text().replace("admin.", f"{role}."))
        return path


def find_server_pid(mapping_directory: Path) -> int:
    """Returns the mapping's `serve-file` process."""
    with (mapping_directory / "server.lock").open() as lock_file:
        query = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
        pid: int = struct.unpack("hhqqi4x", fcntl.fcntl(lock_file, fcntl.F_GETLK, query))[-1]
    assert pid > 0
    return pid


@contextmanager
def enter_private_machine() -> Iterator[None]:
    """Gives the caller its own mounts and ports, and no route to another machine."""
    with enter_namespace("net"), enter_namespace("mnt"):
        run_program("ip", "link", "set", "lo", "up")
        try:
            yield
        finally:
            LIBC.unshare(CLONE_FS)  # setns fails while gRPC's threads share the root directory.


@contextmanager
def install_package() -> Iterator[Path]:
    """Yields the root directory."""
    with (enter_private_machine(), TemporaryDirectory() as directory,
          pytest.MonkeyPatch.context() as patch):
        root = Path(directory)
        run_program(REPOSITORY / "scripts/package-drivers", root)
        run_program("dpkg-deb", "--extract", *root.glob("*.deb"), root)
        patch.setenv("PYTHONPATH", str(root / MODULE_DIRECTORY))
        patch.setenv("PATH", f"{root}/usr/bin:{BINARY.parent}", prepend=":")
        patch.setattr(sys, "path", [str(root / MODULE_DIRECTORY), *sys.path])
        yield root


@contextmanager
def install_drivers(*cluster_options: object) -> Iterator[Installation]:
    with install_package() as root, LocalCluster(root / "cluster") as cluster:
        cluster.start(*cluster_options)
        yield Installation(root, cluster)
