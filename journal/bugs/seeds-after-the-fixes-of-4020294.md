# Four of 2,000 new seeds fail

`twinblk_simulate --first-seed 3100000 --seed-count 2000` ran on the merged fixes of 4020294. No seed returned wrong data. Five of 6,000 had failed on 4020294.

| Seeds | Failure |
|---|---|
| 3100174, 3101370, 3101840 | A volume whose root or map is lost cannot be detached, because its previous host cannot be fenced. So it cannot be deleted |
| 3100287 | A volume is refused for a rolled-back root, where the checker permits only a missing one |

The first three have [two causes](refused-volume-cannot-be-detached.md).

3100287 was the checker's error. storage0 was paused and evicted at 15.7 s, the three other nodes were wiped at 17.6 s, and the operator abandoned them. The only surviving root
was thus below its anchor, and the refusal is right. The checker now accepts that refusal only once the seed has wiped at least two storage nodes for a `node abandon`.
