# The local cluster: processes, ports and readiness

Fault tests kill nodes by pid, restart them at once, and run many clusters side by side. The
launcher must therefore never mistake a dead process for a node, and never give one cluster the
ports of another. The alternatives below were rejected by reasoning, not by measurement.

## Is a node running?

| Option | Problem |
|---|---|
| A pid file and `kill(pid, 0)` | True for a zombie, which lasts indefinitely in a container whose init does not reap, and for a reused pid |
| A pid file with the start time from `/proc` | Needs the boot id too. A killed process's main thread is a zombie while its other threads still hold the device |
| `flock` on a file | Does not report the holder, and etcd's forked promoter would inherit it |
| **A POSIX record lock, taken between fork and exec** | Chosen. `F_GETLK` gives the pid, the lock survives the exec of etcd, and it ends with the last thread |

The lock alone leaves two races after SIGKILL. A process that is still exiting holds it, so
`cluster start` would report success and start nothing; the launcher waits while SIGKILL is pending
in `/proc/PID/status`. And the kernel releases an io_uring's files after the process has gone, so
the launcher waits up to 3 s for the ports and the daemon up to 3 s for the device lock.

## Ports

| Option | Problem |
|---|---|
| Bind port 0 and record the result | It is in the ephemeral range, so any outgoing connection can take it while the node is down |
| Random ports that are free now | A stopped cluster's ports look free. With 12 ports each among 27,000, a pair of clusters collides with probability 0.5%, which a test suite would meet daily |
| New ports on each resume | etcd stores its peer addresses, and a partly running cluster cannot change them |
| One address of 127/8 per cluster | No collisions, but tools and proxy exceptions assume 127.0.0.1 |
| **Random ports, reserved by links to `cluster.json`** | Chosen. Deleting the cluster's directory ends the reservation |

## When does a command return?

The first version of `cluster start` returned when the managers saw the node. A host creates its
sockets after it registers, so a script could connect too early; it now also waits for the exports.
It also waited for both ports of an etcd member, but after a stop of all members each waits for the
others before it opens its peer port. Starting them one by one would have blocked.

`cluster up` cannot insist on health when it resumes: a refused volume needs the operator, who needs
a running cluster. It waits 20 s after all nodes are up, and then reports the problems.

Three runs each, on tmpfs, on 32 cores with a load average near 100:

| Cluster | `up` | `down` | `up` again |
|---|---|---|---|
| Default | 1.1 s | 0.07 to 0.23 s | 1.4 to 1.6 s |
| 3 etcd members, 2 managers, 64 MiB caches | 1.4 to 1.5 s | 3.1 s | 1.0 to 1.3 s |

On disk the first `up` also writes 3 GiB of cache files; one run on the same busy machine took 6.3 s.
With three members, `down` reaches the 3 s after which it sends SIGKILL.

## Sizes

`10G` is 10 × 2^30 and `10GB` is 10 × 10^9, as in coreutils. Reading every spelling as binary would
make `500GB` 7% larger than the figure that was sold. A decimal size need not be a multiple of 512
(`1MB` is not), so a volume's size is rounded up, as qemu-img does.
