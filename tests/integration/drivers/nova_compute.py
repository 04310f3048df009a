"""Two libvirt daemons, and Nova's compute driver with the guide's settings."""

import json
import os
import subprocess
import sys
import uuid
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from xml.etree import ElementTree

from cinder_service import INSTANCE_ID, read_guide_settings
from guest import EXIT_CODE_PATTERN, GUEST_DIRECTORY, Guest
from local_cluster import wait_until

HOSTS = ("host0", "host1")
SETTINGS = """
[DEFAULT]
my_ip = 127.0.0.1
instances_path = {directory}
[libvirt]
virt_type = qemu
cpu_mode = none
live_migration_uri = qemu+unix:///session?socket={directory}/%s/libvirt/libvirt-sock
live_migration_tunnelled = true
[vnc]
enabled = false
[oslo_concurrency]
lock_path = {directory}
"""


class NovaCompute(ExitStack):
    """A context manager; call start_processes() in it."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self._directory = directory
        self._instance_directory = directory / INSTANCE_ID

    def _start_process(self, *arguments: Any, **options: Any) -> Any:
        process = self.enter_context(subprocess.Popen(arguments, **options))
        self.callback(process.kill)
        return process

    def _start_libvirt(self, host: str) -> None:
        """An unprivileged daemon keeps its files in HOME. Its guests end with its pid namespace."""
        home = self._directory / host
        (home / "config/libvirt").mkdir(parents=True)
        (home / "config/libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        for name in ("qemu", "secret"):
            (module,) = Path("/usr/lib").glob(f"*/libvirt/connection-driver/*_{name}.so")
            (home / module.name).symlink_to(module)
        self._start_process(
            "unshare", "--map-user=nobody", "--map-group=nogroup", "--pid", "--kill-child",
            "--mount-proc", "sh", "-c", "libvirtd; exit",
            env={"PATH": os.environ["PATH"], "HOME": home, "XDG_RUNTIME_DIR": home,
                 "LIBVIRT_DRIVER_DIR": home, "DBUS_SYSTEM_BUS_ADDRESS": f"unix:path={home}/no-bus",
                 "XDG_CONFIG_HOME": home / "config", "XDG_CACHE_HOME": home / "cache"})
        wait_until((home / "libvirt/libvirt-sock").exists, f"libvirtd of {host} listens")

    def start_processes(self) -> None:
        self._instance_directory.mkdir(parents=True)
        (self._instance_directory / "kernel").symlink_to(GUEST_DIRECTORY / "vmlinuz")
        (self._instance_directory / "ramdisk").symlink_to(GUEST_DIRECTORY / "initrd.cpio")
        config = self._directory / "nova.conf"
        config.write_text(
            read_guide_settings("nova-compute.conf") + SETTINGS.format(directory=self._directory))
        for host in HOSTS:
            self._start_libvirt(host)
        self._process = self._start_process(
            sys.executable, Path(__file__).with_name("nova_main.py"), config, INSTANCE_ID, *HOSTS,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call_driver(self, host: str, method: str, *arguments: Any) -> Any:
        print(json.dumps([host, method, *arguments]), file=self._process.stdin, flush=True)
        reply = self._process.stdout.readline()
        assert reply, f"Nova's driver exited in {method}"
        return json.loads(reply)

    def boot_guest(self, host: str, attachment: Any) -> Guest:
        log = self._instance_directory / "console.log"
        log.unlink(missing_ok=True)
        self.call_driver(host, "boot_guest", attachment)
        wait_until(lambda: EXIT_CODE_PATTERN.search(log.read_bytes()), "the guest boots", 300)
        return self.open_console(host)

    def open_console(self, host: str) -> Guest:
        domain = ElementTree.fromstring(self.call_driver(host, "get_guest_xml"))
        (source,) = domain.findall("devices/serial/source")
        terminal = self.enter_context(
            open(os.open(source.attrib["path"], os.O_RDWR | os.O_NOCTTY), "r+b", buffering=0))
        guest = Guest([])
        guest._process = cast(Any, SimpleNamespace(stdin=terminal, stdout=terminal))
        return guest
