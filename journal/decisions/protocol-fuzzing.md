# Fuzzing the protocols and the storage device

## NBD and RPC framing

A target in `tests/fuzz` feeds its input to the real server or client through a scripted stream, in
chunks whose size the first byte selects. It fails on a sanitizer report, on a request that violates
the `BlockVolume` contract, and on a connection or call that is still open after the input ends. It
does not check the contents of replies, and has one connection; the unit tests cover those.

Random mutation almost never produces a valid CRC, so the RPC targets recompute the checksums of
three inputs in four. `fuzz_test` runs 10,000 seeded mutations per target in the normal suite, and
fails unless 10% to 90% of them get past the framing. With 50,000 it took 23 s under ASan.

## Handlers and stored structures

Byte mutation of an encoded message mostly tests Protobuf's parser. These targets read the input as
a script instead: a byte selects a valid message, and up to three edits set its fields, by reflection,
to 0 to 63, to within 1 of a power of two or to NaN and infinity, or grow and shrink its repeated fields.

| Target | Input | Fails on, besides a crash |
|---|---|---|
| `mirror` | The six mirror requests and restarts, against `CopyService` on a real log | A failed device; a log that does not reopen |
| `storage` | Every request, placement maps and a peer's catch-up responses, against a whole shard | A timeout; an I/O error; a shard that does not restart |
| `placement_map` | A series of deltas, then the planner | A rejected delta that changed the map; an accepted map that others reject |
| `storage_device` | Byte edits of the superblock, records, a table and a journal entry, with recomputed checksums | A device that loads once but not again |

They run 500 to 2,000 seeded mutations in `fuzz_test`, and found two defects, whose inputs are seeds:

- A record with a valid checksum whose `data_block_count` disagreed with its table lost its slot
  during a write, which then went to an offset outside the device. The digest does not cover the
  count. The loader and the table check now verify it, and the chunk is copied again.
- A map entry with version zero was accepted but left out of every delta, so no other node could
  use that map. It is now rejected.

The first `storage` target reached no read: a shard catches up only once the map names its session
id. The rule that the first seed must succeed revealed that.

Not covered: the responses that a host decodes from storage shards and mirrors, and the managers'
control requests.

## libFuzzer run

```
cmake -S . -B build/fuzz -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
  -DCMAKE_CXX_FLAGS="-O1 -g -DNDEBUG -w -fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all"
ninja -C build/fuzz libfuzzer
FUZZ_TARGET=nbd_server FUZZ_CORPUS=corpus build/fuzz/libfuzzer -max_total_time=300 -max_len=8192 corpus
```

`-w` is needed because clang 19 reports a deprecation inside libstdc++ 12. Each target ran for 301 s
on one core of a shared machine.

| Target | Inputs | Coverage points | Corpus | Defects |
|---|---|---|---|---|
| `nbd_server` | 1,658,925 | 1,804 | 672 | 0 |
| `rpc_server` | 1,471,015 | 893 | 219 | 0 |
| `rpc_client` | 888,794 | 1,198 | 215 | 0 |

The later targets ran for 91 to 121 s after the fixes, with `-max_len=64 -len_control=0` (`mirror`:
`-max_len=256`), on about a quarter of a core. Coverage was still growing, so longer runs may find more.

| Target | Inputs | Coverage points | Corpus | Defects, and the inputs needed |
|---|---|---|---|---|
| `mirror` | 3,143 | 4,717 | 306 | 0 |
| `storage` | 1,657 | 12,004 | 503 | 0 |
| `placement_map` | 31,859 | 1,692 | 464 | 1, after 102 |
| `storage_device` | 4,041 | 3,826 | 213 | 1, after 25 |

After the rate control fields were added, 90 s more from the same corpora found nothing: 2,154 inputs
for `mirror`, 1,043 for `storage` and 3,377 for `storage_device`.
