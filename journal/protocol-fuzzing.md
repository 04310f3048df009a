# Fuzzing the NBD and RPC decoders

## Method

A target in `tests/fuzz` feeds its input to the real server or client through a scripted stream, in
chunks whose size the first byte selects. It fails on a sanitizer report, on a request that violates
the `BlockVolume` contract, and on a connection or call that is still open after the input ends. It
does not check the contents of replies, and has one connection; the unit tests cover those.

Random mutation almost never produces a valid CRC, so the RPC targets recompute the checksums of
three inputs in four. `fuzz_test` runs 10,000 seeded mutations per target in the normal suite, and
fails unless 10% to 90% of them get past the framing. With 50,000 it took 23 s under ASan.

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
