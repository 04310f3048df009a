"""The parts of the command-line contract that need no cluster."""

import json
import re
from pathlib import Path

import pytest

from local_cluster import run_twinblk

pytestmark = pytest.mark.sanitize

DAEMONS = {"host", "storage", "manager", "etcd", "serve-file"}


def test_every_command_has_help_with_an_example() -> None:
    commands: list[list[str]] = [[]]
    for command in commands:
        help_text = run_twinblk(*command, "--help").stdout
        assert f"Example:\n  twinblk {' '.join(command)}" in help_text
        if not DAEMONS.intersection(command):
            assert "--json" in help_text and "--timeout" in help_text
        section = help_text.partition("Subcommands:")[2].partition("Example:")[0]
        commands += [command + [name] for name in re.findall(r"^  (\S+)", section, re.MULTILINE)]
    assert ["volume", "attach"] in commands


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("", "the commands are cluster"),
        ("volumes", "unexpected argument 'volumes'"),
        ("volume", "the commands are create"),
        ("volume list", "TWINBLK_CONFIG"),
        ("volume list --config missing.toml", "missing.toml"),
        ("volume list extra", "unexpected argument 'extra'"),
        ("volume create v --iops 500", "--size is required"),
        ("volume create v --sise 1G --iops 500", "unexpected argument '--sise'"),
        ("volume create v --size 1,5G --iops 500", "'1,5G' is not a size"),
        ("volume create v --size 0 --iops 500", "--size"),
        ("volume create v --size 9TiB --iops 500", "8 TiB"),
        ("volume create v --size 1G --iops -1", "--iops"),
        ("volume create v --size 1G --iops 0", "--iops"),
        ("volume attach v", "--host is required"),
        ("volume update v", "nothing to update"),
        ("status --timeout soon", "'soon' is not a duration"),
        ("status --timeout 0", "above zero"),
        ("host", "--config"),
        ("cluster up", "DIR is required"),
        ("cluster up c --hosts 1", "two hosts"),
        ("cluster up c --storage-nodes 2", "three replicas"),
        ("cluster up c --racks 2", "three replicas"),
        ("cluster up c --managers 0", "--managers"),
        ("cluster up c --cache-size 1MiB", "--cache-size"),
        ("cluster up c --cache-size 32MiB --host-shards 4", "--host-shards"),
        ("cluster up c --dirty-fraction 0.9", "--dirty-fraction"),
        ("cluster up c --destage-delay 200", "units"),
        ("bench --profile other", "full-host"),
        ("bench --queue-depth 4", "--profile simple"),
        ("certificate issue ca --role host", "authority"),
    ],
)
def test_usage_error_names_the_cause(tmp_path: Path, command: str, expected_message: str) -> None:
    result = run_twinblk(*command.split(), expected_exit_code=2, cwd=tmp_path)
    assert expected_message in result.stderr
    assert result.stdout == ""
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("command", [["status", "."], ["down", "."], ["start", ".", "host0"]])
def test_directory_without_a_cluster_is_a_failure(tmp_path: Path, command: list[str]) -> None:
    result = run_twinblk("cluster", *command, expected_exit_code=1, cwd=tmp_path)
    assert "twinblk cluster up" in result.stderr


def test_floor_reports_latencies_and_leaves_no_file(tmp_path: Path) -> None:
    result = json.loads(run_twinblk("floor", tmp_path, "--writes", 100, "--json").stdout)
    for name in ("single_write", "sleeping", "polling"):
        assert 0 < result[name]["p50_us"] <= result[name]["p99_us"]
    assert not list(tmp_path.iterdir())
