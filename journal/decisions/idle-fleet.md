# Work only for changes

By extrapolation from 960 hosts, three managers would be overloaded by the polls of 5,000 hosts, `status`
would call 15,000 shards, and the sweep would read 35 GB/s of checkpoints.

## Method

`twinblk_simulate_fleet steady steady steady --measure-cpu --hosts 400 --rack-hosts 10 --storage-nodes 12
--rack-storage-nodes 2 --volumes 28000 --background-iops 0.005 --observed-volumes 1` charges each manager
its real CPU time, without TLS or system calls. The machine was busy, and unchanged code varied by half.
Each cell has three successive measurements of one run.

| | Before | Short polls and summaries | Also the index of each host |
|---|---|---|---|
| A manager's thread without commands, % | 5.8, 4.8, 5.3 | 3.5, 2.5, 2.7 | 3.4, 2.7, 2.8 |
| `status`, ms | 374, 348, 229 | 165, 122, 103 | 199, 189, **21** |
| The slowest page of `volume list`, ms | 48, 48, 49 | 44, 43, 42 | 48, 61, 52 |

The first two calls of the last column presumably reached managers without an index. In another run the
first call took 208 ms and the tenth 17 ms (`later_status_s`), which extrapolates to 210 ms for 350,000
volumes, without their storage nodes.

In `FleetScaleTest`, a poll with 60 known volumes costs both sides 34 µs, and one without them 4 µs.

## Polls

The plan was one long poll for each process. It was not built:

- A manager takes a process for ended if it sends nothing for 1.3 s (I25), and a node must show its
  position within 2.5 s of a new term. A poll that waits on a manager without power does neither, so the
  node would have to ping every second anyway.
- Shards share nothing, and each has its own journal and position.

So each shard still polls every second, but the manager compares one revision instead of all its records.
The first design took the digest of the known revisions after applying a response. A record that had
arrived by another call meanwhile would then count as compared, so the digest is that of the request. A
change thus costs two complete polls.

**The target of 25% at 5,000 hosts is not reached.** The figures above extrapolate to about 35% for hosts of
one shard, without the kernel. What remains is the number of calls: each shard and back thread also polls
the group table, and each manager polls every storage shard four times a second. Those need one call for
each process, and so a way for its shards to share an answer.

## Summaries

| Question | Chosen | Rejected |
|---|---|---|
| What a poll carries | A digest of the served volumes, two totals and one flag. Anything unusual makes `status` ask that shard, so `assess_volume()` stays the only judge | Whole reports: 350,000 a second |
| A summary's age | From the manager's previous response | From its arrival: a manager that resumes after a pause reads the polls of hosts that have since ended |
| Small clusters | They ask every shard, so `status` stays exact below 128 nodes | One path for all: a host that has just died would be `ok` for 2.5 s, to save 10 ms |
| Matching the records | An index for each host, computed again after a change | One scan for each `status`: the cache misses of the records were three quarters of its time |

The first `status` of a manager, and the first after any node's record has changed, still reads every
record, in slices. Each also visits all volumes for their totals and master keys, and polls every storage shard. The
target of 200 ms at 350,000 volumes is not shown. A page of `volume list` still calls the hosts of its volumes.

The scan for recoding now continues for 4,096 volumes at a time, since nearly all would be in its work set.
The survey of waiting data selects its shards by host.

Each of these faults fails a test of `shard_summary_test.cc`: the age from the arrival, ignored findings,
ignored records, and a poll that never reports a change.

## The sweep

A holder deletes its own garbage, so a server needs a volume's checkpoint only after a new epoch, after its
own start, or if it has missed a deletion. A later checkpoint of a swept epoch is now loaded only after 100
times its cost times the number of volumes. That is a few seconds in a small cluster, and the limit of 30
days with 150,000 volumes of 50,000 stripes. By calculation the 35 GB/s become 0.4; this is not measured. A
restarted server still makes one pass at the full rate.

Not done: a bound on a server's connections, and batches of root commits.

## A test at its limit

After these changes `RemirroringOfTwoLostHostsSparesOtherVolumes` failed on its seed, with a `write_p99_ratio`
of 2.12 against 2. Seeds 1 to 8 suggested a cause (mean 1.81 against 1.59 without the changes), but 20 further
seeds did not (1.74 against 1.72). Each side exceeds 2 for one of the 28 seeds. The test is unchanged, and why
a single window of 100 ms can be that slow is unknown.
