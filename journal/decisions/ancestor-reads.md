# Reads through a chain of ancestors

## Problem

A cold read of a clone asked each ancestor's map in turn. Each step opened a store, armed two timers, ran about ten
coroutines and decoded a leaf: 6 to 15 µs. Through 16 ancestors a read cost the back thread four to ten times a plain one. The target was 1.5.

## Options

| Option | |
|---|---|
| The owner's depth for each block, cached at the top of the chain | One lookup. But a flatten of any ancestor changes the depths, and chains with a common ancestor share nothing |
| A synchronous lookup in each layer's cached leaves | No new state, but production caches 6% of the leaves, and a leaf takes 10 bytes for a block |
| **A bit for each block, in each layer** | Chosen. 16 hash lookups, shared by all chains. A snapshot never changes, and flattening adds only copies of the parent's blocks, so nothing invalidates it |

Only the chosen one was built. A region of 16 MiB is loaded in the background at its second read, so a single read of a large image costs nothing more, and
no read waits for it. A layer without a parent has no bits, so a plain image is unaffected.

The skipped layers were also those that noticed a dropped ancestor. So a read that fails below is repeated through every layer, and one that stalls
reloads their roots. `AncestorReadTest` fails without the first rule, and if stored zeroes count as unwritten. No test needs the second: it matters
only while the dropped ancestor's own root is unreachable, and the simulated clusters keep all roots on the same drives.

## Result

`bench/cliffs.py clone-chain`, on four CPUs of a busy machine, in µs of the back thread:

| | Plain | 1 ancestor | 16 ancestors | Ratio |
|---|---|---|---|---|
| 98acf307 | 25 | | 260 | 10.3 |
| With the bits | 39 | | 86 | 2.2 |
| Again, with a longer warm-up | 50 and 41 | 76 | 68 | 1.4 to 1.7 |

By CPU samples, the last row is 21, 33 and 35 µs, with the same share of the kernel in each: the reads of an image were batched less.

**The target of 1.5 is not shown**, and no run had an idle machine. The depth no longer matters. The rest is the path of any snapshot's read, which watches for a newer root.
