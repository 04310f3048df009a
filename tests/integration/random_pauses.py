"""A pytest plugin that pauses random nodes of each test's cluster, as a busy machine does.

Enable it with `-p random_pauses`. A test that then fails has found a defect or assumes too much.
"""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Iterable
from typing import Any

import pytest

from local_cluster import LocalCluster

PAUSE_SECONDS = (0.2, 1.0)
INTERVAL_SECONDS = (0.2, 3.0)


class NodePauser:
    """Never resumes a node that the test itself has paused."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._signal_nodes = cluster.signal_nodes
        self._lock = threading.Lock()
        self._test_paused_nodes: set[str] = set()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._pause_periodically)
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def signal_nodes(self, names: Iterable[str], signal_number: int) -> None:
        signalled_names = list(names)
        with self._lock:
            self._signal_nodes(signalled_names, signal_number)
            self._test_paused_nodes.difference_update(signalled_names)
            if signal_number == signal.SIGSTOP:
                self._test_paused_nodes.update(signalled_names)

    def _pause_periodically(self) -> None:
        while not self._is_stopped.wait(random.uniform(*INTERVAL_SECONDS)):
            # The cluster may not exist yet, and a node may exit at any time.
            with contextlib.suppress(AssertionError, ProcessLookupError):
                self._pause_once()

    def _pause_once(self) -> None:
        pids = {name: pid for name, pid in self._cluster.get_pids().items() if pid}
        weights = [4 if name.startswith("host") else 1 for name in pids]
        names = random.choices(list(pids), weights, k=random.choice([1, 1, 2, 20])) if pids else []
        with contextlib.ExitStack() as stack:
            for name in set(names):
                descriptor = os.pidfd_open(pids[name])
                stack.callback(os.close, descriptor)
                stack.callback(self._resume_node, name, descriptor)
                signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
            duration_seconds = random.uniform(*PAUSE_SECONDS)
            print(f"{time.strftime('%T')}: pausing {sorted(set(names))}, {duration_seconds=:.2f}")
            time.sleep(duration_seconds)

    def _resume_node(self, name: str, descriptor: int) -> None:
        with self._lock:
            if name not in self._test_paused_nodes:
                signal.pidfd_send_signal(descriptor, signal.SIGCONT)


def pytest_configure(config: pytest.Config) -> None:
    enter_cluster, exit_cluster = LocalCluster.__enter__, LocalCluster.__exit__
    pausers: dict[LocalCluster, NodePauser] = {}
    patches = pytest.MonkeyPatch()
    config.add_cleanup(patches.undo)

    def enter_with_pauser(cluster: LocalCluster) -> LocalCluster:
        pausers[cluster] = NodePauser(cluster)
        patches.setattr(cluster, "signal_nodes", pausers[cluster].signal_nodes)
        return enter_cluster(cluster)

    def exit_with_pauser(cluster: LocalCluster, *exception: Any) -> None:
        pausers.pop(cluster).stop()
        exit_cluster(cluster, *exception)

    patches.setattr(LocalCluster, "__enter__", enter_with_pauser)
    patches.setattr(LocalCluster, "__exit__", exit_with_pauser)
