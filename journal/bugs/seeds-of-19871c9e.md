# Three of 9,000 new seeds of 19871c9e fail, none with wrong data

**Found by** the simulator, with seeds 7000001 to 7009000. A fourth, 7005286, exceeded its real-time limit at idle priority, and passes alone. The causes are from the logs.

| Seed | Failure | Cause |
|---|---|---|
| 7001534 | The health stays `critical`, and advises `node abandon` | Two drives are missing at once, as in [last-root-member-is-provisional](last-root-member-is-provisional.md). The simulated operator abandons nothing |
| 7001668 | A volume makes no progress | Its witness was an empty duplicate of a host, the whole cluster crashed, and the duplicate never returned. That is the documented wait for `--accept-rollback-risk`, which the simulated operator does not use there |
| 7007230 | 12 KiB stay stored after every volume is deleted | The scenario exceeds the failure model and destroys a root, while images of that volume are released. Not diagnosed further; the known issues list it |

None is fixed, and none has a test of its own, since any change of the code gives a seed another schedule.
