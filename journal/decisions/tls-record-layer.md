# The TLS record layer

A mirrored write is two records, each encrypted once and decrypted once. libssl and libcrypto took
about 5% of a loaded host apart from the cipher, and each record was copied twice in each direction.
Under callgrind, a 4 KiB request and its response took 41,100 instructions: 17,000 in the cipher, and
19,400 more besides than on a Unix socket.

| Option | Result |
|---|---|
| libssl with a provider that calls intel-ipsec-mb | The previous design (`tls-cipher.md`). libssl has no interface without the copies |
| Kernel TLS | Not measured: the development kernel lacks it. It would save the copy between our buffer and the socket, about 0.05 ns a byte. But Linux 6.1 has no VAES code for AES-GCM, which would cost about 0.17 ns a byte on Zen 5 (see the AVX2 row of `tls-cipher.md`), and it cannot replace a key, so a busy connection would have to reconnect every few minutes. On Zen 3 the ciphers would be about equal, and the copy would be 0.2 µs for 4 KiB, against the kernel's own work for each record |
| OpenSSL's handshake, then our own record layer (chosen) | Below |

## Design

- OpenSSL's key log callback delivers the two traffic secrets, and the `SSL` object is freed. A server
  sends no ticket, so both sequence numbers start at zero.
- A record is assembled in the send buffer. A part above 8 KiB is encrypted from its own buffer; smaller
  parts are copied and encrypted in place by one call. For 4 KiB, the copy and one call took 465 ns,
  and five calls without the copy 450 ns (1,521 and 1,554 with AVX2). One call touches less code, and
  stores only once to the library's global error variable, whose cache line all threads share.
- Send buffers come from a pool of the thread, so a host's many connections use the same memory.
- A complete record is decrypted from the receive buffer into its destination. An incomplete one is
  copied aside, and the next `recvmsg` puts its remainder next to it. Decrypting the parts as they
  arrive would save that copy, but would leave unauthenticated plaintext in a caller's buffer.

## Measurements

`stream_benchmark`, with both ends on one thread, on a Zen 5 virtual machine that was shared with builds.
Instructions are those of user space for one exchange. Valgrind 3.19 lacks `epoll_pwait2`, so those runs
were linked with a replacement that calls `epoll_wait`.

| Change | TLS, 4 KiB: instructions | Without the cipher | Unix socket | CPU µs, alternating runs |
|---|---|---|---|---|
| Before | 41,100 | 24,100 | 4,690 | 20.7, 22.9, 22.6 |
| The record layer, and a vector for the send queue | 23,200 | 6,180 | 4,690 | 18.4, 18.7, 18.7 |
| Pooled sizes for received data; `send` for one buffer | 22,930 | 5,910 | 4,440 | No difference above the noise |

The Unix column's first two values are one measurement, taken after the queue changed. A 1 MiB exchange
went from 752 to 773 µs to 545 to 549 with the record layer. TLS now adds 370 instructions to each
encryption or decryption besides the cipher, down from 4,850. A small exchange calls no allocator and
makes six system calls: a send, a poll and a receive in each direction. Those are most of its time.

## Not done

- Returning slices of the shared receive buffer. It would save a plain socket one copy of data that is
  in the cache, about 50 ns for 4 KiB, but one retained message would hold 64 KiB.
- Sending `close_notify`, as before. RPC frames carry their lengths, so truncation is detected above.

## Tests

`tls_session_test.cc` runs both sides and both cipher suites against a peer that is only OpenSSL: any
fragmentation, padding, tickets, key updates, and modified, truncated, replayed, reordered, reflected
and oversized records. `tls_record_reader_test.cc` covers authentic records that OpenSSL never sends.
