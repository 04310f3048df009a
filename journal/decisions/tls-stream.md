# TLS streams

One thread serves small, latency-critical messages and multi-megabyte backlogs. Both need few system
calls, and the second must not delay the first. This is the first design; `tls-cipher.md` and
`transport-tuning.md` later replaced its cipher, slice sizes and scheduling.

## Design

- OpenSSL reads and writes memory through a custom BIO. With its socket BIO, it would make one system
  call per record to send and two to receive. Here one `sendmsg` carries five records and one `recv`
  up to eight. The price is a copy of the ciphertext on each side; all of user space's `memmove` was
  7% of a bulk-transfer profile.
- Small buffers are gathered into full 16 KiB records. Large ones are encrypted without that step.
- Before each poll, every stream with new data sends one slice of at most 80 KiB. Streams with more then
  take turns for as long as the rest of the iteration took, between 20 and 400 µs. A fixed single
  slice per iteration was rejected without measurement: with iterations of 500 µs it would limit a busy
  mirror connection to 160 MB/s.
- A stream replaces its key after 2^23 records. TLS 1.3 allows 2^24.5, which is four minutes at 1.5 GB/s.

## Measurements

`io_benchmark /dev/shm MAX_POLL_US tls`, two threads over loopback, on a 32-core virtual machine that was
shared with builds. Latencies are p50 / p99 in µs.

| Workload | Load 6 | Load 19 to 27, three runs |
|---|---|---|
| 4 KiB request and reply, polling | 23 / 49 | 27 / 83 to 123 |
| The same while the client's thread also sends 8 MiB messages continuously | 50 / 143 | 81 to 132 / 337 to 4,211 |
| 8 MiB messages on one stream | 1.15 and 1.55 GB/s | 0.59 to 0.74 GB/s |

Without slices, a small request would wait for a whole 8 MiB message, which takes 4.6 to 7 ms.

## The remaining limit

`openssl speed -evp aes-128-gcm` gave 2.3 GB/s per core at load 11, so the cipher is more than half of
the sender's time. A host reaches 1.5 GB/s over several shards, but one volume's shard cannot send that
rate to a mirror and to three storage nodes. OpenSSL 3.0 does not use this processor's VAES
instructions. Kernel TLS is not available in the development kernel. A record layer over another
library's AES-GCM would raise the limit; it was not tried.
