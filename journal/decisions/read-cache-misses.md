# Why a full host misses 22% of its reads, and what would write less

## Problem

In `full-host-large` the read cache misses 22% of the bytes, where the model of the backend has 11%, and it issues a third of the
device writes. **No change below was kept.**

## Method

A temporary model replayed the scenario's 30 volumes at a quarter of its size through the real `CacheIndex`, with a log in front and
contiguous backend runs behind it. With the scenario's settings it fetches 21% and issues 25,600 cache writes a second, like the real host.
Each row is one seed. The cost is an estimate of the host's CPU time in ms a second: 5.5 µs for a cache write, 5 for a cache read, 15
for a call to the backend and 8 for each run that it reads.

## The misses

| Part of the bytes that are read | % |
|---|---|
| In the log | 30 |
| Blocks that the run touches for the first time | 7 to 9 |
| Other misses | 8 to 10 |
| Hits between two misses, which are fetched with them | 3.5 |

- **The first guess, a cache that is still cold, was wrong.** It is 98% full after 130 of the 160 s of warm-up, and the misses are the same after 400 s.
- Only 14% of the requests miss, which is 2,100 calls and 3,800 runs a second, or about 0.06 cores.
- **Space matters more than any policy.** With spans of 12 s, a cache with 75% of the device fetches 18%, and one with 50% fetches 28%.
  So a larger log costs hits, although it serves half of the reads itself.

## Options

Spans last 8 s, the cache has 65% of the device, and an update comes one span after its span's end, which favours the last two rows.

| Each by itself | Fetched | Calls; runs | Cache writes; their blocks | Cost |
|---|---|---|---|---|
| Unchanged | .236 | 2,597; 4,648 | 19,472; 41,118 | 213 |
| An update counts as a hit | .228 | 2,394; 4,437 | 21,294; 41,898 | 220 |
| A written block that is not admitted leaves a ghost | .239 | 2,643; 4,713 | 19,037; 40,053 | 211 |
| A written block is admitted only if it was in the main queue | .238 | 2,679; 4,701 | 18,274; 38,430 | 207 |
| An update drops a block that is still in probation | .253 | 2,779; 4,946 | 21,553; 38,166 | 233 |
| At most 2 hits are fetched with their neighbours, instead of 7 | .220 | 2,726; 4,489 | 19,466; 41,108 | 215 |
| None is | .201 | 3,243; 4,423 | 19,466; 41,103 | 225 |
| An extent that is dirty again is dropped instead of updated | .240 | 2,680; 4,727 | 17,634; 35,243 | 206 |
| It keeps its entries without data (a bound; the index has no such state) | .233 | 2,560; 4,601 | 16,562; 35,473 | 196 |

The best row saves 0.35 µs of a request's 50, before a lookup in the dirty index for each extent. In this load every access to a
block is a read with a probability of 0.3, whatever came before, so no history can tell which update will be read. An update that is dropped
saves 5.5 µs and costs about 0.3 × 26.

## Headers of 512 bytes

They would take the cache bytes for a guest byte from 3.3 to about 2.7, and were not built.

- They save no device operation and no CPU time, which are what limits a host.
- Records would no longer be aligned to 4 KiB. Each commit would end inside a page that the next one continues. A drive that maps 4 KiB
  units writes that page twice unless its buffer merges them, and drives with 4 KiB sectors cannot do it at all.
- The emulated drive counts bytes, so it would show the gain whether or not a drive's wear falls. That needs a real drive's count of flash writes.

Load shares the headers: one run on a busy machine, whose shards were saturated at 60,000, had 2.7.
