# Three of 2,000 seeds fail (open)

`twinblk_simulate` ran seeds 3100000 to 3100199, 4100000 to 4101199 and 4200000 to 4200599 on successive states of the fixes for roots and drives. None returned wrong data. All three pass
on 094c9aa8, where they have other schedules. The causes are from reading the logs, and none has a directed test.

| Seed | Failure | Likely cause |
|---|---|---|
| 4100661 | The health is not `ok` within 60 s | A [returning disk](returning-disks-get-writes.md) defers another rack's rebuild for a minute |
| 4200222 | A root group needs `node abandon` after all original drives have returned | Its only in-sync member was a provisional drive that vanished, and the two others are joining. A member whose node has another disk is evicted even if only a provisional one remains. The run created [a group without waiting](new-volume-waits-for-replacement.md), which may be this one |
| 4200287 | 24 KiB remain after every volume is deleted | Most drives were wiped and abandoned, and roots were rolled back. It resembles the known leak of a deleted volume with such a root |
