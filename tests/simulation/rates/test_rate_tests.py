"""Proves that scripts/rate_tests.py fails for a regression, but not by chance or for a gain."""

import json
import random
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[3] / "scripts"
sys.path.insert(0, str(SCRIPT_DIRECTORY))
from rate_statistics import Figure, compute_fisher_p_value  # noqa: E402
from rate_tests import judge_figure  # noqa: E402

# Appends line number TWINBLK_TEST_SEED of the file `values` to the measurements.
FAKE_PROGRAM = """#!/bin/sh
cd "$(dirname "$0")"
[ "$1" = --gtest_list_tests ] && printf 'Suite.\\n  Scenario/0  # GetParam() = 0\\n' && exit
line=$(sed -n "${TWINBLK_TEST_SEED}p" values)
[ "$line" = crash ] && exit 1
printf "$line" >>"$TWINBLK_MEASUREMENT_PATH"
"""

# Returns the exit code and the output.
ScriptRunner = Callable[..., tuple[int, str]]


def make_lines(values: Sequence[float]) -> list[str]:
    return [f"window {value} >= 0.9\\n" for value in values]


@pytest.fixture
def run_script(tmp_path: Path) -> ScriptRunner:
    program = tmp_path / "program"
    program.write_text(FAKE_PROGRAM)
    program.chmod(0o755)
    (tmp_path / "baseline").touch()

    def run(lines: list[str], *arguments: str) -> tuple[int, str]:
        (tmp_path / "values").write_text("\n".join(lines) + "\n")
        process = subprocess.run(
            [SCRIPT_DIRECTORY / "rate_tests.py", "--program", program, "--baseline",
             tmp_path / "baseline", "--max-seed-count", "32", "--seed-count", "8", *arguments],
            capture_output=True, text=True)
        return process.returncode, process.stdout + process.stderr

    return run


@pytest.mark.parametrize("old_values, new_values, exit_code, expected_text", [
    ([1] * 32, [1] * 32, 0, "regressions=0 errors=0 expected_failures=0 improvements=0"),
    ([1] * 32, [0.899999] * 32, 1, "REGRESSION: window>=0.9 misses=8/8"),
    ([1] * 32, [1, 0.8] * 16, 1, "REGRESSION: window>=0.9 misses=8/16"),
    ([1] * 32, [1, 1, 0.2] + [1] * 29, 0, "EXPECTED FAILURE: window>=0.9 misses=1/16"),
    ([1.2] * 32, [0.95] * 32, 0, "expected_failures=0"),
    ([1.2] * 32, [0.95] * 7 + [0.89] + [0.95] * 24, 1, "REGRESSION"),
    ([1.2] * 32, [0.91] * 20 + [0.89] + [0.91] * 11, 1, "REGRESSION: window>=0.9 misses=1/24"),
    ([1.2] * 32, [0.91] * 32, 0, "expected_failures=0"),
    ([1.2] * 32, [0.4] + [1.2] * 30 + [0.4], 1, "REGRESSION: window>=0.9 misses=2/32"),
    ([1.2] * 32, [0.4] + [1.2] * 31, 0, "EXPECTED FAILURE: window>=0.9 misses=1/32"),
    ([1.2] * 32, [0.5, 0.5] + [1.2] * 30, 0, "EXPECTED FAILURE"),
    ([1.2, 2] * 16, [0.4, 0.4] + [1.2, 2] * 15, 0, "EXPECTED FAILURE"),
    ([1] * 32, [0, 0] + [1] * 30, 0, "EXPECTED FAILURE"),
    ([0.5] * 32, [0.495] * 32, 0, "EXPECTED FAILURE"),
    ([0.5] * 32, [0.45] * 32, 1, "REGRESSION"),
    ([1] * 28 + [0.8] * 4, [0.8] * 32, 1, "REGRESSION"),
    ([0.5] * 32, [0.7] * 32, 0, "IMPROVEMENT"),
    ([0.5] * 32, [1] * 32, 0, "IMPROVEMENT"),
])
def test_verdict(run_script: ScriptRunner, old_values: list[float], new_values: list[float],
                 exit_code: int, expected_text: str) -> None:
    assert run_script(make_lines(old_values), "--record")[0] == 0
    actual_exit_code, output = run_script(make_lines(new_values))
    assert actual_exit_code == exit_code, output
    assert expected_text in output


@pytest.mark.parametrize("line", [
    "crash", "", "other 1 >= 0.9", "window 1 >= 0.8", "window 1 >= 0.9\\nwindow 1 >= 0.9"])
def test_one_failed_seed_or_changed_target_fails(run_script: ScriptRunner, line: str) -> None:
    assert run_script(make_lines([1] * 32), "--record")[0] == 0
    exit_code, output = run_script(make_lines([1] * 7) + [line])
    assert exit_code == 1 and "ERROR" in output


def test_scenario_without_a_baseline_fails(run_script: ScriptRunner) -> None:
    exit_code, output = run_script(make_lines([1] * 32))
    assert exit_code == 1 and "--record" in output


def test_unknown_scenario_fails(run_script: ScriptRunner) -> None:
    exit_code, output = run_script([], "Other*")
    assert exit_code == 1 and "matches no scenario" in output


def test_record_reports_a_regression_and_replaces_the_baseline(
        run_script: ScriptRunner, tmp_path: Path) -> None:
    run_script(make_lines([1] * 32), "--record")
    assert "REGRESSION" in run_script(make_lines([0.5] * 32), "--record")[1]
    assert json.loads((tmp_path / "baseline").read_text()) == [
        "Suite.Scenario/0", "window", ">=", 0.9, [0.5] * 32]


def test_upper_limit_fails_for_higher_values_only() -> None:
    baseline = Figure("<=", 10, [20] * 32)
    assert judge_figure(Figure("<=", 10, [25] * 8), baseline) == ["REGRESSION"]
    assert judge_figure(Figure("<=", 10, [5] * 8), baseline) == ["IMPROVEMENT"]


@pytest.mark.parametrize("value, verdict", [(19, "EXPECTED FAILURE"), (21, "REGRESSION")])
def test_two_values_above_twice_an_upper_limit_fail(value: float, verdict: str) -> None:
    assert judge_figure(Figure("<=", 10, [value] * 2 + [4.5] * 30),
                        Figure("<=", 10, [4.5] * 32)) == [verdict]


def test_fisher_p_value() -> None:
    assert compute_fisher_p_value(4, 4, 0, 4) == pytest.approx(1 / 70)
    assert compute_fisher_p_value(3, 4, 1, 4) == pytest.approx(17 / 70)
    assert compute_fisher_p_value(0, 4, 2, 4) == 1


@pytest.mark.parametrize("mean", [0.8, 0.9, 0.95, 1])
def test_same_distribution_rarely_fails_and_a_shifted_one_does(mean: float) -> None:
    generator = random.Random(1)

    def count_regressions(shift: float) -> int:
        def draw_figure(center: float) -> Figure:
            return Figure(">=", 0.9, [generator.gauss(center, 0.05) for _ in range(32)])
        return sum("REGRESSION" in judge_figure(draw_figure(mean - shift), draw_figure(mean))
                   for _ in range(1000))

    assert count_regressions(0) <= 2
    assert count_regressions(0.1) >= 990
