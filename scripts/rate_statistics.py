"""Compares a figure's values over several seeds with those of the recorded baseline.

A change of the schedule draws new values from the same distribution, so a rare miss can appear
although the baseline has none. A figure has regressed only if it misses its target, and so many of
its seeds are beyond one of three limits that chance cannot explain it (Fisher's exact test):
  - the target, which detects more misses;
  - the baseline's median and its worst value, which detect deeper misses and a lost margin.
It has also regressed if two seeds collapse: they miss by a factor of 2 beside a stable baseline.
See journal/decisions/rate-tests.md.
"""

import math
import statistics
from dataclasses import dataclass

# For each limit. It is low because dozens of figures vary enough to fail by chance.
SIGNIFICANCE_LEVEL = 0.0002
# Up to this p-value, further seeds are run.
SUSPICION_LEVEL = 0.25
# A value counts as beyond one of the baseline's if it is worse by over this fraction of that value.
TOLERANCE = 0.03
COLLAPSE_FACTOR = 2
# One collapse may be an old defect that is too rare for the baseline's seeds.
MIN_COLLAPSE_COUNT = 2


@dataclass
class Figure:
    relation: str  # ">=" or "<=", between a value and the target.
    target: float
    values: list[float]  # One for each seed.

    def get_sign(self) -> int:
        return 1 if self.relation == ">=" else -1

    def count_worse(self, limit: float) -> int:
        return sum(self.get_sign() * (value - limit) < 0 for value in self.values)

    def count_misses(self) -> int:
        return self.count_worse(self.target)

    def get_median(self) -> float:
        return statistics.median(self.values)

    def get_worst(self) -> float:
        return min(self.values, key=lambda value: self.get_sign() * value)


def compute_fisher_p_value(count: int, total: int, other_count: int, other_total: int) -> float:
    """The probability that chance puts `count` or more of the events into the first sample."""
    event_count = count + other_count
    combination_count = sum(
        math.comb(total, index) * math.comb(other_total, event_count - index)
        for index in range(count, event_count + 1))
    return combination_count / math.comb(total + other_total, event_count)


def compute_regression_p_value(figure: Figure, baseline: Figure) -> float:
    """Small if `figure` is worse than `baseline`. With the arguments exchanged, if it is better."""
    if figure.count_misses() == 0:
        return 1
    has_more_misses = (figure.count_misses() / len(figure.values)
                       > baseline.count_misses() / len(baseline.values))
    limits = [figure.target]
    for value in baseline.get_median(), baseline.get_worst():
        limit = value - baseline.get_sign() * TOLERANCE * abs(value)
        # A figure may lose margin above its target, as long as it misses no more often.
        if has_more_misses or baseline.get_sign() * (limit - figure.target) < 0:
            limits.append(limit)
    return min(compute_fisher_p_value(figure.count_worse(limit), len(figure.values),
                                      baseline.count_worse(limit), len(baseline.values))
               for limit in limits)


def count_collapses(figure: Figure, baseline: Figure) -> int:
    """Counts the values that miss by COLLAPSE_FACTOR, and by more than the baseline's range.

    Conditions and counts have none, because each of their rare misses would be a collapse.
    """
    if baseline.count_misses() > 0 or all(value % 1 == 0 for value in baseline.values):
        return 0
    distance = max(abs(figure.target * (1 - COLLAPSE_FACTOR ** -figure.get_sign())),
                   max(baseline.values) - min(baseline.values))
    return figure.count_worse(figure.target - figure.get_sign() * distance)


def has_regressed(figure: Figure, baseline: Figure) -> bool:
    return (compute_regression_p_value(figure, baseline) <= SIGNIFICANCE_LEVEL
            or count_collapses(figure, baseline) >= MIN_COLLAPSE_COUNT)


def needs_more_seeds(figure: Figure, baseline: Figure) -> bool:
    """Also true without a miss, if the values have moved to within TOLERANCE of the target."""
    limit = figure.target + figure.get_sign() * TOLERANCE * abs(figure.target)
    margin_p_value = compute_fisher_p_value(figure.count_worse(limit), len(figure.values),
                                            baseline.count_worse(limit), len(baseline.values))
    return (compute_regression_p_value(figure, baseline) <= SUSPICION_LEVEL
            or margin_p_value <= SIGNIFICANCE_LEVEL or count_collapses(figure, baseline) > 0)
