"""Runs the twinblk binary, and local clusters that are always cleaned up."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("TWINBLK_BINARY", REPOSITORY / "build/release/twinblk")).resolve()

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB
CACHE_SIZE_BYTES = 64 * MIB
COMMAND_TIMEOUT_SECONDS = 400
CLUSTER_LIFETIME_SECONDS = 1200
CRASH_PATTERN = re.compile(r"CHECK|Sanitizer|runtime error:|terminate called|^panic:", re.MULTILINE)


def run_program(
    *arguments: object, expected_exit_code: int | None = 0,
    timeout_seconds: float = COMMAND_TIMEOUT_SECONDS, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Captures the output, and checks the exit code unless expected_exit_code is None."""
    command = [str(argument) for argument in arguments]
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, errors="replace",
            timeout=timeout_seconds, **options,
        )
    except subprocess.TimeoutExpired as error:
        raise AssertionError(f"{error}\nstdout={error.stdout!r}\nstderr={error.stderr!r}") from None
    assert expected_exit_code in (None, result.returncode), (
        f"{command} exited with {result.returncode}, expected {expected_exit_code}\n"
        f"{result.stdout}{result.stderr}"
    )
    return result


def run_twinblk(
    *arguments: object, config: Path | None = None, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Like run_program, with TWINBLK_CONFIG set to config and never inherited."""
    environment = os.environ | {"TWINBLK_CONFIG": str(config or "")}
    result = run_program(BINARY, *arguments, env=environment, **options)
    assert not CRASH_PATTERN.search(result.stderr), result.stderr
    return result


def wait_until(is_true: Callable[[], Any], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_true():
        assert time.monotonic() < deadline, f"timeout_seconds={timeout_seconds}: {description}"
        time.sleep(0.05)


class LocalCluster:
    """A context manager for a cluster in `directory`; call start() to create it.

    Leaving the context stops the nodes, deletes their files, and fails if a log reports a crash.
    """

    def __init__(self, directory: Path, lifetime_seconds: int = CLUSTER_LIFETIME_SECONDS) -> None:
        self.directory = directory
        self._lifetime_seconds = lifetime_seconds
        self.config = directory / "client.toml"

    def __enter__(self) -> LocalCluster:
        # The nodes are detached. This process stops them if pytest is killed, which closes the
        # pipe, or if a test hangs, whose blocked NBD calls then fail.
        self._watchdog = subprocess.Popen(
            ["bash", "-c", 'read -r -t "$0"; exec "$1" cluster down "$2"',
             str(self._lifetime_seconds), BINARY, self.directory],
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        return self

    def __exit__(self, *exception: object) -> None:
        self._watchdog.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        nodes = self.get_nodes().values() if (self.directory / "cluster.json").exists() else []
        crashed_nodes = []
        for log_path in sorted(self.directory.glob("*/node.log")):
            log = log_path.read_text(errors="replace")
            crash = CRASH_PATTERN.search(log)
            if crash:
                crashed_nodes.append(log_path.parent.name)
                log = log[:crash.start() + 4000]
            if crash or not log_path.parent.name.startswith("etcd"):
                print(f"--- {log_path}\n{log[-6000:]}")
        for node in nodes:
            shutil.rmtree(node["data_directory"], ignore_errors=True)
        shutil.rmtree(self.directory, ignore_errors=True)
        assert all(node["pid"] is None for node in nodes), f"nodes are still running: {nodes}"
        assert not crashed_nodes, f"the logs of {crashed_nodes} report a crash"

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_twinblk(*arguments, config=self.config, **options)

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def start(self, *options: object) -> None:
        """Creates or resumes the cluster. A new one has a small cache unless options size it."""
        if not self.config.exists() and "--cache-size" not in options:
            options += ("--cache-size", CACHE_SIZE_BYTES)
        self.run("cluster", "up", self.directory, *options)

    def stop(self) -> None:
        self.run("cluster", "down", self.directory)

    def start_node(self, name: str) -> None:
        self.run("cluster", "start", self.directory, name)

    def get_nodes(self, role: str | None = None) -> dict[str, dict[str, Any]]:
        nodes = self.run_json("cluster", "status", self.directory)["nodes"]
        return {node["name"]: node for node in nodes if role in (None, node["role"])}

    def get_pids(self) -> dict[str, int | None]:
        return {name: node["pid"] for name, node in self.get_nodes().items()}

    def signal_nodes(self, names: Iterable[str], signal_number: int) -> None:
        pids = self.get_pids()
        for name in names:
            pid = pids[name]
            assert pid is not None, f"{name} is not running"
            # etcd is a child of its node's process, which leads the process group.
            is_group = name.startswith("etcd") and signal_number != signal.SIGTERM
            os.kill(-pid if is_group else pid, signal_number)

    def kill_nodes(self, names: Iterable[str]) -> None:
        """Sends SIGKILL and waits until the nodes have exited."""
        killed_names = set(names)
        self.signal_nodes(killed_names, signal.SIGKILL)
        wait_until(
            lambda: not any(pid for name, pid in self.get_pids().items() if name in killed_names),
            f"{killed_names} exit",
        )

    def erase_data_directory(self, name: str) -> None:
        """Replaces the disk of a stopped node."""
        data_directory = Path(self.get_nodes()[name]["data_directory"])
        shutil.rmtree(data_directory)
        data_directory.mkdir()

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.run_json("status")["health"] == "ok", "health is ok")

    def create_volume(
        self, size: object, name: str | None = None, paid_iops: int = 1000,
        is_encrypted: bool = True,
    ) -> Volume:
        name = name or f"test-{uuid.uuid4().hex[:8]}"
        self.run("volume", "create", name, "--size", size, "--iops", paid_iops,
                 *([] if is_encrypted else ["--unencrypted"]))
        return Volume(self, name)

    def create_clone(self, image: str, *options: object) -> Volume:
        name = f"clone-{uuid.uuid4().hex[:8]}"
        self.run("volume", "create", name, "--image", image, "--iops", 1000, *options)
        return Volume(self, name)

    def get_storage_figures(self, key: str) -> dict[str, int]:
        """Returns a field of `twinblk status` by storage node, once all of them answer."""
        figures: dict[str, Any] = {}

        def has_all_figures() -> bool:
            nodes = self.run_json("status")["nodes"]
            figures.update({node["name"]: node[key] for node in nodes if node["role"] == "storage"})
            return None not in figures.values()

        wait_until(has_all_figures, f"every storage node reports {key}")
        return figures


def create_client_config(cluster: LocalCluster, name: str, role: str) -> Path:
    cluster.run("certificate", "issue", name, "--role", role, "--directory", cluster.directory)
    path = cluster.directory / f"{name}.toml"
    path.write_text(cluster.config.read_text().replace("admin.", f"{name}."))
    return path


class Volume:
    def __init__(self, cluster: LocalCluster, name: str) -> None:
        self.cluster = cluster
        self.name = name
        self.nbd_uri = ""
        self.qemu_arguments: list[str] = []
        self.qemu_vhost_user_arguments: list[str] = []

    def attach(self, host: str = "host0", *options: str) -> Volume:
        result = self.cluster.run_json("volume", "attach", self.name, "--host", host, *options)
        self.nbd_uri = result["nbd_uri"]
        self.qemu_arguments = result["qemu_arguments"]
        self.qemu_vhost_user_arguments = result["qemu_vhost_user_arguments"]
        return self

    def detach(self) -> None:
        self.cluster.run("volume", "detach", self.name)

    def destage(self) -> None:
        self.cluster.run("volume", "destage", self.name)

    def delete(self) -> None:
        self.cluster.run("volume", "delete", self.name)

    def get_report(self) -> dict[str, Any]:
        report: dict[str, Any] = self.cluster.run_json("volume", "show", self.name)
        return report
