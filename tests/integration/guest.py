"""A Linux guest under QEMU's emulator, controlled through a shell on its serial console."""

from __future__ import annotations

import os
import re
import select
import subprocess
import time

from local_cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY

GUEST_DIRECTORY = REPOSITORY / "build/guest"
# The emulator of QEMU 7.2 loses dirty pages in a migration if this is a multiple of 256 KiB.
MEMORY_SIZE = "262152K"
# A kernel message can precede the line's end.
EXIT_CODE_PATTERN = re.compile(rb"guest exit_code=(\d+)(?:\r?\n|(?=\[))")


class Guest:
    """A context manager that boots the guest with disk_arguments, and kills it on exit."""

    def __init__(self, disk_arguments: list[str]) -> None:
        assert (GUEST_DIRECTORY / "initrd.cpio").exists(), "run scripts/build-test-guest"
        self._disk_arguments = disk_arguments
        self._output = b""
        self._command = "boot"

    def __enter__(self) -> Guest:
        self._process = subprocess.Popen(
            ["qemu-system-x86_64", "-M", "q35", "-accel", "tcg", "-nodefaults",
             "-object", f"memory-backend-memfd,id=memory,size={MEMORY_SIZE},share=on",
             "-machine", "memory-backend=memory", "-m", MEMORY_SIZE,
             "-nic", "none", "-display", "none", "-no-reboot", "-serial", "stdio",
             "-kernel", str(GUEST_DIRECTORY / "vmlinuz"),
             "-initrd", str(GUEST_DIRECTORY / "initrd.cpio"),
             "-append", "console=ttyS0 panic=-1 quiet no_timer_check", *self._disk_arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0,
        )
        try:
            self.wait_until_started()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.kill()
        self._process.communicate()

    def wait_until_started(self) -> None:
        self.wait_for_command()

    def start_command(self, command: str) -> None:
        assert self._process.stdin
        self._command = command
        self._process.stdin.write(command.encode() + b"\n")

    def wait_for_command(self) -> str:
        """Returns the output of the started command, which must succeed."""
        assert self._process.stdout
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while not (match := EXIT_CODE_PATTERN.search(self._output)):
            timeout_seconds = max(0, deadline - time.monotonic())
            is_readable = select.select([self._process.stdout], [], [], timeout_seconds)[0]
            data = os.read(self._process.stdout.fileno(), 65536) if is_readable else b""
            assert data, (
                f"the guest has {'exited' if is_readable else 'timed out'}\n"
                f"command={self._command!r}\noutput={self._output!r}")
            self._output += data
        output = self._output[:match.start()].decode(errors="replace")
        self._output = self._output[match.end():]
        assert match[1] == b"0", f"exit_code={int(match[1])}: {output}"
        return output

    def run_command(self, command: str) -> str:
        self.start_command(command)
        return self.wait_for_command()
