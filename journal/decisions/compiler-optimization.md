# Profile-guided and link-time optimization

## Problem

About 40% of a shard's work is twinblk's own code, with a [flat profile](shard-cpu-time.md). The guess was that it misses the instruction
cache, and that the compiler would take 10% off the whole shard. **It gained nothing measurable, and the build was removed.**

## The build

Commit 95041e54 has `scripts/build-optimized`. With g++ 12 it instruments the 280 sources that serve I/O, runs the full host's mix for 10 s over each
protocol on a local cluster, and compiles them again with `-fprofile-use -flto`. That took 180 s on 32 cores, after the release build's 199.

- ccache made the sources' paths relative in one stage only, after which no profile matched. Those targets had to bypass it.
- Polling dominates the counts, so the thresholds for hot code were lowered.
- The counts differ between runs, so the program is not reproducible, and the tests would not have run on it.

## Result

```sh
bench/performance.py efficiency --duration 4 --summary --cluster-options '--hosts 2 --host-shards 1' \
  --bench-options '--volumes 1 --queue-depth 128 --zipf 0 --working-set 1GiB --warm-up 3'
```

Three alternating runs on a dedicated 32-core machine without AVX-512. The volume's shard was 99% busy in all.

| One volume through one queue | Writes a second | For each core of the hosts |
|---|---|---|
| Release | 97,346; 100,752; 82,603 | 38,041; 38,870; 33,647 |
| Optimized | 96,907; 98,563; 81,117 | 37,943; 38,637; 34,328 |

That load runs each function for about 14 requests in a row, so it has few instruction misses to remove. In the
[full host's runs](read-cache-misses.md#saturated-shards) the optimized program also had more cache writers, and served the same rate
while it wrote more. A gain of a few percent there is therefore not excluded. The measured build suppressed warnings, so only a smaller build of three
components showed that the profiles match. clang and link-time optimization alone were not measured.

**One volume therefore reaches about 100,000 writes a second, and the target of 150,000 is missed.** Its back thread is 87% busy at that rate, so both threads
would have to shed a third. On the shard, in one profile on a busy machine, sends and their encryption take about a quarter, fetching and encrypting the
requests a fifth, destage a sixth, and the dirty index and the span's index a tenth.
