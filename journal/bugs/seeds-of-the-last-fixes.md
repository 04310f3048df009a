# Eight of 19,000 seeds, and two tests with another seed, failed without wrong data

**Found by** the simulator, with seeds 7000001 to 7009000 of 19871c9e, and 8000001 to 8010000 of 286de87f, whose code is that of 38b6b234. Two more, 7005286 and 8008183, exceeded their real-time limit at idle priority, and pass alone.
Each seed was repeated on its own commit, with added logging. Any change of the code gives a seed another schedule, so the tests are directed ones.

| Seed | Failure | Cause | Result |
|---|---|---|---|
| 8009216 | The health stays `degraded` | Drives that had only been absent [relapsed for ever](healthy-drive-suspended-repeatedly.md) | Fixed. The seed passes with that change alone |
| 7001534, 8008222 | The health stays `critical`, and advises `node abandon` | One drive was corrupted. Before its repair, an empty duplicate of another node joined groups and vanished. That is the loss of two of three members, and the advice is right | The fault injector assumed that such a duplicate destroys nothing. Within the failure model, it no longer starts one while another storage node is damaged |
| 8004569 | The same | Two exchanged disks were evicted, and [the last member was destroyed](last-root-member-is-provisional.md#the-last-member-is-destroyed-open) before they returned | Open, with an expected failure |
| 7007230, 8005383, 8006638 | 12 KiB to 24 MiB stay stored after every volume is deleted | All remaining units are of one volume, deleted less than a second before most drives were wiped. Its tombstone was lost before another server had learned of it | Open, beyond the failure model. `VolumeIsFreedIfItsTombstoneIsDestroyedAtOnce` is the expected failure |
| 7001668 | A volume makes no progress | By the order of events, its witness was an empty duplicate of a host. Both copies crashed, and the duplicate never returned | The documented wait for `--accept-rollback-risk`, which the simulated operator does not use there. Unchanged |

The first guess for 7007230 and 8006638, a volume whose root was destroyed before its deletion, was wrong: those volumes are freed.

**Rejected on paper, for the tombstone.** A server could delete the units of a volume that no root group lists and that a manager calls deleted. A deletion would then rest on etcd alone, which can be rolled back (B7).

## `TWINBLK_TEST_SEED=7351`

Two of the 1,130 tests that read that variable failed.

| Test | Cause | Fix |
|---|---|---|
| `SnapshotTest.DetachedVolumeWithABacklogNeedsNoHost` crashed | The log was empty at the detach, so the seal removed the fragment that the test indexed | It holds destage until there is a backlog. It passes with 7351 and 1 to 25 |
| `ConversionTest.AbandonedRefusalReleasesAnObjectThatIsNoAncestor` | A product bug. A manager read the unlisted ancestors only before the conversion's end, so one that had not ended it released no unlisted object. A storage node that returned later kept those chunks | Every manager reads them. The test now also restarts the managers, which failed with the default seed too |
