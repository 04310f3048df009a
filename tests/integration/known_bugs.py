"""Expected failures of the bugs that docs/known-issues.md lists."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pytest


@contextmanager
def expect_known_bug(
    name: str, is_deterministic: bool = True, check_limit: Callable[[], None] | None = None
) -> Iterator[None]:
    """Encloses only the bug's own assertion, so that a failure of the setup fails the test.

    If the assertion holds, the test fails until this declaration is removed, unless the bug
    depends on chance or on the machine's speed.

    The test ends here if the bug occurs. It asserts its regression limit before, or in
    `check_limit`, which runs only after the bug has occurred and fails the test by raising.
    """
    try:
        yield
    except AssertionError as error:
        if check_limit is not None:
            check_limit()
        pytest.xfail(f"{name}: {' '.join(str(error).split())[:160]}")
    assert not is_deterministic, f"{name} did not occur; remove it from the known issues"
