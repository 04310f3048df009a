"""A pytest-xdist plugin that keeps every worker busy until the last tests.

The default scheduler hands out runs of consecutive tests, so one worker can get all the long ones.
"""

from typing import Any

import pytest
from xdist.scheduler import LoadScheduling

# A worker starts a test only when it knows the next one.
QUEUE_LENGTH = 2
# The tests that request one of these run first, in this order, since they take the longest.
SLOW_FIXTURES = (
    "seed", "isolated_scenario", "scenario", "cinder", "isolated_cluster", "unstarted_cluster",
    "shared_cluster",
)


class EvenScheduling(LoadScheduling):  # type: ignore[misc]
    def _send_tests(self, node: Any, count: int) -> None:
        super()._send_tests(node, max(0, min(count, QUEUE_LENGTH - len(self.node2pending[node]))))


def pytest_xdist_make_scheduler(config: pytest.Config, log: Any) -> EvenScheduling:
    return EvenScheduling(config, log)


def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    items.sort(key=lambda item: [name not in item.fixturenames for name in SLOW_FIXTURES])
