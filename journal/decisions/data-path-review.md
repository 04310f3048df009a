# Review of the rewritten data path

## Problem

The TLS record layer, the write path, the log's append, the read cache's short path, the back thread and
forwarding were all rewritten at once. A second model, which wrote none of them, read them for lost data,
wrong answers, disclosure, crashes, leaks and hangs, and ran them under sanitizers.

It found no such defect. It found four gaps in the tests.

## Gaps in the tests

| Gap | Evidence | Now |
|---|---|---|
| Records that arrive with the client's Finished message | With those bytes dropped in `start_tls()`, all 70 TLS and stream tests passed: the client sent its data later | One `send()` carries Finished and 1 byte, a header, a record or more. It fails under that mutation |
| Encryption in place in several parts, which the record writer uses | The provider's test had it for every size; its replacement had only one part in place | Tested for both libraries, between inaccessible pages, since ASan cannot see assembly code |
| A record whose staged data has expired, or whose ticket is from an earlier fragment | No test, and none of 200 seeds reached `mirror.staged_data_missing` in the writer | `fragment_writer_test.cc`. Each case fails when its branch is removed, and no other test of `mirror_test` does |
| Handshake workers and the streaming thread under TSan | Not in `thread_test` | Added, without a report |

Otherwise the TLS tests are as strict as those they replaced, and their peer is now OpenSSL's own record layer.

## Runs

Pools are off under ASan. All runs are of d6e09a2 unless stated.

| Run | Result |
|---|---|
| ASan and UBSan: 1,048 unit and simulation tests, including `simulated_cluster_test` | All pass. The coverage tests and the tests of admin, bench, cluster, etcd, faults, fleet, floor, history, metrics and targets did not run |
| ASan: `twinblk_simulate`, seeds 1 to 200 and 700000 to 700999; seeds 2000 to 2199 at 5c26c8f | No failure |
| ASan: 29 real-process tests of NBD, vhost-user, migration, and host and storage faults | All pass |
| TSan: `thread_test`, 35 tests | No report |
| Hosts and storage nodes with two shards each, once under ASan and once under TSan. Five verifying fio jobs of 512 bytes to 1 MiB; a storage node killed, a host paused, volumes moved, SIGTERM under load | No wrong data and no report |

For the last run, `twinblk` builds under TSan with `-Wno-tsan` for the frontend. Start only hosts and storage
nodes from that binary: gRPC's false reports slow a manager until its commands stall.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| OpenSSL uses a traffic key before the record layer does, which would repeat a nonce | Tickets are off, and an alert under that key means a failed handshake, which creates no session |
| A peer triggers the check for buffered handshake input | Read-ahead is off, and Finished must end its record |
| An append names staged data of another size | `WriteLog::append` compares the header with the data |
| An append passes a fence during its sliced verification (I5) | The fence is checked after the verification and again after the sync |
| `queue_.back()` in `commit_cancellable_updates` marks another submission | The commit loop yields before it can append one |
| A write that waits for a fetch is admitted under an old map (I16) | It is admitted again after the fetch |
| `block_plus_one` of the dirty index overflows | A volume has at most 2^31 blocks |
| A reused header page changes during its write (I4) | It is reused only when the device holds no reference |

## Left as it is

- On a bulk connection, any successful response counts as a mirror's progress, including that to staged data,
  which needs no device. That can delay the detection of a hung device, by at most the 2 s queue limit.
- An append for volume id 0 needs no capability, because 0 means "no object". It reaches no volume, and takes
  only log space, which a host can also take with a volume of its own.
