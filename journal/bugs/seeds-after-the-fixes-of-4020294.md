# Four of 2,000 new seeds fail (open)

`twinblk_simulate --first-seed 3100000 --seed-count 2000` ran on the merged fixes of 4020294. No seed returned wrong data. Five of 6,000 had failed on 4020294.

| Seeds | Failure |
|---|---|
| 3100174, 3101370, 3101840 | A volume whose root or map is lost cannot be detached, because its previous host cannot be fenced. So it cannot be deleted |
| 3100287 | A volume is refused for a rolled-back root, where the checker permits only a missing one |

The logs of 3100174 and 3100287 show that most drives were wiped and abandoned, which exceeds the failure model. The other two logs were not read, and no cause was
traced. None has a directed test yet.
