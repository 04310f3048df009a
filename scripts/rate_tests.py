#!/usr/bin/python3
"""Runs the rate scenarios with many seeds, and compares their figures with the recorded baseline.

A scenario runs further seeds while one of its figures looks worse than the baseline. The output has
a line for each figure that misses its target or has improved:
  REGRESSION        significantly worse than the baseline; fails
  ERROR             a crash, a failed assertion, or figures that the baseline lacks; fails
  EXPECTED FAILURE  missed with the listed seeds, but not significantly worse than the baseline
  IMPROVEMENT       significantly better than a baseline with misses; record it
"""

import argparse
import dataclasses
import fnmatch
import json
import os
import resource
import subprocess
import sys
import tempfile
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

from rate_statistics import (SIGNIFICANCE_LEVEL, Figure, compute_regression_p_value, has_regressed,
                             needs_more_seeds)

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
RUN_TIMEOUT_SECONDS = 1200
MAX_ERROR_LINE_COUNT = 20

Figures = dict[str, Figure]  # By name.


class ScenarioError(Exception):
    pass


def list_scenarios(program: Path) -> list[str]:
    output = subprocess.check_output([program, "--gtest_list_tests"], text=True)
    scenarios = []
    suite = ""
    for line in output.splitlines():
        if line.startswith(" "):
            scenarios.append(suite + line.split()[0])
        elif line:
            suite = line.split()[0]
    return scenarios


def read_baseline(path: Path) -> dict[str, Figures]:
    baseline: dict[str, Figures] = {}
    for line in path.read_text().splitlines():
        scenario, name, relation, target, values = json.loads(line)
        baseline.setdefault(scenario, {})[name] = Figure(relation, target, values)
    return baseline


def write_baseline(path: Path, baseline: dict[str, Figures]) -> None:
    path.write_text("".join(
        json.dumps([scenario, name, *dataclasses.astuple(figure)], separators=(",", ":")) + "\n"
        for scenario, figures in sorted(baseline.items()) for name, figure in figures.items()))


def run_seed(program: Path, scenario: str, seed: int) -> Figures:
    with tempfile.NamedTemporaryFile("r") as file:
        environment = {"TWINBLK_TEST_SEED": str(seed), "TWINBLK_MEASUREMENT_PATH": file.name}
        process = subprocess.run(
            [program, f"--gtest_filter={scenario}", "--gtest_brief"], env=os.environ | environment,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace",
            timeout=RUN_TIMEOUT_SECONDS)
        rows = [line.split() for line in file]
    if process.returncode != 0:
        raise ScenarioError("\n".join([f"seed={seed} exit_code={process.returncode}",
                                       *process.stdout.splitlines()[:MAX_ERROR_LINE_COUNT]]))
    figures = {name: Figure(relation, float(target), [round_value(float(value), float(target))])
               for name, value, relation, target in rows}
    if not rows or len(figures) != len(rows):
        raise ScenarioError(f"seed={seed} has no figure, or repeats a name: {rows}")
    return figures


def round_value(value: float, target: float) -> float:
    """Keeps the baseline short, without turning a miss into the target or the reverse."""
    rounded = float(f"{value:.4g}")
    return rounded if (rounded - target) * (value - target) > 0 else value


def check_targets(figures: Figures, expected_figures: Figures) -> None:
    targets, expected_targets = (
        {f"{name}{figure.relation}{figure.target}" for name, figure in each.items()}
        for each in (figures, expected_figures))
    if targets != expected_targets:
        raise ScenarioError(f"the targets {sorted(targets ^ expected_targets)} are new or absent; "
                            "if the scenario has changed, run it with --record")


def measure_scenario(scenario: str, baseline: Figures | None, arguments: argparse.Namespace,
                     executor: Executor) -> Figures:
    """Without `baseline`, runs all seeds. With it, stops once every figure has a verdict."""
    figures: Figures = {}
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.max_seed_count)
    step = len(seeds) if baseline is None else arguments.seed_count
    for index in range(0, len(seeds), step):
        for result in executor.map(lambda seed: run_seed(arguments.program, scenario, seed),
                                   seeds[index:index + step]):
            check_targets(result, baseline if baseline is not None else figures or result)
            for name, figure in result.items():
                empty_figure = dataclasses.replace(figure, values=[])
                figures.setdefault(name, empty_figure).values += figure.values
        if baseline is not None:
            pairs = [(figure, baseline[name]) for name, figure in figures.items()]
            if (any(has_regressed(*pair) for pair in pairs)
                    or not any(needs_more_seeds(*pair) for pair in pairs)):
                break
    return figures


def summarize_figure(figure: Figure) -> str:
    return (f"misses={figure.count_misses()}/{len(figure.values)} "
            f"median={figure.get_median():.4g} worst={figure.get_worst():.4g}")


def judge_figure(figure: Figure, baseline: Figure) -> list[str]:
    verdicts = []
    if has_regressed(figure, baseline):
        verdicts.append("REGRESSION")
    elif figure.count_misses() > 0:
        verdicts.append("EXPECTED FAILURE")
    if compute_regression_p_value(baseline, figure) <= SIGNIFICANCE_LEVEL:
        verdicts.append("IMPROVEMENT")
    return verdicts


def describe_figure(name: str, figure: Figure, baseline: Figure, first_seed: int) -> str:
    missed_seeds = [str(seed) for seed, value in enumerate(figure.values, first_seed)
                    if dataclasses.replace(figure, values=[value]).count_misses()]
    return (f"{name}{figure.relation}{figure.target:.4g} {summarize_figure(figure)} "
            f"missed_seeds={','.join(missed_seeds) or 'none'} "
            f"(baseline: {summarize_figure(baseline)})")


def run_scenario(scenario: str, baseline: Figures, arguments: argparse.Namespace,
                 executor: Executor) -> tuple[Figures, list[tuple[str, str]]]:
    """Returns the figures, and a list of verdicts with their descriptions."""
    try:
        figures = measure_scenario(scenario, None if arguments.record else baseline, arguments,
                                   executor)
    except (ScenarioError, subprocess.TimeoutExpired) as error:
        return baseline, [("ERROR", str(error))]
    findings = []
    for name, figure in figures.items():
        old_figure = baseline.get(name, figure)
        description = describe_figure(name, figure, old_figure, arguments.first_seed)
        verdicts = judge_figure(figure, old_figure) or (["OK"] if arguments.verbose else [])
        findings += [(verdict, description) for verdict in verdicts]
    return figures, findings


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not positive")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="PATTERN",
                        help="scenario names, with * as a wildcard (default: all)")
    parser.add_argument("--jobs", type=parse_count, default=8,
                        help="concurrent simulations, of up to 3.3 GB each (default: 8)")
    parser.add_argument("--seed-count", type=parse_count, default=8,
                        help="seeds between two comparisons with the baseline (default: 8)")
    parser.add_argument("--max-seed-count", type=parse_count, default=32,
                        help="the most seeds of a scenario, and those of --record (default: 32)")
    parser.add_argument("--first-seed", type=parse_count, default=1)
    parser.add_argument("--record", action="store_true",
                        help="replace the scenarios' baselines, even after a regression")
    parser.add_argument("--verbose", action="store_true", help="also print the other figures")
    parser.add_argument("--list", action="store_true", help="only print the scenarios' names")
    parser.add_argument("--program", type=Path,
                        default=ROOT_DIRECTORY / "build/release/rate_simulation_test")
    parser.add_argument("--baseline", type=Path,
                        default=ROOT_DIRECTORY / "tests/simulation/rates/baseline.jsonl")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    all_scenarios = list_scenarios(arguments.program)
    for pattern in arguments.patterns:
        if not fnmatch.filter(all_scenarios, pattern):
            sys.exit(f"pattern={pattern} matches no scenario of program={arguments.program}")
    scenarios = [scenario for scenario in all_scenarios
                 if any(fnmatch.fnmatch(scenario, pattern) for pattern in arguments.patterns)]
    if arguments.list:
        print(*scenarios, sep="\n")
        return
    baseline = read_baseline(arguments.baseline)
    counts = dict.fromkeys(["REGRESSION", "ERROR", "EXPECTED FAILURE", "IMPROVEMENT"], 0)
    with ThreadPoolExecutor(arguments.jobs) as seed_executor, \
            ThreadPoolExecutor(arguments.jobs) as scenario_executor:
        results = scenario_executor.map(
            lambda name: run_scenario(name, baseline.get(name, {}), arguments, seed_executor),
            scenarios)
        for scenario, (figures, findings) in zip(scenarios, results):
            baseline[scenario] = figures
            prefix = f"{scenario} " if len(scenarios) > 1 else ""
            for verdict, description in findings:
                print(f"{verdict}: {prefix}{description}", flush=True)
                if verdict in counts:
                    counts[verdict] += 1
    if arguments.record:
        write_baseline(arguments.baseline, {scenario: baseline.get(scenario, {})
                                            for scenario in all_scenarios})
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"scenarios={len(scenarios)} cpu_seconds={usage.ru_utime + usage.ru_stime:.0f}",
          *(f"{verdict.lower().replace(' ', '_')}s={count}" for verdict, count in counts.items()))
    sys.exit(1 if counts["REGRESSION"] or counts["ERROR"] else 0)


if __name__ == "__main__":
    main()
