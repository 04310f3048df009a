# Whole-cluster simulation

The protocols must keep their promises under combinations of faults that a test of real processes
reaches too rarely and cannot repeat. The simulator has to find such bugs, and show that it can.

## The history checker

| Option | Assessment |
|---|---|
| A model with one expected value for each block | Cannot judge concurrent requests or writes with an unknown outcome. Not built |
| An interval test for unique values, for each sector | Polynomial, but zeroes are not unique and a torn block passes. Not built |
| A search for a sequential order, for each block | Exact for partial writes and zeroing, but exponential in the worst case. Chosen |

Two rules prune the search: a matching read is placed at once, and a write is never placed where it
destroys data that a remaining read observed. The checker's unit tests, which include 10,000
requests from 12 concurrent clients on one block, take 40 ms.

A wrong guess: an unacknowledged write of an ended session first had to take effect before the next
session's first request *completed*. That let the write appear just after that request. Two unit
tests showed it, and the bound is now the request's start.

## Workload

A request takes about 300 µs and a fault comes about once a second, so a sparse workload would rarely
have a request in flight at a fault, and a dense one would be too slow. Guests are therefore mostly
idle, and start a burst just before each fault. A seed has about 550 requests and 22,000 events in
19 virtual seconds, and takes 56 ms of CPU time.

## Results

Seeds 100,001 to 200,000 at commit 99c0420 took 454 s with 24 workers on a heavily shared 32-core
machine. They made 55 million requests. Two seeds failed, both with the last bug below. Earlier runs
found the others.

| Bug | Failing seeds |
|---|---|
| The first attach after a host lost power reported it as unreachable, because the manager used a dead idle connection | 7 of 200 |
| A drain never finished if the node was the target of a rebalancing move | 3 of 12,000 |
| Detach succeeded while the old host, cut off from the managers only, still acknowledged writes | 1 of 12,000 |
| A restarted host exported an earlier attachment from a lagging manager cache, so its guest received `kFenced` | 2 of 100,000 |

Two kinds of failure were errors in the fault model. Corruption of both log checkpoints needs an
operator to replace the device. And a destage does not end the damage to a corrupt host: the open
fragment still names it, so a crash of the other copy is a second failure (I9).

## After rate control, the hole cache and the read cache changes

Seeds 200,001 to 300,000 ran on idle 8-core virtual machines, at about 75 ms of CPU time each.

| Commit | Requests | Failures |
|---|---|---|
| 3f0b310 | 54.8 million | 2, neither in a history |
| 52eba55 | 54.9 million | 0 |

Both failures were wrong expectations, so 52eba55 changes the simulated operator and not the product.

| Seed | Failure | Cause | Replacement |
|---|---|---|---|
| 200606 | No progress for 120 s | Two hosts, one of them without a cache device. Since 862ac22 the test required writes before the device was replaced, but I1 forbids them | The device is replaced first only if fewer than two racks are intact. Progress is still required |
| 257779 | A drain answered `no node named storage5` | The node was 1.7 s old and had not registered during a metadata fault. Health is `ok` without an unregistered node | The operator waits for the registration. A node that never registers still fails the seed |

A second model checked both corrections and found them as strict for what is promised. It noted that
the early replacement trusts the host's own report of two invalid checkpoints, and that it adds 3 s to
the progress timeout of those seeds. No test asserts that a host with no second rack acknowledges
nothing while it destages from one copy; the lease transitions reject a fragment with one copy.

## Invariants broken on purpose

Each row is one change to the production code, run with seeds 1 to 1,000.

| Invariant | Change | Failing seeds | Found by the history check |
|---|---|---|---|
| I2 | Acknowledge after one copy | 194 | 194 |
| I2 | Do not sync log writes | 132 | 83 |
| I5 | Ignore the fence epoch | 15 | 14 |
| I5 | Ignore the incarnation | 25 | 1 |
| I6 | Do not wait for the old lease | 5 | 5 |
| I6 | The lease never expires | 9 | 9 |
| I6 | The owner's lease is 10% longer than the grant | 1 | 1 |
| I6 | A restarted grantor assumes no outstanding lease | 0 | 0 |
| I7 | List records beyond the seal | 0 | 0 |
| I9 | Trust one restarted copy | 13 | 13 |
| I9 | A new or old device keeps its generation | 19 | 19 |
| I11 | Detach does not wait for the seal | 2 | 2 |
| I13 | Storage does not sync data | 54 | 0 |
| I14 | A late block replaces a newer one | 3 | 3 |
| I15 | A replica serves reads before it has caught up | 27 | 27 |
| I16 | A replica accepts a write with an outdated map | 176 | 176 |
| I17 | The log does not verify data | 2 | 2 |
| I17 | A storage node does not verify data | 0 | 0 |
| I19 | A raced fill is kept | 2 | 2 |
| I19 | A cache slot may change during its read | 0 | 0 |

The four undetected changes were not analysed further. A second defence probably hides some of them,
such as the host's own verification of backend data, so they need component tests. Several changes
fail only 1 to 3 seeds in 1,000, so the 200 fixed seeds do not replace a large run. `invariant-mutations.md`
has the later, complete table.
