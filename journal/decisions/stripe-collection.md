# Garbage collection of stripes

The targets, for uniform random 4 KiB writes under 8+3, are 0.5 device operations and 18 KB of device bytes for
each write, and 2.1 raw bytes for a live byte, or 1.55 at rest.

## Measurement

`StripeCostTest` counts on the fake store, so it leaves out the drives' own metadata. An operation is one
contiguous access of up to 128 KiB to one unit. Stripes have their real size, and the volume is scaled down to
1 GiB. A commit and a checkpoint interval cover the shares that they do of 500 GB. The map cache is empty, which
is worse than the target's fifth. Each figure is from one overwrite of the volume's size, after three.

```sh
TWINBLK_WARMUP_COUNT=3 TWINBLK_BLOCK_COUNT=262144 build/release/stripe_volume_test --gtest_filter='*Cost*'
```

*Uniform* is a dense volume. *Skewed* sends nine writes in ten to a tenth of the blocks, which are scattered
over 8 TiB. Cells are operations / KB for each guest write.

| The chosen design | Uniform | Skewed | Raw when busy, highest | At rest |
|---|---|---|---|---|
| 1 GiB | 0.27 / 16.9 | 0.21 / 12.3 | 2.09 | 1.52 |
| 1 GiB, after eight overwrites | 0.28 / 17.0 | 0.19 / 11.7 | 2.09 | 1.51 |
| 8 GiB | 0.27 / 17.5 | 0.21 / 12.8 | 2.09 | 1.52 |

The bytes grow a little with the size, and 500 GB was not measured. Its margin to 18 KB is probably small.

## Which stripes

The score is the fraction of raw bytes that a stripe frees, times a power of its data's age, over the fraction
that it copies. Counting raw bytes makes padding and needless replication look like garbage, so they need no rule
of their own. It also makes coded stripes unprofitable while only replicas can be written (B8).

| Power of the age | Uniform | Skewed |
|---|---|---|
| 0: greedy | 0.27 / 16.0 | 0.30 / 23.3 |
| 0.5: the first guess | 0.27 / 16.3 | 0.26 / 15.1 |
| **1** | 0.27 / 16.9 | 0.21 / 12.3 |

Real traffic is skewed, so the linear age wins, although the target measures the case that it makes worse.
The age later [became the stripe's own](back-thread.md), which at 8 GiB gives 16.3 KB for uniform writes and leaves 12.8 for skewed ones.

Relocated blocks never share a stripe with the guest's. A round also orders its victims by age, and sorts eight
stripes' blocks at a time by address. The order by age changed nothing at 1 GiB, where a round is hardly more than
one such group. Its gain for large volumes is unmeasured.

## How to read a victim

Live blocks alternate with dead ones. Reading across a gap saves an operation and costs bytes. The remaining
tables use the power 0.5.

| Longest gap that is read, in pages | Uniform | Skewed |
|---|---|---|
| 0 | 0.55 / 14.7 | 0.47 / 13.9 |
| 1 | 0.37 / 15.4 | 0.33 / 14.4 |
| **2** | 0.27 / 16.3 | 0.26 / 15.1 |
| 4 | 0.20 / 17.6 | 0.21 / 16.0 |
| Any | 0.19 / 18.8 | 0.18 / 18.0 |

Each extreme misses one target.

## How often to checkpoint

| After this share of the live blocks | Uniform | Skewed | Raw when busy, highest |
|---|---|---|---|
| 1/16 | 0.25 / 14.7 | 0.24 / 13.3 | 2.12 |
| **1/64** | 0.27 / 16.3 | 0.26 / 15.1 | 2.09 |

Rarer checkpoints save map bytes, but find garbage later, and would leave 7.6 million entries of a 500 GB volume to
replay.

## Two bugs with a fast writer

The cost test pauses between commits, and hid both. `GarbageStaysBoundedUnderAWriterThatOutrunsTheCheckpoints`
fails without either fix.

- An urgent checkpoint preceded collection. A writer that commits enough during each checkpoint made the next one
  urgent, so nothing was ever collected. The two now take turns. While the garbage is 10 points and 16 stripes
  above its allowance, the guest may write half of what collection frees.
- That was not enough: the raw size still passed four times the live size. Overwritten blocks count as live until
  a checkpoint, and the only limit was 3 million entries, far more than a small volume has. Commits now wait at
  four times the volume's own checkpoint threshold.
