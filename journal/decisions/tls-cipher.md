# The TLS cipher

A loaded host moves about 1.5 GB/s through TLS, and libcrypto was 26% of its profile. OpenSSL 3.0's
AES-GCM handles one block per instruction; VAES handles four. The provider described here was later replaced
by direct calls (`tls-record-layer.md`); the last section compares libraries without AVX-512.

| Option | Result |
|---|---|
| A newer OpenSSL | Not in Debian 12 |
| Kernel TLS | Not in the development kernel |
| A provider that calls intel-ipsec-mb (chosen) | See below. libssl keeps the handshake, nonces, key updates and alerts |
| Our own record layer over intel-ipsec-mb | Not built. It would remove two copies per direction and libssl's work per record, but with the provider all of `memmove` is 6 to 10% of a host and libssl 2 to 3% |

## Measurements

A 32-core AMD EPYC virtual machine, shared with builds. Old and new alternated three times;
`transport-tuning.md` describes the conditions of the `io_benchmark` runs.

| Measurement | OpenSSL | Provider |
|---|---|---|
| Encrypting a 64-byte record through EVP, CPU ns | 445 to 462 | 189 to 192 |
| A 4,200-byte record | 2,263 to 2,393 | 648 to 677 |
| A 16 KiB record | 7,672 to 8,002 (2.1 GB/s) | 1,690 to 1,755 (9.5 GB/s) |
| `io_benchmark /dev/shm 500 8m`: one stream, GB/s | 1.02, 0.79, 0.96 | 2.14, 2.06, 2.55 |
| The same: a 4 KiB round trip beside that stream, p50 in µs | 90, 72, 95 | 43, 50, 47 |
| Share of the cryptography libraries in a host's profile (one profile each) | 26% | 10% |

The cipher is now a fifth of a bulk sender's time, and `sendmsg` three fifths. Over loopback that
includes the receiver's TCP processing.

## Scope and tests

- The provider exists only in a private `OSSL_LIB_CTX`, so gRPC is unaffected. That context does not
  read `openssl.cnf`; the protocol version and cipher suites are set in `create_tls_context`.
- It refuses short tags, other nonce sizes, a missing tag and a second message without a new nonce.
- The tests compare it with OpenSSL at every size up to 2,000 bytes and a sample up to 17,000, check
  the specification's known answers, modify every byte of a message, and exchange data with a peer
  that uses OpenSSL's own ciphers.
- Under `qemu-x86_64 -cpu MODEL io_test --gtest_filter='*AesGcm*'`, the tests pass with Haswell (AVX2),
  SandyBridge (AVX) and Westmere (SSE). Nehalem has no AES-NI and uses OpenSSL's ciphers, as do other
  architectures. No build for another architecture was run.
- Debian's intel-ipsec-mb 1.3 stores to one global error variable in every call, so threads share
  that cache line. Its cost was not isolated.

## Without AVX-512

Zen 3 has VAES and VPCLMULQDQ for 256-bit registers, but intel-ipsec-mb 1.3 uses them only with
AVX-512, and reaches 2.8 GB/s there. The table has median ns for encrypting one record with AES-128,
from 1,500 interleaved rounds on Zen 5: first in a quiet run, then in one beside builds. Decryption
was within 4% for the two larger sizes in the first three rows. Only the last row uses AVX-512.

| Library of Debian 12 | 33 bytes | 4,161 bytes | 16,385 bytes |
|---|---|---|---|
| intel-ipsec-mb, AVX2 code (its own choice) | 40, 55 | 962, 1,365 | 3,688, 5,250 |
| intel-ipsec-mb, AVX code (chosen on AMD) | 69, 84 | 901, 1,178 | 3,265, 4,264 |
| libgcrypt 1.10 | 151, 173 | 1,002, 1,166 | 3,559, 4,180 |
| GnuTLS 3.7 | 139, 144 | 1,064, 1,552 | 3,843, 5,718 |
| OpenSSL 3.0 | 257, 393 | 1,185, 1,848 | 3,960, 5,999 |
| Nettle 3.8 | 100, 112 | 2,563, 2,747 | 9,919, 10,589 |
| intel-ipsec-mb, AVX-512 code | 36, 50 | 267, 371 | 877, 1,298 |

The disassembled Debian builds of BoringSSL, NSS, wolfSSL, Botan, libsodium and Crypto++ have no
256-bit `vaesenc` or `vpclmulqdq`, so they were not timed. libgcrypt was the expected winner, since its
counter mode uses 256-bit VAES (1,058 ns for 16 KiB), but its separate GHASH pass takes the other 70%.

No other library is clearly faster. The library's older AVX code is: 6 to 14% for 4 KiB and 11 to 19%
for 16 KiB, for 30 ns more on a short record. AMD processors without AVX-512 now use it. That is an
extrapolation from Zen 5; it was not timed on Zen 3. A large gain needs a library with 256-bit GHASH.

### What 256-bit VAES would give

On Zen 3 the cipher is the largest item of a saturated host: 16% of the shards, 27% of the back thread and 19% of a
mirror. Commit 582f2d6 has an AES-GCM of our own in 256-bit registers, with Karatsuba products interleaved with the
rounds. It passed the comparisons with OpenSSL, and was removed in e14e15b because cryptography stays in maintained
libraries. The table has the least ns for encrypting one cached record with AES-128 on Zen 3. Decryption was similar.

| Implementation | 33 bytes | 4,161 bytes | 16,385 bytes |
|---|---|---|---|
| intel-ipsec-mb, AVX code | 60 | 964 | 3,594 |
| 582f2d6 | 86 | 589 | 2,129 |

So a library with such code would save about 40% of the cipher's time: by extrapolation, 6% of a saturated shard and
11% of the back thread. It was not measured in a running host.
