# Independent tests of spans, runs, heartbeats, attaches and backup schedules

Three independent testers (models) had 25 to 55 minutes each, on real processes and four CPUs of a busy machine. Each showed that its checker can fail. **None found lost data or a wrong read.**
Their scripts are under `cd43a031/` in `bugs/reproducers.tar.xz`.

| Subject | Commits | Load |
|---|---|---|
| Spans, the map's runs, the backend's calls, the log and the cache | About 5b41477d, and a18301bc | 32.7 million NBD requests, with 145 kills or power cuts, 71 failovers, 83 snapshots, 67 clones and 48 steps of upgrades and rollbacks |
| Failure detection and links | a18301bc, and one run with the first fixes | 216 rounds of faults on 2 to 6 hosts, and 704,000 requests |
| Commands, polls and backups | cd43a031 | 1,699 attaches with 23 kills and 9 rollbacks of etcd, and 592 scheduled backups |

## Finds

| Symptom | Cause | State |
|---|---|---|
| **A volume was refused** if its owner paused for 1.1 s and then died, and its mirror crashed 2.5 s later. A regression | The takeover waited for three times the holder's last reported scheduling delay, even if it was dead | Fixed: an answer defers it for at most 1.5 s. `EarlierPauseOfADeadHolder*` fails without that. Its first two versions passed without the fix, because the mirror never received the report |
| A mirror behind a policer was never replaced. A regression | The comparison's probes fitted the limit, while records waited for retransmissions | Fixed, but it takes 2 to 5 s instead of 0.19 |
| Before finalization, a host that was once slow stayed so. A regression | Its latency had no age | Fixed |
| A mirror's pause and then a hung local device stalled writes for 3.3 s | Both hosts had the same penalty, and the local one won | Fixed |
| With the owner's link full and a queue of 200 ms, a paused mirror stalls writes for 1.1 to 1.8 s, against 0.5 to 0.8 | The confirmation of the silence waits in the same queue | **Open** |
| A merge of the map's runs did not yield (by reading) | Its slices were limited only by the overlay | Fixed |
| A backup with a damaged index stopped its schedule's pruning for good | The run ended at the collection's error, before the prune that would have deleted that backup | Fixed. `BackupWithADamagedIndex*` failed without it. A damaged manifest never expires, so its volume's space waits for `backup delete` |
| A storage node's drain waited 9 s for a paced span (once) | Only a host's drain ends the pauses; by reading, the wait can reach 240 s | **Open** |

The detector's tester confirmed its four fixes with its own scripts. No soak ran on the final commit.

## Leads and gaps

- A holder sends each deletion once, and the sweep skips a checkpoint of the same epoch for 39 hours at 70,000 volumes, even on a full drive. Deletions that all members miss would keep their space that long. Paused storage nodes did not reproduce it.
- Two batches of writes took 8 to 10 s on a limited link with another fault, and one hung mirror stalled writes for 1.9 s after repeated hangs. The causes are unknown.
- A dirty budget that shrinks during a long span may stall writes. A peer that always lags may starve another's comparison.
- Not tested: vhost-user, spans near their limits, network jitter, finalization under load with the new detector, S3 under faults, clock jumps, more than 256 queued commands, and attaches between mixed releases.
- The lease that an attach grants has no model check, and the messages of `lease_grant.proto` and `host_poll.proto` have no fuzz target.

## Seeds

At 2e971eb0, 5 of the 20,000 seeds from 7200001 fail, none with wrong data; 38b6b234 failed 8 of 19,000. They were not diagnosed, so it is unknown which are new.

| Seed | Symptom |
|---|---|
| 7201424; 7219465 | 8.7 MB; 12 KB stay allocated without any volume |
| 7205956 | A volume's check does not finish in 60 s |
| 7206368 | A volume's I/O makes no progress for 120 s |
| 7212033 | The health stays `critical` after `node abandon` |
