"""A pytest plugin that keeps the nodes' stacks and whole logs when a test times out."""

import shutil
import tempfile
from collections.abc import Generator
from pathlib import Path
from typing import Any

import pytest

from local_cluster import LocalCluster, run_program

# The shortest timeout that a hang reaches is that of a command.
MIN_HANG_SECONDS = 60


def save_hang_report(cluster: LocalCluster) -> Path:
    directory = Path(tempfile.mkdtemp(prefix="twinblk-hang-"))
    for name, pid in cluster.get_pids().items():
        shutil.copy(cluster.directory / name / "node.log", directory / f"{name}.log")
        if pid and not name.startswith("etcd"):
            result = run_program("timeout", "--signal=KILL", 10, "eu-stack", "--pid", pid,
                                 expected_exit_code=None)
            (directory / f"{name}.stacks").write_text(result.stdout + result.stderr)
    return directory


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.when != "call" or not report.failed or report.duration < MIN_HANG_SECONDS:
        return
    fixtures = (getattr(fixture, "cluster", fixture) for fixture in item.funcargs.values())
    for cluster in {fixture for fixture in fixtures if isinstance(fixture, LocalCluster)}:
        if cluster.config.exists():
            report.sections.append(("stacks and logs", str(save_hang_report(cluster))))
