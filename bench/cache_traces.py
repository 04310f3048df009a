#!/usr/bin/python3
"""Prints the read cache's miss ratios beside those of LRU and ARC, as a Markdown table.

Example: bench/cache_traces.py --traces DIRECTORY
"""

from __future__ import annotations

import argparse
import itertools
import random
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

PROGRAM = Path(__file__).resolve().parents[1] / "build/release/cache_trace_benchmark"
PUBLIC_TRACES = {
    "P3": ("sectors", "arc_P3.lis.zst"),
    "OLTP": ("pages", "arc_OLTP.lis.zst"),
    "CloudPhysics": ("csv", "cloudPhysicsIO.csv"),
}
BLOCK_COUNT = 100_000
REQUEST_COUNT = 600_000

# First block, block count, is_write.
Requests = Iterator[tuple[int, int, bool]]


def generate_zipf_ranks(count: int, exponent: float) -> Iterator[int]:
    weights = list(itertools.accumulate(rank ** -exponent for rank in range(1, count + 1)))
    while True:
        yield from random.choices(range(count), cum_weights=weights, k=10_000)


def generate_zipf(exponent: float = 0.99) -> Requests:
    for rank in itertools.islice(generate_zipf_ranks(BLOCK_COUNT, exponent), REQUEST_COUNT):
        yield rank * 61_803 % BLOCK_COUNT, 1, False


def generate_moving_zipf() -> Requests:
    """The popular blocks change five times."""
    for index, (block, count, is_write) in enumerate(generate_zipf(0.8)):
        yield (block + index * 6 // REQUEST_COUNT * 7919) % BLOCK_COUNT, count, is_write


def generate_recency() -> Requests:
    """70% of the reads repeat an earlier one, at a log-uniform distance."""
    history = [0]
    for _ in range(REQUEST_COUNT):
        distance = int(len(history) ** random.random())
        history.append(history[-distance] if random.random() < 0.7 else random.randrange(10**8))
        yield history[-1], 1, False


def generate_zipf_with_scan(scan_block_count: int) -> Requests:
    for index, request in enumerate(generate_zipf()):
        yield request
        if index % 32 == 0:
            yield 2 * BLOCK_COUNT + index // 2 % scan_block_count, 16, False


def generate_files() -> Requests:
    """Whole files of 64 KiB to 8 MiB with Zipf popularity. A tenth of the accesses are writes."""
    lengths = [int(2 ** random.uniform(0, 7)) for _ in range(400)]
    for rank in itertools.islice(generate_zipf_ranks(len(lengths), 0.8), 3000):
        is_write = random.random() < 0.1
        for index in range(lengths[rank]):
            yield rank * 4096 + index * 16, 16, is_write


def generate_full_host() -> Requests:
    """The sizes and write fraction of `twinblk bench`."""
    for block, _, _ in itertools.chain(generate_zipf(), generate_zipf()):
        bounds = random.choices([(1, 1), (2, 4), (8, 64)], [85, 12, 3])[0]
        yield block, random.randint(*bounds), random.random() < 0.7


SYNTHETIC_TRACES: dict[str, Callable[[], Requests]] = {
    "Zipf": generate_zipf,
    "Moving Zipf": generate_moving_zipf,
    "Recency": generate_recency,
    "Zipf and scan": lambda: generate_zipf_with_scan(10**9),
    "Zipf and loop": lambda: generate_zipf_with_scan(32_000),
    "Files": generate_files,
    "Full host": generate_full_host,
}


def format_csv(requests: Requests) -> bytes:
    return "".join(f"1,0,{'2a' if is_write else '28'},{count * 4096},{block * 8}\n"
                   for block, count, is_write in requests).encode()


def print_rows(name: str, trace_format: str, trace: bytes) -> None:
    output = subprocess.check_output([PROGRAM, trace_format, "/dev/stdin"], input=trace)
    for line in output.decode().splitlines()[1:]:
        print("|", " | ".join([name, *line.split()]), "|", flush=True)


def compare_policies() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--traces", type=Path, help="the directory of the public traces")
    parser.add_argument("--seed", type=int, default=1, help="for the synthetic traces")
    arguments = parser.parse_args()
    print("| Trace | Size | Blocks | LRU | ARC | Policy | Complete | Backend reads "
          "| Written blocks | Device writes | Device reads |\n" + "|---" * 11 + "|")
    for name, (trace_format, file_name) in PUBLIC_TRACES.items() if arguments.traces else []:
        trace = subprocess.check_output(["zstdcat", "--force", arguments.traces / file_name])
        print_rows(name, trace_format, trace)
    for name, generate_requests in SYNTHETIC_TRACES.items():
        random.seed(arguments.seed)
        print_rows(name, "csv", format_csv(generate_requests()))


if __name__ == "__main__":
    compare_policies()
