#!/usr/bin/python3
"""Runs a fleet with many nodes on each machine. docs/design/testing.md has the procedure."""

from __future__ import annotations

import argparse
import dataclasses
import gzip
import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from fleet_layout import Layout, format_volume_name
from fleet_machine import Json, Machine
from fleet_report import summarize_run
from fleet_scenarios import SCENARIOS, Scenario, check_histories


def open_machine(options: argparse.Namespace) -> Machine:
    return Machine(options.deployment, options.machine, options.root, options.binaries)


def write_deployment(binary_directory: Path, deployment: Path, layout: Layout) -> None:
    subprocess.run([binary_directory / "twinblk", "certificate", "create-ca", "--directory",
                    deployment], check=True, stdout=subprocess.DEVNULL)
    subprocess.run([binary_directory / "twinblk", "key", "generate", deployment / "master.key"],
                   check=True, stdout=subprocess.DEVNULL)
    (deployment / "fleet.json").write_text(json.dumps(dataclasses.asdict(layout)))


def plan_fleet(options: argparse.Namespace) -> Json:
    layout = Layout(**{field.name: getattr(options, field.name)
                       for field in dataclasses.fields(Layout)})
    if len(layout.rack_machines) < layout.reserved_rack_count + 2:
        sys.exit("--rack-machines must list at least --reserved-rack-count plus 2 machines")
    write_deployment(options.binaries, options.deployment, layout)
    return {"node_count": len(layout.nodes)}


def start_machine(options: argparse.Namespace) -> Json:
    machine = open_machine(options)
    if not machine.client_config.exists():
        machine.write_configs(options.data_root or machine.root / "data")
    machine.start_nodes()
    return {"node_count": len(machine.nodes)}


def kill_machine(options: argparse.Namespace) -> Json:
    machine = open_machine(options)
    machine.signal_nodes(machine.nodes, signal.SIGKILL)
    return {"node_count": len(machine.nodes)}


def run_scenario(options: argparse.Namespace) -> Json:
    result = Scenario(open_machine(options), options).run_part()
    options.output.write_bytes(gzip.compress(json.dumps(result).encode()))
    return {"guest_count": len(result.get("guests", []))}


def report_run(options: argparse.Namespace) -> Json:
    return summarize_run([json.loads(gzip.decompress(path.read_bytes())) for path in options.files])


def check_machine(options: argparse.Namespace) -> Json:
    machine = open_machine(options)
    moved_volumes = set(map(format_volume_name, machine.load_moved_volumes()))
    options.moved_directory.mkdir(parents=True, exist_ok=True)
    local_paths = []
    for path in (machine.root / "histories").iterdir():
        if path.stem in moved_volumes:
            shutil.copy(path, options.moved_directory)
        else:
            local_paths.append(path)
    return check_histories(options.binaries, local_paths, 0)


def check_moved_volumes(options: argparse.Namespace) -> Json:
    paths = sorted(options.directory.iterdir())
    volumes = sorted({path.stem for path in paths})
    totals = check_histories(options.binaries, [], 0)
    for first_index in range(0, len(volumes), 1000):
        batch = set(volumes[first_index:first_index + 1000])
        result = check_histories(options.binaries, [path for path in paths if path.stem in batch],
                                 options.clock_uncertainty_ms)
        totals = {key: value + result[key] for key, value in totals.items()}
    return totals


def add_scenario_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", choices=SCENARIOS,
                        help="; ".join(f"{name}: {text}" for name, text in SCENARIOS.items()))
    parser.add_argument("--output", type=Path, required=True, help="This machine's result file")
    parser.add_argument("--start-time", type=int, required=True, help="In seconds since 1970")
    for name, default, text in (
        ("seconds", 30.0, "Duration of the load"),
        ("drain-seconds", 5.0, "How long guests then wait for replies"),
        ("event-seconds", 10.0, "When the operator acts"),
        ("switchover-seconds", 20.0, "When the guests of migrating volumes move"),
        ("fail-seconds", 0.0, "When the nodes of --fail fail; 0 selects --event-seconds"),
        ("restart-seconds", 0.0, "When they return; 0 is never"),
        ("status-seconds", 0.0, "Interval of `status` calls during the run; 0 is none"),
        ("iops", 0.5, "Of most volumes; half are writes"),
        ("busy-iops", 40.0, "Of the busy volumes"),
        ("busy-percent", 1, "Share of busy volumes"),
        ("count", 3000, "Volumes to boot, or to move among those that have not moved yet"),
        ("image-mib", 4, "Size of the image"),
        ("rack", 0, "The reserved rack that is lost; without --fail, cut it off during the run"),
        ("clients", 3000, "Concurrent API clients"),
    ):
        parser.add_argument(f"--{name}", type=type(default), default=default,
                            help=f"{text} (default: {default})")
    parser.add_argument("--fail", nargs="+", default=[],
                        help="Nodes, racks or roles to kill, or etcd-leader")
    parser.add_argument("--silent", action="store_true", help="Send them SIGSTOP, not SIGKILL")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, default=Path("build/release"),
                        help="Holds twinblk, fleet_client and nbd_history")
    parser.add_argument("--deployment", type=Path, default=Path("fleet"), help="Written by `plan`")
    parser.add_argument("--machine", help="This machine's address, as given to `plan`")
    parser.add_argument("--root", type=Path, default=Path("/var/tmp/fleet"),
                        help="Holds this machine's configuration, logs, sockets and histories")
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function, text in (
        ("plan", plan_fleet, "Write the deployment, which every machine needs"),
        ("start", start_machine, "Start this machine's nodes that are not running"),
        ("kill", kill_machine, "Kill this machine's nodes"),
        ("run", run_scenario, "Run this machine's part of a scenario"),
        ("report", report_run, "Merge the machines' result files"),
        ("check", check_machine, "Check the histories of the volumes that never left this machine"),
        ("check-moved", check_moved_volumes, "Check the other histories of all machines"),
    ):
        commands[name] = subparsers.add_parser(name, help=text)
        commands[name].set_defaults(function=function)
    for field in dataclasses.fields(Layout):
        option = "--" + field.name.replace("_", "-")
        if field.default is dataclasses.MISSING:
            commands["plan"].add_argument(option, nargs="+", required=True)
        else:
            commands["plan"].add_argument(option, type=int, default=field.default)
    commands["start"].add_argument("--data-root", type=Path, help="Holds the devices")
    add_scenario_options(commands["run"])
    commands["report"].add_argument("files", type=Path, nargs="+")
    commands["check"].add_argument("moved_directory", type=Path, help="Receives the others")
    commands["check-moved"].add_argument("directory", type=Path)
    commands["check-moved"].add_argument("--clock-uncertainty-ms", type=int, default=100)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    result = options.function(options)
    print("{" + ",\n ".join(f"{json.dumps(key)}: {json.dumps(value)}"
                            for key, value in result.items()) + "}")
    sys.exit(1 if result.get("failures") else 0)


if __name__ == "__main__":
    main()
