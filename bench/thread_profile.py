"""Samples the stacks of the hosts' threads with perf, and assigns each sample to a component."""

from __future__ import annotations

import contextlib
import functools
import re
import signal
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from measurement import list_threads
from local_cluster import LocalCluster

# A sample costs a thread about 10 microseconds.
SAMPLES_PER_SECOND = 299

Sample = tuple[float, str]  # The time on CLOCK_MONOTONIC in seconds, and the component.
ThreadKey = tuple[str, str]  # The names of the host and of the thread.

# The first rule that matches any frame decides.
STACK_RULES = [(component, re.compile(pattern)) for component, pattern in (
    ("interrupts", r"asm_sysvec|asm_common_interrupt"),
    ("page_faults", r"asm_exc_page_fault|sys_madvise"),
    ("sockets", r"sys_(send|recv)|^(__libc_|__)?(send|recv)(m?msg|to|from)? "),
    ("wakeups", r"sys_io_submit|sys_io_getevents|eventfd_(read|write)"),
    ("device", r"io_uring_enter|consume_cpu_time"),
    ("polling", r"epoll|sched_yield"),
)]
# Otherwise the innermost frame that matches a rule does. Its return and argument types are omitted.
FRAME_RULES = [(component, re.compile(pattern)) for component, pattern in (
    ("tls", r"libIPSec_MB|AesGcm|libssl|libcrypto"),
    ("xts", r"libgcrypt|BlockCipher"),
    ("checksums", r"XXH|xxhash|crc32|fingerprint|checksum"),
    ("parity", r"libisal|gf_\w*dot_prod|ErasureCode|erasure"),
    ("copies", r"mem(move|cpy|set|cmp)|^\[unknown\] .*libc\.so"),
    ("allocation", r"jemalloc|operator (new|delete)|malloc|\bBuffer::|Pool|_pool"),
    ("device", r"FileDevice|EmulatedDrive::Queue::(run_slice|submit)|file_device_internal::Tr"),
    ("polling", r"poll_memory|Reactor::|WorkScheduler|PollingPolicy|UringEventLoop|liburing|"
                r"asynccancel"),
    ("coroutines", r"run_ready_coroutines|schedule_waiter|TaskSet|Semaphore|Condition::"),
    ("rate_control", r"qos::|Admission|Request(Tracker|Monitor|Timer)|Pacer|Monitor|Histogram"),
    ("map", r"Overlay|Leaf|leaf|MapTree|MapMemory|StripeTable|Checkpoint|BlockVersions|bitmaps"),
    ("rpc", r"rpc::|Rpc|rpc_internal|protobuf|proto::|Tls|SocketStream|StreamReader|Channel"),
    ("vhost_user", r"vhost_user"),
    ("nbd", r"[Nn]bd"),
    ("stripes", r"stripe::"),
    ("read_cache", r"CachedVolume|SlotStore|HoleCache|Cache(Index|Set)|AccessTracker|[Rr]eadCache"),
    ("destage", r"Destage|SpanReader|LogTrimmer"),
    ("log_mirror", r"log_internal|Log|Fragment|Copy(Service|Appender|Client)|Record|Commit|Write|"
                   r"BatchHeader|DirtyIndex|append"),
    ("reads", r"VolumeContents|AttachedVolume|VolumeKeys|Read"),
)]
CLOCK_PATTERN = re.compile(r"vdso|clock_gettime|read_boot_clock|steady_clock")
# The other components are computing.
ACTIVITIES = {"sockets": "network", "interrupts": "network", "device": "device",
              "polling": "polling"}


def get_activity(component: str) -> str:
    return ACTIVITIES.get(component, "computing")


@functools.cache
def match_frame(frame: str) -> tuple[int, str | None]:
    """Returns the index of the first matching stack rule, and the component of a frame rule."""
    rule_index = next((index for index, (_, pattern) in enumerate(STACK_RULES)
                       if pattern.search(frame)), len(STACK_RULES))
    symbol, _, library = frame.rpartition(" (")
    count = 1
    while count:
        symbol, count = re.subn(r"<[^<>]*>|\([^()]*\)", "", symbol)
    name = f"{symbol} {Path(library).name}"
    return rule_index, next(
        (component for component, pattern in FRAME_RULES if pattern.search(name)), None)


def classify_stack(frames: list[str]) -> str:
    """Each frame is `SYMBOL (LIBRARY)`, and the innermost is first."""
    matches = [match_frame(frame) for frame in frames]
    rule_index = min((index for index, _ in matches), default=len(STACK_RULES))
    if rule_index < len(STACK_RULES):
        return STACK_RULES[rule_index][0]
    if frames and "kernel.kallsyms" in frames[0]:
        return "other_kernel"
    # The emulated drive charges its cost by reading the clock in a loop.
    if frames and CLOCK_PATTERN.search(frames[0]):
        caller = next((frame for frame in frames if not CLOCK_PATTERN.search(frame)), "")
        if "EmulatedDrive" in caller:
            return "device"
    return next((component for _, component in matches if component), "other")


def parse_samples(lines: Iterable[str]) -> Iterator[tuple[int, Sample]]:
    """Yields the thread of each sample that `perf script -F tid,time,ip,sym,dso` printed."""
    header: list[str] = []
    frames: list[str] = []
    for line in lines:
        if line.startswith("\t"):
            frames.append(line.strip().partition(" ")[2])
        elif line.strip():
            header = line.split()
        elif header:
            yield int(header[0]), (float(header[1].rstrip(":")), classify_stack(frames))
            header, frames = [], []


class ThreadProfile:
    def __init__(self, path: Path, threads: dict[int, ThreadKey]) -> None:
        self._path = path
        self._threads = threads
        self._process = subprocess.Popen(
            ["perf", "record", "--quiet", "--no-buildid", "--event=cpu-clock", "-g",
             f"--freq={SAMPLES_PER_SECOND}", "--clockid=CLOCK_MONOTONIC", f"--output={path}",
             f"--tid={','.join(map(str, threads))}"])

    def stop_recording(self) -> None:
        self._process.send_signal(signal.SIGINT)
        self._process.wait()

    def read_samples(self, start_time: float, end_time: float) -> dict[ThreadKey, list[Sample]]:
        """Ends the recording. The samples of each thread are sorted by time."""
        self.stop_recording()
        samples: dict[ThreadKey, list[Sample]] = defaultdict(list)
        with subprocess.Popen(
            ["perf", "script", f"--input={self._path}", "--no-inline",
             "--fields=tid,time,ip,sym,dso", f"--time={start_time:.6f},{end_time:.6f}"],
            stdout=subprocess.PIPE, text=True, errors="replace",
        ) as process:
            assert process.stdout
            for thread_id, sample in parse_samples(process.stdout):
                if thread_id in self._threads:
                    samples[self._threads[thread_id]].append(sample)
        if process.returncode != 0 or not samples:
            raise RuntimeError(f"perf script found no samples, exit_code={process.returncode}")
        return {key: sorted(values) for key, values in samples.items()}


@contextlib.contextmanager
def record_profile(cluster: LocalCluster) -> Iterator[ThreadProfile]:
    """Samples every thread of host0 but its emulated drive, and the other hosts' shards."""
    threads = {thread_id: (host, name) for host, node in cluster.get_nodes("host").items()
               for thread_id, name in list_threads(node["pid"]).items()
               if name.startswith("shard") or (host == "host0" and name != "emulated-drive")}
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        profile = ThreadProfile(Path(directory) / "perf.data", threads)
        try:
            yield profile
        finally:
            profile.stop_recording()
