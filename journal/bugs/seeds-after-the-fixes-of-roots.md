# Three of 2,000 seeds fail (open)

`twinblk_simulate` ran seeds 3100000 to 3100199, 4100000 to 4101199 and 4200000 to 4200599 on successive states of the fixes for roots and drives. None returned wrong data. All three pass
on 094c9aa8, where they have other schedules. The causes are from reading the logs.

| Seed | Failure | Likely cause |
|---|---|---|
| 4100661 | The health is not `ok` within 60 s | A [returning disk](returning-disks-get-writes.md) defers another rack's rebuild for a minute |
| 4200222 | A root group needs `node abandon` after all original drives have returned | [Fixed](last-root-member-is-provisional.md), with a directed test |
| 4200287 | 24 KiB remain after every volume is deleted | The units belong to a volume that was deleted at 10.8 s. Four of seven nodes were wiped at 18.1 s, and no drive has its tombstone at the end. It is the known leak of a deleted volume whose root is lost |
