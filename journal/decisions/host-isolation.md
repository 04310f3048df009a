# Sharing a shard

## Problem

A heavy writer kept 4 MiB in flight in 256 KiB records, and a heavy reader had no limit at all. In
`bench/noisy_neighbour.py` the neighbours' write p99 rose from 0.3 to 2.1 ms beside the writer, and
from 0.4 to 38 ms beside the reader. The target is 1.5 times the quiet figure.

## Design

Each volume reports in its lease renewals whether it is idle, within its paid rate or above it, and
each copy answers with a window. This covers the mirror's shard with no new message, and a lone volume
gets no window. A scheduler at the copy was not built: by the time a record is queued there, it has
already used the link and been decrypted.

Reads are paced, not counted in flight. A window of 64 KiB over the backend's latency would leave the
backend idle, and the backend has its own controller.

## Results

Single runs on 20 cores of a machine whose other 12 were overloaded; the quiet p99 alone ranged from
0.3 to 1.1 ms. "Before" also predates the rate controller and the caching of destaged blocks, so the
writer's rows do not isolate the window.

| Heavy tenant | Version | Neighbours' p50, µs | p99, ms | Ratio to quiet |
|---|---|---|---|---|
| Reader | Before | 3,800 to 4,700 | 38 to 40 | 82 to 106 |
| Reader | Paced slices | 121 to 138 | 2.7 to 4.1 | 4.7 to 6.6 |
| Writer, from its start | Before | 92 to 96 | 2.1 to 2.3 | 6.2 to 7.0 |
| Writer, from its start | Window | 174 to 191 | 4.9 to 5.2 | 10 to 12 |
| Writer, from its start | Window, and destage slices limited in bytes (two runs) | 102 to 129 | 2.9 to 3.4 | 3.2 to 4.7 |
| The same | With timing instrumentation in the event loop | 233 to 244 | 5.4 to 5.5 | 5.1 to 5.8 |
| Writer, steady state | The same, with jemalloc's `background_thread` | 137 to 148 | 5.4 to 6.1 | 13 to 14 |
| Writer, steady state | The same, shards pinned to cores of their own | 181 to 187 | 5.0 to 5.3 | 9 to 12 |

The window alone made the writer's case worse. Reads of 32 KiB are not bulk transfers to the reactor,
so one destage slice of 64 small records copied 2 MiB without a poll. Slices now have a byte limit.

One binary with a switch then compared the write policies in steady state, back to back. The last row
is a separate run.

| Write policy | p50, µs | p99, ms | Ratio to quiet |
|---|---|---|---|
| No window | 106 to 114 | 2.7 to 3.0 | 5.5 to 6.3 |
| Window, in records of 32 KiB (commit edce546) | 199 to 208 | 4.3 to 4.5 | 10 to 14 |
| The same, with records spaced evenly | 156 to 170 | 3.8 to 4.4 | 6.0 to 6.6 |
| Window, in whole records (chosen) | 141 to 151 | 3.9 to 4.1 | 11 |

Small records gained nothing, and were removed. **The write window has no measured gain here, and may
cost some:** the slow backend already holds the writer to 150 MB/s. It stays because nothing else
bounds a writer with a fast backend or a large budget. That case has not been measured.

Two wrong guesses about the remaining tail were the allocator's purging and the backend thread taking
the shard's core: the last two rows of the first table. The next one is untested. Each trim releases a 10 ms burst of
writes together with a destage round, which saturates the shard for milliseconds. The budgets of
background work then grow with the length of an iteration, and a write needs several iterations on
each of two hosts.

## After the shard's scheduling changed

With pinned threads and background work only in idle iterations (`shard-scheduling.md`), the neighbours'
p99 beside the writer fell to 350 to 358 µs, 1.7 to 2.2 times the quiet figure. The longest slices left
were a 64 KiB receive (18 µs) and the checksums of a 256 KiB record that had left the processor's cache
(21 µs on average). With 16 KiB slices and checksums as background work, one run gave 244 to 309 µs, 1.6 to
2.1 times. The two changes were not measured apart, and two runs between these were lost to other load.
