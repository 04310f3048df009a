"""Block devices under the hosts' caches: loop devices, their counters, and fio as a reference."""

from __future__ import annotations

import contextlib
import json
import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/integration"))
from local_cluster import LocalCluster, run_program  # noqa: E402

# Indexes into /sys/dev/block/MAJOR:MINOR/stat, and the factor from that field's unit.
DEVICE_COUNTERS = {"reads": (0, 1.0), "read_mb": (2, 512e-6), "writes": (4, 1.0),
                   "written_mb": (6, 512e-6), "flushes": (15, 1.0)}

FULL_HOST_WRITE_RATE = 33_600
# Request sizes in blocks, their fraction of the writes, and the number of fio jobs.
REFERENCE_CLASSES = [([1], 0.85, 12), ([2, 3, 4], 0.12, 4), ([8, 22, 36, 50, 64], 0.03, 4)]
REFERENCE_JOB_BYTES = 64 * 1024 * 1024


def get_cache_paths(cluster: LocalCluster) -> list[Path]:
    return [Path(node["data_directory"]) / "cache.device"
            for node in cluster.get_nodes("host").values()]


def configure_emulated_drives(cluster: LocalCluster, host_count: int, cpus: list[int]) -> None:
    """It takes effect at the next start of the first `host_count` hosts."""
    for node in list(cluster.get_nodes("host").values())[:host_count]:
        path = Path(node["config_file"])
        path.write_text(path.read_text().replace(
            "[device]", f"[device]\nemulated_drive_cpus = '{','.join(map(str, cpus))}'"))


@contextlib.contextmanager
def attach_loop_device(path: Path) -> Iterator[None]:
    """Replaces a file on tmpfs with a link to a loop device over it. Requires root.

    Like an NVMe device with power-loss protection, it completes direct I/O asynchronously and has
    no volatile cache to flush.
    """
    backing_path = path.rename(path.with_suffix(".backing"))
    device = Path(run_program("losetup", "--find", "--show", backing_path).stdout.strip())
    write_cache = Path("/sys/block") / device.name / "queue/write_cache"
    try:
        write_cache.write_text("write through")
        path.symlink_to(device)
        yield
    finally:
        # The setting would outlast the attachment.
        write_cache.write_text("write back")
        run_program("losetup", "--detach", device)


def find_device_counters(path: Path) -> Path | None:
    """Returns the counter file of the block device that is at `path` or holds it."""
    status = path.stat()
    number = status.st_rdev or status.st_dev
    counters = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")
    return counters if counters.exists() else None


def read_device_counters(path: Path) -> dict[str, float]:
    fields = path.read_text().split()
    return {name: int(fields[index]) * factor for name, (index, factor) in DEVICE_COUNTERS.items()}


def measure_reference_writes(directory: Path, duration_seconds: int,
                             batch_size: int) -> dict[str, object]:
    """Makes fio write both copies of the full-host profile's writes, each with its own sync.

    It merges `batch_size` writes of up to 16 KiB into one, as a group commit would.
    It writes no headers and no read cache. Its latency starts at the submission, and it waits for
    a job's writes in flight before it sleeps, so many jobs share each class of sizes.
    """
    with tempfile.TemporaryDirectory(dir=directory) as scratch_directory:
        arguments = ["fio", "--output-format=json", f"--filename={scratch_directory}/file",
                     "--direct=1", "--rw=write", "--refill_buffers", "--thread"]
        job_count = sum(count for _, _, count in REFERENCE_CLASSES)
        run_program(*arguments, "--name=fill", "--bs=1M", "--end_fsync=1",
                    f"--size={job_count * REFERENCE_JOB_BYTES}")
        arguments += ["--ioengine=io_uring", "--iodepth=32", "--sync=dsync", "--ba=4k",
                      "--rate_process=poisson", "--lat_percentiles=1", "--group_reporting",
                      "--time_based", "--ramp_time=1", f"--runtime={duration_seconds}",
                      f"--size={REFERENCE_JOB_BYTES}", f"--offset_increment={REFERENCE_JOB_BYTES}"]
        offset = 0
        for block_counts, fraction, count in REFERENCE_CLASSES:
            factor = batch_size if max(block_counts) <= 4 else 1
            sizes = ":".join(f"{4 * factor * block_count}k/" for block_count in block_counts)
            rate = 2 * FULL_HOST_WRITE_RATE * fraction / count / factor
            arguments += [f"--name={block_counts[0]}", "--new_group", f"--bssplit={sizes}",
                          f"--numjobs={count}", f"--offset={offset}",
                          f"--rate_iops={round(rate)}"]
            offset += count * REFERENCE_JOB_BYTES
        output = run_program(*arguments).stdout
    groups = [job["write"] for job in json.loads(output[output.index("{"):])["jobs"]]
    percentiles = groups[0]["lat_ns"]["percentile"]
    return {
        "offered_mb_per_second": round(2 * FULL_HOST_WRITE_RATE * 4096e-6 * sum(
            fraction * sum(counts) / len(counts) for counts, fraction, _ in REFERENCE_CLASSES)),
        "mb_per_second": round(sum(group["bw_bytes"] for group in groups) / 1e6),
        "write_us": " / ".join(
            f"{percentiles[key] / 1000:.0f}" for key in ("50.000000", "99.000000", "99.900000")),
    }
