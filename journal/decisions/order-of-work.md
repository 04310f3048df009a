# The order of a shard's work

## Problem

After [the short write path](write-path.md), the full host's 4 KiB write took 66 to 72 / 231 to 260 µs (p50 / p99),
against a target of 60 / 200. A fourth shard had not lowered the p99, and the profile was flat. The plan was to move
large transfers off the shards, since that is what the model needed.

## Method

A temporary tracer recorded the time stamp counter at each change of a shard's work, and at six points of each 4 KiB
write on both hosts. All processes share that counter, so each write's latency divides exactly into the pieces that ran
on the thread that it was waiting for.

Benchmark machines differ by more than these changes do: the same code gave a p99 of 211 to 275. So the variants were
switches in one binary that all threads changed together every 0.22 s, in runs of 25 to 70 s. A variant's figure is then
repeatable to about 5 µs. All figures are Zen 3, tmpfs and vhost-user.

## Where the time went

| Piece | Share of a shard | Mean, µs | In a median write, µs | In one at p98 to p99.5 |
|---|---|---|---|---|
| `send` of appends | 9.8% | 10.2 | 15 | 36 |
| `send` of acknowledgements | 9.3% | 9.0 | 14 | 33 |
| `recv` and decryption | 7.8% | 3.9 | 10 | 33 |
| Parsing and verifying an append | 3.3% | 2.9 | 4 | 18 |
| Admitting a write | 2.9% | 2.6 | 3 | 15 |
| Starting a read | 3.2% | 6.9 | Below 3 | 13 |
| All large transfers and destage | 13% | 4 to 16 | Below 3 each | Below 4 each |

The tail consisted of other small writes, not of background slices, so the plan was wrong. A slow write met about five
sends where a median one met three. About 1% of a shard's time is in pieces above 60 µs. They are spread over all kinds in
proportion to their time, which fits the virtual machine's timer interrupt at 250 Hz. That sets a limit that no order removes.

## Options

Each table is one run. Latencies are p50 / p90 / p99.

| Variant | 4 KiB write | Large write, p50 / p99 |
|---|---|---|
| Guests' rings first, then everything that is ready | 71 / 146 / 275 | 722 / 4,003 |
| **What the poll delivered, with its batch and acknowledgements, before the rings** | 63 / 129 / 239 | 686 / 4,153 |
| That, with one send between two polls, in arrival order | 69 / 148 / 278 | 716 / 4,740 |
| One send between two polls, acknowledgements first | 65 / 134 / 266 | 708 / 4,097 |
| The first row with `sched_yield` in every 32nd idle iteration | 70 / 146 / 273 | 717 / 4,166 |
| And with `pause` in the idle loop, for a sibling hardware thread | 70 / 144 / 273 | 715 / 4,081 |
| The first row, and no background slice for 30 µs after an append was sent | 68 / 141 / 260 | 879 / 4,855 |
| The first row with background slices of 16 KiB | 69 / 147 / 274 | 874 / 6,426 |

Huge pages for the heap, without purging, took the first two rows to 66 / 134 / 234 and 61 / 121 / 210 in the next run on
that machine. The next table includes the host's heap reserve and the huge pages of its mapping.

| Variant; each adds to the previous kept one | 4 KiB write | Read, p50 |
|---|---|---|
| Guests' rings first | 59 / 121 / 211 | 15 |
| **The poll's work first** | 55 / 112 / 200 | 16 |
| **Reads wait up to 100 µs while the iteration has small writes** | 54 / 109 / 196 | 19 |
| The back thread's results wait too (dropped; the rows below include it) | 55 / 110 / 197 | 19 |
| **Few yields** | 52 / 107 / 194 | 18 |
| **A second poll between the acknowledgements and the rings** | 52 / 103 / 182 | 18 |
| Instead of that poll: **reads wait up to 400 µs, and also in the iteration after a write** | 52 / 103 / 181 | 20 |

The last two are both kept. Reads pay 5 µs at the median, and remain faster than the 37 µs of version 0.1.0.

## Result

With the other changes since 0b7ffac, six runs of 20 s gave a p99 of 173, 181, 183, 191, 208 and 231, against 1,114 to 1,491
for 5fc7dd3, which alternated with three of them. The baseline (2b07789) gave 582 / 2,884 over NBD, with its own generator and
smaller default sizes, where NBD now gives 75 / 324. [performance.md](../../docs/reference/performance.md) has the other figures.

Together, those changes cost peak throughput. In three alternating pairs, `efficiency` fell from 326,000 to 364,000 writes/s to
255,000 to 293,000, while the rate per core rose from 33,900 to 37,900 to 41,200 to 48,200. Which change costs the rate is not
known: sleeping between batches alone cost 4%. Depth 1 on the disk gave a p50 of 297 to 346 before and 317 to 358 after.

Before destage was pipelined and the latency price was capped, three of four short runs had a p99 of 60 to 640 ms, from a
backlog of the prefill. One run after those changes still fell 5 s behind. It was the first on its machine, whose memory the
hypervisor had not backed yet. That is the likely cause, since no run after touching the memory repeated it, but it was not proved.
Throughout a healthy run, every volume reports `host_saturated` although it gets its whole rate. Why the price stays above zero
there was not examined.

## Wrong guesses

- **"Strict priority between sends shortens the tail."** It lowers the median a little, but each send then carries fewer
  messages. A busy period ends sooner if an iteration finishes all that it has found.
- **"Polling siblings slow the kernel's path."** `pause` changed nothing.

## Not built

- **Acknowledgements on the reverse connection.** It would merge about one send in five, but only where two hosts mirror to
  each other and to nobody else. With 16 partners, an append and an acknowledgement seldom have the same destination.
- **Link-time optimization.** No function of the path exceeds 2% of its instructions, apart from the checksums, so inlining
  is what remains. It would lengthen the link of every test program.
