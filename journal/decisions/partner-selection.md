# Choosing partner hosts

## Problem

Each host needs about 16 hosts in other racks to mirror to. Stateless managers must agree on the set,
it must barely change when a host joins, and the number of hosts that share data with one host must
be bounded: that number sets the chance that two simultaneous deaths hit both copies of something.

## Options

All use rendezvous hashing with a score that is symmetric in the two hosts. "Mutual" is the share of
choices that the chosen host returns. The time is for all 2,400 hosts after a membership change, on
one core of a busy machine (`manager_test --gtest_filter='*PartnersAreSpread*'`, single runs).

| Option | Mutual: 3 racks of 40 / 10 / 60 | Most hosts that mirror to one | Partners per host | Time |
|---|---|---|---|---|
| The best host of every rack before the second best of any (commit 8826621) | 83% / 69% / 77% | At most 32 | 16 | 0.61 s |
| The lowest scores, at most one more than an even share per rack (commit 7e6d5d8) | 85% / 82% / not recorded | 33 or more | 16 | 0.11 s |
| The same, keeping only mutual choices, and filling up to 8 (chosen) | 99% / 99% / 99% | At most 19 | 8 to 16, mean 13.7 | 0.16 s |

The wrong guess was that a symmetric score makes the relation nearly symmetric by itself. The number
of pairs below any threshold is Poisson distributed, so among 2,400 hosts some are chosen twice as
often as they choose. Keeping only mutual choices removes that tail, and costs nothing extra because
every host's preferences are computed anyway.

A global greedy matching would give exactly 16 each, but one change can then move pairs anywhere in
the fleet. It was not built.
