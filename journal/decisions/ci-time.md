# CI time

## Problem

A cold release build with ctest took 38 CPU-minutes and the linters 42, before ASan and the fault
tests. `.ci/run` must take under 20 minutes on 32 cores and should take under 90 on two. All figures
below are CPU time on a machine with 3 to 6 runnable threads per core, which inflates them.

## Precompiled headers

| Source | Plain | With precompiled third-party headers |
|---|---|---|
| `backend/chunk/node/chunk_copy.cc` | 7.8 s | 4.9 s |
| `host/destage/destager.cc` | 12.5 s | 9.2 s |
| `manager/volumes/volume_commands_test.cc` | 66.6 s (one run; not explained) | 13.7 s |

The two headers take 28 s to build, once for all components. With them g++ 12 reports a false
overflow in two sources, where those warnings are off. ccache needs
`pch_defines,time_macros`, which the presets set.

Not chosen: `-O1` for tests saved another 3 s on that test, but tests should run inline code as it is
shipped. Unity builds make each edit rebuild a component, and sources reuse names in unnamed
namespaces.

## clang-tidy

It matches every check against all headers of every source, and no check dominates: the largest had
8% of the time. `scripts/run_clang_tidy.py` concatenates up to 16 sources of a component that define
different names. That made about 45 runs of 275 sources, and took 16 CPU-minutes. A concatenation that
fails is repeated file by file, so a name collision costs time and never causes a false finding.

Some checks skip included files, which rules out `#include` of the sources. Six findings planted in
`src/base` were reported alike by the concatenation and file by file: use after move, a function
name, an unused function, a duplicate include, an unused using-declaration, and `0` for `nullptr` in a
header. The using-declaration could be hidden by a use in another source, so a source that does not
repeat the name is checked alone.

## Tests

ctest's 592 release tests summed to 388 s. A process start takes about 20 ms, or 12 s in all, so one
process per test stays: it isolates the probe counters. The etcd tests take 5 to 16 s each, but wait
for elections and overlap with other tests, so their timeouts are unchanged.

## Idle cores

A run on 32 cores took 797 s, and about 900 s (summed) of real-process tests were still to come.

| Stage | Time | Finding |
|---|---|---|
| Builds and lint | 259 s | They use every core |
| ASan unit and simulation tests | 116 s | One backend test ran 40 seeds in 122 s; the next longest took 40 s. It is now 8 tests, and its branch count runs only in the release build |
| Real-process tests, 8 workers | 374 s | pytest-xdist hands out runs of consecutive tests, and the longest came last in a run. `even_scheduling.py` queues two tests for a worker and starts those with clusters first |

Not chosen: more workers, or the ASan build and lint at low priority beside the real-process tests. The
overlap would save up to 160 s. The tests do pass beside builds, but the build writes to the disk whose
stalls had just failed a test, and a few passing runs cannot show that a rare failure stays as rare.

## Overlap after all

A later cold run took 1,611 s, about 400 s of it probably in one hung test: the release build 259 s, its real-process tests
about 370 s, lint 87 s, the ASan build 168 s and TSan, mostly its build, 39 s.

| Option | Measured on a busy machine | Decision |
|---|---|---|
| The project's base and Protobuf headers in the precompiled header | 10.8 s for 12.8 s (`lease_session.cc`), 4.6 s for 5.4 s (`chunk_copy.cc`) | No: each edit of one would rebuild everything |
| `-O1`, `-g0`, ccache's depend mode, a larger compiler heap | 17 to 24%, 2 to 6%, no gain, 3 to 7% | No |
| The sanitizer builds and lint at idle priority beside the release's real-process tests | Up to 290 s, computed from the stage times. A whole run from an empty ccache then took 725 s | Chosen, from 16 cores |

The release build has no single cause: most of about 500 sources take 5 to 20 s, in `lease_session.cc` 46% of it in code
generation. What changed the earlier decision on the overlap is evidence: the runs of [flaky-tests.md](flaky-tests.md) mostly had
compilers beside them at a load average of 20 to 120 on 32 cores. On two cores of that machine, with one worker, the integration tests
passed in 1,135 s and the fault tests in 1,377 s.

## Order of ctest

ctest knows durations only from an earlier run in the same build directory, and CI has none. The release
stage took 65 s for 687 s of tests on 32 cores, because a test of 48 s started as number 961 of 1,174. The
ASan stage took 131 s for 3,104 s. `tests/simulation/test_costs.cmake` now starts the longest tests first,
which can save up to 17 s and 34 s; the gain was not measured.

## ThreadSanitizer

The worker thread and event loop tests are clean, and build in 95 CPU-seconds as `thread_test`. The
admin tests, with their component instrumented and Debian's gRPC not, pass but give 959 reports; the
most frequent are in gRPC, Abseil and `operator delete`. They were not examined one by one. The admin
server and the etcd client therefore have no TSan run.

## Packages

In a minimal Debian 12 from `debootstrap`, `scripts/build` installed its packages and built, with a
warm ccache, and `cluster up` reached health `ok`. etcd's service was disabled and not running. That
chroot has no init system, so stopping a service that systemd has started was not exercised.

## Concurrent stages

With stripes a cold run took 2,378 s. Under ASan the simulations take 6 to 12 times their release time.

| For `stripe_repair_test` (1.2 CPU seconds in release) | CPU seconds |
|---|---|
| ASan with `-Og` | 14.9 |
| With `-O1` | 14.1 |
| Without allocation stacks | 13.1 |
| And with a quarantine of 16 MiB | 15.5 |

None was worth its loss. Instead the fault tests run beside the integration tests, and the sanitized simulations and lint beside the sanitized real-process tests.
ASan runs 100 of the 300 random scenarios and omits the check that a seed repeats; the release build runs all of them.
At a load average of 130, the managers suspended the FUSE drives of `test_power_loss.py` as slow, and it timed out.

## Forty seeds in one process

On a machine that ran a second CI beside it, the two `RandomServerFaultsTest.ResultsMatch*` cases took 1,007 s and over 1,200 s under ASan, which is ctest's timeout, and ended that stage alone.
They take 40 to 50 s in the release build. ASan now runs the same 80 runs as ten tests, and only the release build counts their branches.

The rate scenarios on many seeds cost about 50 CPU-minutes, and the release ctest takes 237 s with them. The previous release is built and tested beside the integration tests.

## Over 40 minutes

A cold run of 98acf307 took 2,463 s, and all cores are busy throughout, so only less work helps. In a warm run the sanitized unit and simulation tests summed to 24,200 s, against 9,000 s in the release build.
A profile of one is flat: 63% instrumented code, 25% ASan's allocator and 2% UBSan's runtime, so no option of the sanitizers gains much.

ASan now runs 50 instead of 100 random scenarios, 20 of 40 seeds of the server faults and 3 of 8 of the nearly full cluster. It omits 13 long rate scenarios, each of which has a sibling in its suite that stays.
Those took 5,200 s of that run, or 2.7 minutes of 32 cores. **The cost:** a memory error that only those seeds or scenarios reach is not found. The release build still runs all of them.
