"""Private Linux namespaces for a test's thread and for all that it starts."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

CLONE_FLAGS = {"mnt": 0x20000, "net": 0x40000000}
LIBC = ctypes.CDLL(None, use_errno=True)


@contextmanager
def enter_namespace(namespace_type: str) -> Iterator[None]:
    working_directory = os.getcwd()
    with open(f"/proc/thread-self/ns/{namespace_type}", "rb", buffering=0) as outer_namespace:
        if LIBC.unshare(CLONE_FLAGS[namespace_type]) != 0:
            pytest.skip(f"a {namespace_type} namespace needs root: errno={ctypes.get_errno()}")
        try:
            if namespace_type == "mnt":
                subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            yield
        finally:
            assert LIBC.setns(outer_namespace.fileno(), 0) == 0, f"errno={ctypes.get_errno()}"
            os.chdir(working_directory)


def create_adapter(directory: Path, address: str) -> None:
    """Creates the entry in /sys/class/net of a physical network adapter."""
    (directory / "device").mkdir(parents=True)
    (directory / "device/subsystem").symlink_to("bus/pci")
    (directory / "addr_assign_type").write_text("0\n")
    (directory / "address").write_text(address + "\n")
