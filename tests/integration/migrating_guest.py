"""A guest that writes and verifies continuously while QEMU migrates it between hosts."""

from __future__ import annotations

import json
import socket
from collections.abc import Callable
from pathlib import Path
from typing import Any

from guest import Guest
from local_cluster import COMMAND_TIMEOUT_SECONDS, Volume, wait_until

WRITER_COUNT = 2
SLOT_COUNT = 8
SLOT_BYTES = 128 * 1024
# Each writer cycles through its slots. It verifies a slot's previous contents, which are old enough
# to be in the read cache, and then overwrites them in requests of its own size.
START_WRITERS = (
    "writer=0; for size in 4096 16384; do (round=0; until [ -e /tmp/stop ]; do "
    f"slot=$((writer * {SLOT_COUNT} + round % {SLOT_COUNT})); count=$(({SLOT_BYTES} / size)); "
    f"[ -e /tmp/slot$slot ] || head -c {SLOT_BYTES} /dev/zero >/tmp/slot$slot; "
    "dd if=/dev/vda iflag=direct bs=$size count=$count skip=$((slot * count)) status=none | "
    f"cmp - /tmp/slot$slot && head -c {SLOT_BYTES} /dev/urandom >/tmp/slot$slot && "
    "dd if=/tmp/slot$slot of=/dev/vda oflag=direct bs=$size seek=$((slot * count)) status=none "
    "|| touch /tmp/failed; echo >>/tmp/rounds$writer; round=$((round + 1)); done; "
    "touch /tmp/done$writer) & writer=$((writer + 1)); done"
)


class MonitoredGuest(Guest):
    """One QEMU process with a QMP connection. An incoming one is paused and has no guest yet."""

    def __init__(self, disk_arguments: list[str], socket_path: Path, is_incoming: bool) -> None:
        incoming_arguments = ["-incoming", "defer", "-S"] if is_incoming else []
        super().__init__([*disk_arguments, *incoming_arguments,
                          "-qmp", f"unix:{socket_path},server=on,wait=off"])
        self._socket_path = socket_path
        self._is_incoming = is_incoming

    def wait_until_started(self) -> None:
        connection = socket.socket(socket.AF_UNIX)
        wait_until(lambda: connection.connect_ex(str(self._socket_path)) == 0, "QMP listens")
        connection.settimeout(COMMAND_TIMEOUT_SECONDS)
        with connection:
            self._monitor = connection.makefile("rw")
        self.execute_qmp("qmp_capabilities")
        if not self._is_incoming:
            super().wait_until_started()

    def send_qmp(self, command: str, arguments: dict[str, Any] | None = None) -> None:
        self._monitor.write(json.dumps({"execute": command, "arguments": arguments or {}}))
        self._monitor.flush()

    def execute_qmp(self, command: str, arguments: dict[str, Any] | None = None) -> Any:
        self.send_qmp(command, arguments)
        for line in self._monitor:
            reply = json.loads(line)
            assert "error" not in reply, f"{command}: {reply}"
            if "return" in reply:
                return reply["return"]
        assert command == "quit", f"QEMU exited during {command}"

    def wait_for_migration_status(self, expected_status: str) -> None:
        def has_status() -> bool:
            report = self.execute_qmp("query-migrate")
            assert report.get("status") != "failed", report
            return bool(report.get("status") == expected_status)

        wait_until(has_status, f"the migration is {expected_status}")

    def get_pid(self) -> int:
        return self._process.pid

    def quit_process(self) -> None:
        """QEMU flushes its disk when it exits, so this times out if the export has vanished."""
        self.execute_qmp("quit")
        assert self._process.wait(timeout=50) == 0


class MigratingGuest:
    """A context manager. Its methods are the steps of a migration, in order."""

    def __init__(self, volume: Volume, protocol: str, directory: Path) -> None:
        self.volume = volume
        self.host = ""
        self.destination_host = ""
        self._settings_key = "qemu_arguments" if protocol == "nbd" else "qemu_vhost_user_arguments"
        self._directory = directory
        self._processes: list[MonitoredGuest] = []
        self._socket_count = 0

    def __enter__(self) -> MigratingGuest:
        return self

    def __exit__(self, *exception: object) -> None:
        while self._processes:
            self._processes.pop().__exit__()

    @property
    def source(self) -> MonitoredGuest:
        return self._processes[0]

    @property
    def destination(self) -> MonitoredGuest:
        return self._processes[1]

    def _make_socket_path(self) -> Path:
        self._socket_count += 1
        return self._directory / f"{self._socket_count}.sock"

    def _start_process(self, *command: str) -> None:
        settings = self.volume.cluster.run_json("volume", *command)
        process = MonitoredGuest(
            settings[self._settings_key], self._make_socket_path(), bool(self._processes))
        process.__enter__()
        self._processes.append(process)

    def boot(self, host: str, should_start_writers: bool = True) -> None:
        self.host = host
        self._start_process("attach", self.volume.name, "--host", host)
        if should_start_writers:
            self.source.run_command(START_WRITERS)
            self.verify_progress()

    def run_migrate_command(self, option: str, **options: Any) -> str:
        return self.volume.cluster.run(
            "volume", "migrate", self.volume.name, option, **options).stderr

    def prepare_destination(self, host: str) -> None:
        self.destination_host = host
        if host == self.host:
            self._start_process("attach", self.volume.name, "--host", host)
        else:
            self._start_process("migrate", self.volume.name, "--to", host)

    def start_memory_copy(self, should_pause_before_switchover: bool) -> None:
        """The copy is too slow to finish before finish_memory_copy()."""
        uri = {"uri": f"unix:{self._make_socket_path()}"}
        self.destination.execute_qmp("migrate-incoming", uri)
        self.source.execute_qmp("migrate-set-capabilities", {"capabilities": [
            {"capability": "pause-before-switchover", "state": should_pause_before_switchover}]})
        self.source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 100_000})
        self.source.execute_qmp("migrate", uri)
        self.source.wait_for_migration_status("active")

    def finish_memory_copy(self, expected_status: str) -> None:
        self.source.execute_qmp(
            "migrate-set-parameters", {"max-bandwidth": 10 ** 10, "downtime-limit": 2000})
        self.source.wait_for_migration_status(expected_status)

    def send_device_state(self) -> None:
        self.source.execute_qmp("migrate-continue", {"state": "pre-switchover"})
        self.source.wait_for_migration_status("completed")

    def resume_on_destination(self, should_kill_source: bool = False) -> None:
        self.destination.wait_for_migration_status("completed")
        self.destination.execute_qmp("cont")
        self.verify_progress(self.destination)
        wait_until(lambda: self.volume.get_report()["migration_phase"] == "completed",
                   "the migration completes")
        self.end_source(should_kill_source)

    def end_source(self, should_kill_source: bool = False) -> None:
        if not should_kill_source:
            self.source.quit_process()
        self._processes.pop(0).__exit__()
        self.host = self.destination_host

    def resume_on_source(self) -> None:
        """Cancels QEMU's migration only."""
        if self.source.execute_qmp("query-status")["status"] == "postmigrate":
            self.source.execute_qmp("cont")
        elif self.source.execute_qmp("query-migrate").get("status") in ("active", "pre-switchover"):
            self.source.execute_qmp("migrate_cancel")
            self.source.wait_for_migration_status("cancelled")
        self._processes.pop().__exit__()
        self.verify_progress()

    def list_switchover_steps(self, host: str) -> list[Callable[[], object]]:
        """The steps before resume_on_destination(), with an explicit commit."""
        return [
            lambda: self.prepare_destination(host),
            lambda: self.start_memory_copy(should_pause_before_switchover=True),
            lambda: self.finish_memory_copy("pre-switchover"),
            lambda: self.run_migrate_command("--commit"),
            self.send_device_state,
        ]

    def migrate_to(self, host: str) -> None:
        """The destination's guest moves the volume, without a commit."""
        self.prepare_destination(host)
        self.start_memory_copy(should_pause_before_switchover=False)
        self.finish_memory_copy("completed")
        self.resume_on_destination()

    def verify_progress(self, process: MonitoredGuest | None = None) -> None:
        """Returns when each writer has verified and rewritten a slot after this call."""
        (process or self.source).run_command(
            f"rm -f /tmp/rounds*; for writer in $(seq 0 {WRITER_COUNT - 1}); do "
            "until [ $(cat /tmp/rounds$writer 2>/dev/null | wc -l) -ge 2 ]; do usleep 20000; done; "
            "done; [ ! -e /tmp/failed ]")

    def verify_final_contents(self) -> None:
        slot_count = WRITER_COUNT * SLOT_COUNT
        self.source.run_command(
            f"touch /tmp/stop; until [ $(ls /tmp | grep -c done) = {WRITER_COUNT} ]; do "
            f"usleep 20000; done; for slot in $(seq 0 {slot_count - 1}); do "
            f"[ ! -e /tmp/slot$slot ] || dd if=/dev/vda iflag=direct bs={SLOT_BYTES} count=1 "
            "skip=$slot status=none | cmp - /tmp/slot$slot || exit 1; done; "
            "[ ! -e /tmp/failed ] && ! dmesg | grep -i 'I/O error'")
