# Eight of 19,000 new seeds fail, none with wrong data

**Found by** the simulator, with seeds 7000001 to 7009000 of 19871c9e, and 8000001 to 8010000 of 286de87f. Two more, 7005286 and 8008183, exceeded their real-time limit at idle priority, and pass alone. The causes are from the logs.

| Seed | Failure | Cause |
|---|---|---|
| 7001534 | The health stays `critical`, and advises `node abandon` | Two drives are missing at once, as in [last-root-member-is-provisional](last-root-member-is-provisional.md). The simulated operator abandons nothing |
| 7001668 | A volume makes no progress | Its witness was an empty duplicate of a host, the whole cluster crashed, and the duplicate never returned. That is the documented wait for `--accept-rollback-risk`, which the simulated operator does not use there |
| 7007230 | 12 KiB stay stored after every volume is deleted | The scenario exceeds the failure model and destroys a root, while images of that volume are released. Not diagnosed further; the known issues list it |
| 8004569, 8008222 | The health stays `critical`, and advises `node abandon` | In the first, the only in-sync member of two root groups was an empty duplicate that vanished. I suspected the rejoining of outgoing members, but the run is identical without it. The second has two missing drives |
| 8005383, 8006638 | 24 KiB and 24 MiB stay stored after every volume is deleted | Both exceed the failure model and abandon groups. The second deleted a volume whose root had probably been destroyed |
| 8009216 | The health stays `degraded` | Four drives stay suspended as slow, after exchanges gave two nodes many drives. Not diagnosed further |

None is fixed, and none has a test of its own, since any change of the code gives a seed another schedule.
