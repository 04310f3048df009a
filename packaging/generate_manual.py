#!/usr/bin/python3
"""Writes twinblk(1) from the help of every command. Usage: generate_manual.py BINARY OUTPUT.gz"""

import gzip
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

HEADER = r""".TH TWINBLK 1
.SH NAME
twinblk \- network block storage with a replicated write-back cache
.SH DESCRIPTION
"""
FOOTER = """.SH ENVIRONMENT
.TP
.B TWINBLK_CONFIG
The client configuration file, unless \\-\\-config names one.
.SH FILES
.TP
.I /etc/twinblk/ROLE.toml
The configuration of the systemd unit twinblk@ROLE.
.TP
.I /usr/share/doc/twinblk
The documentation and example configurations.
"""


def escape_text(text: str) -> str:
    return "\\&" + text.strip().replace("\\", "\\e").replace("-", "\\-")


def format_command(binary: str, command: list[str]) -> Iterator[str]:
    text = subprocess.check_output([binary, *command, "--help"], text=True)
    if command:
        yield f".SS twinblk {' '.join(command)}"
    section = ""
    subcommands = []
    # A long option's description is on the next line.
    for line in filter(None, re.sub(r"\n {10,}", "  ", text).splitlines()):
        term, _, description = line.strip().partition("  ")
        if not line.startswith(" "):
            section = line
            yield f".PP\n{escape_text(line)}"
        elif section == "Subcommands:" or description:
            yield f".TP\n\\fB{escape_text(term)}\\fR\n{escape_text(description)}"
            subcommands += [term] if section == "Subcommands:" else []
        else:
            yield f".br\n{escape_text(line)}"
    if not command:
        yield ".SH COMMANDS"
    for name in subcommands:
        yield from format_command(binary, [*command, name])


def write_manual(binary: str, output_path: Path) -> None:
    text = HEADER + "\n".join(format_command(binary, [])) + "\n" + FOOTER
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_bytes(gzip.compress(text.encode(), mtime=0))


if __name__ == "__main__":
    write_manual(sys.argv[1], Path(sys.argv[2]))
