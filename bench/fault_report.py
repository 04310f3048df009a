"""Checks one volume's histories against the operator's events; docs/design/testing.md."""

import collections
import dataclasses
import json
import math
import pathlib
import subprocess
from typing import Any

CLOCK_UNCERTAINTY_SECONDS = 0.1
MIN_STALL_SECONDS = 2
FAULT_KINDS = {"silence", "start", "restart", "kill", "pause", "empty", "unexpected-exit"}


@dataclasses.dataclass
class Export:
    """`closing_time` and `end_time` bound the operation that ended it."""
    begin_time: float = math.inf
    closing_time: float = -math.inf
    end_time: float = math.inf
    first_write_time: float = math.inf


def find_exports(operations: list[Any]) -> dict[str, Export]:
    """Omits the destinations of aborted migrations, which the checker fences from the start."""
    exports: dict[str, Export] = {}
    current = Export()
    for operation in operations:
        if operation["export"] not in exports:
            current.closing_time, current.end_time = operation["begin_time"], operation["end_time"]
            current = exports[operation["export"]] = Export(operation["begin_time"], math.inf)
    return exports


class HistoryScanner:
    """Finds errors of current exports, successes of ended ones, and stalls."""

    def __init__(self, exports: dict[str, Export]) -> None:
        self.exports = exports
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self.stalls: list[tuple[float, float, str]] = []

    def scan_file(self, path: pathlib.Path) -> None:
        with path.open() as lines:
            export = self.exports.get(next(lines).split()[3], Export())
            requests: dict[str, tuple[float, str, int]] = {}
            # A stall includes connecting, and the earlier attempts of a repeated request.
            unanswered_time = int(path.name.split(".")[-2]) / 1e9
            event_time = 0.0
            for line in lines:
                if not line.endswith("\n"):
                    break
                fields = line.split(maxsplit=5)
                event_time, kind = int(fields[0]) / 1e9, fields[1]
                if kind in ("read", "write", "zero"):
                    requests[fields[2]] = (event_time, kind, int(fields[4]))
                elif kind == "close":
                    unanswered_time = min([unanswered_time, event_time,
                                           *(request[0] for request in requests.values())])
                    requests.clear()
                elif kind != "open":
                    request = requests.pop(fields[2])
                    self.add_stall(export, min(request[0], unanswered_time), event_time, path)
                    unanswered_time = math.inf
                    self.add_reply(export, request, kind, event_time, path)
            self.add_stall(export, min([unanswered_time, *(item[0] for item in requests.values())]),
                           event_time, path)

    def add_stall(self, export: Export, begin_time: float, end_time: float,
                  path: pathlib.Path) -> None:
        if end_time - begin_time > MIN_STALL_SECONDS and export.begin_time < math.inf:
            self.stalls.append((begin_time, min(end_time, export.end_time), path.stem))

    def add_reply(self, export: Export, request: tuple[float, str, int], kind: str,
                  reply_time: float, path: pathlib.Path) -> None:
        send_time, operation, size_bytes = request
        if kind == "error":
            self.counts["error"] += 1
            if reply_time < export.closing_time - CLOCK_UNCERTAINTY_SECONDS:
                self.violations.append(f"{path.name}: {operation} failed at time={reply_time:.3f}")
            return
        if send_time > export.end_time + CLOCK_UNCERTAINTY_SECONDS:
            self.violations.append(f"{path.name}: the ended export served a {operation} that was "
                                   f"sent at time={send_time:.3f}")
        self.counts[operation] += 1
        self.counts[path.name.split(".")[-3]] += 1
        if operation != "read":
            export.first_write_time = min(export.first_write_time, reply_time)
        if operation == "write":
            self.counts["write_bytes"] += size_bytes
            self.counts["large_write"] += size_bytes > 65536
            self.counts["partial_write"] += size_bytes % 4096 != 0


def merge_intervals(intervals: list[tuple[float, float, str]]) -> list[tuple[float, float, str]]:
    merged: list[tuple[float, float, str]] = []
    for begin_time, end_time, label in sorted(intervals):
        if merged and begin_time <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_time), merged[-1][2])
        elif begin_time < end_time:
            merged.append((begin_time, end_time, label))
    return merged


def describe_stall(stall: tuple[float, float, str], events: list[Any]) -> dict[str, object]:
    """Adds the faults that overlap the stall, and its longest interval without a fault."""
    begin_time, end_time, label = stall
    faults = [(event["begin_time"], event["end_time"],
               f"{event['kind']}:{event.get('node') or event['peer']}") for event in events
              if event["kind"] in FAULT_KINDS and event["begin_time"] < end_time
              and event["end_time"] > begin_time - 1]
    covered_time, fault_free_seconds = begin_time, 0.0
    for fault_begin_time, fault_end_time, _ in [*merge_intervals(faults), (end_time, end_time, "")]:
        fault_free_seconds = max(fault_free_seconds, fault_begin_time - covered_time)
        covered_time = max(covered_time, fault_end_time)
    return {"stall": label, "begin_time": round(begin_time, 2),
            "seconds": round(end_time - begin_time, 1),
            "fault_free_seconds": round(fault_free_seconds, 1),
            "faults": sorted({fault[2] for fault in faults})}


def write_attach_history(path: pathlib.Path, volume: str, exports: dict[str, Export]) -> None:
    """An export's first acknowledged write fences its predecessor, as does the command's end."""
    lines = [f"history 1 {volume} - operator\n"]
    previous = Export()
    for name, export in exports.items():
        end_time = min(previous.end_time, export.first_write_time)
        if end_time == math.inf or end_time < export.begin_time:
            end_time = export.begin_time + 1e-3
        lines += [f"{int(export.begin_time * 1e9)} attach-begin {name}\n",
                  f"{int(end_time * 1e9)} attach-end {name}\n"]
        previous = export
    path.write_text("".join(lines))


def check_volume(directory: pathlib.Path, checker: pathlib.Path, volume: str) -> bool:
    events = [json.loads(line) for path in directory.glob("*.events")
              for line in path.read_text().splitlines()]
    exports = find_exports([event for event in events if event.get("volume") == volume])
    scanner = HistoryScanner(exports)
    paths = sorted(path for path in directory.glob(f"{volume}.*.history") if path.stat().st_size)
    for path in paths:
        scanner.scan_file(path)
    for stall in merge_intervals(scanner.stalls):
        print(json.dumps(describe_stall(stall, events)))
    print(json.dumps({"volume": volume, "violation_count": len(scanner.violations),
                      "first_violations": scanner.violations[:5], **scanner.counts}), flush=True)
    write_attach_history(directory / f"{volume}.history", volume, exports)
    result = subprocess.run(
        [checker, "check", f"--clock-uncertainty-ms={int(CLOCK_UNCERTAINTY_SECONDS * 1000)}",
         directory / f"{volume}.history", *paths], check=False)
    return result.returncode == 0 and not scanner.violations
