"""Measures how long each failure stalls clients, on a new local cluster for each run."""

import argparse
import contextlib
import functools
import io
import os
import re
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from fault_scenario import FaultScenario
from local_cluster import GIB, KIB, MIB, LocalCluster, Volume, run_program, wait_until
from nbd_client import verify_bytes, write_bytes

Milliseconds = dict[str, float]
Measurement = Callable[[FaultScenario], Milliseconds]

OBSERVATION_SECONDS = 8
# Destage starts at a quarter of the dirty budget, in which a 4 KiB record counts twice.
CACHE_BYTES_PER_DIRTY_BYTE = 25


def get_elapsed_ms(start_time: float) -> float:
    return (time.monotonic() - start_time) * 1000


def measure_stalls(scenario: FaultScenario, target: str, fault: str) -> Milliseconds:
    """Returns the longest request latencies from the fault until recovery is under way."""
    volume = scenario.start(
        "--hosts", 4, "--racks", 4, "--managers", 2, "--etcd-members", 3,
        "--cache-size", "256MiB", volume_size_mib=1024,
    )
    volume.wait_for_progress(5000)
    cluster = scenario.cluster
    cluster.wait_until_healthy()
    names_by_target: dict[str, list[str]] = {
        "nothing": [],
        "mirror": [volume.get_mirror()],
        "owner": [volume.host],
        "storage": ["storage0"],
        "control-plane": [*cluster.get_nodes("manager"), *cluster.get_nodes("etcd")],
    }
    start_time_ns = time.monotonic_ns()
    scenario.fail_nodes(names_by_target[target], fault)
    if target == "owner":
        cluster.start_node(volume.host)
    time.sleep(OBSERVATION_SECONDS)
    volume.wait_for_progress()
    reports = volume.recorders[volume.host].list_reports(start_time_ns)
    scenario.verify_recovery()
    return {key: max(report[f"{key}_ms"] for report in reports)
            for key in ("write_stall", "read_stall")}


def measure_takeover(scenario: FaultScenario, fault: str) -> Milliseconds:
    volume = scenario.start("--hosts", 4, "--racks", 4, "--destage-delay", "1h")
    # `volume show` would add the timeout of the manager's request to the silent holder.
    log_path = Path(scenario.cluster.get_nodes()[volume.get_mirror()]["log_file"])
    start_time = time.monotonic()
    scenario.fail_nodes(["host0"], fault)
    wait_until(lambda: "recovered trim_sequence" in log_path.read_text(), "the mirror recovers")
    result = {"takeover": get_elapsed_ms(start_time)}
    wait_until(lambda: volume.get_report()["dirty_bytes"] == 0, "the log is destaged")
    result["destaged"] = get_elapsed_ms(start_time)
    scenario.verify_recovery()
    return result


def run_fio(volume: Volume, record_bytes: int, size_bytes: int, *options: str) -> None:
    run_program(
        "fio", "--name=dirty", "--ioengine=nbd", f"--uri={volume.nbd_uri}", "--rw=randwrite",
        f"--bs={record_bytes}", f"--size={size_bytes}", "--verify=crc32c", "--verify_state_save=0",
        f"--iodepth={min(256, 16 * MIB // record_bytes)}", *options,
    )


def attach_with_cache(scenario: FaultScenario, cache_bytes: int, size_bytes: int,
                      *options: object, paid_iops: int = 20000) -> Volume:
    cluster = scenario.cluster
    # ext4 needs minutes to delete a storage device after many scattered writes.
    cluster.start("--host-shards", 1, "--dirty-fraction", 0.35, "--storage-directory", "/dev/shm",
                  *options)
    for host in cluster.get_nodes("host"):
        # A sparse device needs disk space only for the data that the run writes.
        path = scenario.get_device_path(host)
        scenario.replace_disk(host, "empty")
        path.touch()
        os.truncate(path, cache_bytes)
        cluster.start_node(host)
    return cluster.create_volume(size_bytes + MIB, paid_iops=paid_iops).attach("host0", "--force")


def time_recovery(scenario: FaultScenario, volume: Volume, recovery: str, offset_bytes: int,
                  min_dirty_bytes: int) -> Milliseconds:
    """Times the first read and write from the owner's death."""
    last_write = os.urandom(4 * KIB)
    write_bytes(volume.nbd_uri, last_write, offset_bytes)
    report = volume.get_report()
    assert report["dirty_bytes"] >= min_dirty_bytes, report
    start_time = time.monotonic()
    scenario.kill_nodes(["host0"])
    if recovery == "restart":
        scenario.cluster.start_node("host0")
    else:
        (third_host,) = {"host1", "host2"} - {report["mirror_host"]}
        volume.attach(third_host, "--force")
    verify_bytes(volume.nbd_uri, last_write, offset_bytes)
    result = {"first_read": get_elapsed_ms(start_time)}
    write_bytes(volume.nbd_uri, os.urandom(4 * KIB), offset_bytes)
    return result | {"first_write": get_elapsed_ms(start_time)}


def measure_first_io(
    scenario: FaultScenario, recovery: str, record_bytes: int, dirty_bytes: int
) -> Milliseconds:
    volume = attach_with_cache(scenario, CACHE_BYTES_PER_DIRTY_BYTE * dirty_bytes, dirty_bytes,
                               "--destage-delay", "1h")
    run_fio(volume, record_bytes, dirty_bytes, "--do_verify=0")
    result = time_recovery(scenario, volume, recovery, dirty_bytes, dirty_bytes)
    run_fio(volume, record_bytes, dirty_bytes, "--verify_only")
    return result


def measure_long_span(scenario: FaultScenario) -> Milliseconds:
    """A steady writer's span and the writes during its destage. It needs 60 GB of free tmpfs."""
    dirty_bytes = 650_000 * 4 * KIB
    # The paid rate gives the highest record limit, which otherwise takes a budget of 96 GiB.
    volume = attach_with_cache(scenario, 64 * GIB, dirty_bytes, "--storage-size", "2TiB",
                               paid_iops=160_000)
    run_fio(volume, 4 * KIB, dirty_bytes, "--do_verify=0", "--rate_iops=14000")
    result = time_recovery(scenario, volume, "attach", dirty_bytes, dirty_bytes)
    run_fio(volume, 4 * KIB, dirty_bytes, "--verify_only")
    return result


def list_measurements(dirty_bytes: int) -> dict[str, Measurement]:
    measurements: dict[str, Measurement] = {
        "no-fault": functools.partial(measure_stalls, target="nothing", fault="killed"),
        "owner-restarted": functools.partial(measure_stalls, target="owner", fault="killed"),
        "long-span-attach": measure_long_span,
    }
    for fault in ("killed", "paused"):
        for target in ("mirror", "storage", "control-plane"):
            measurements[f"{target}-{fault}"] = functools.partial(
                measure_stalls, target=target, fault=fault
            )
        measurements[f"owner-{fault}"] = functools.partial(measure_takeover, fault=fault)
    for recovery in ("attach", "restart"):
        for record_kib in (4, 256):
            measurements[f"dirty-{record_kib}KiB-{recovery}"] = functools.partial(
                measure_first_io, recovery=recovery, record_bytes=record_kib * KIB,
                dirty_bytes=dirty_bytes,
            )
    return measurements


def run_measurement(measure: Measurement, parent_directory: Path) -> Milliseconds:
    """Prints the nodes' logs only if the run fails."""
    output = io.StringIO()
    try:
        with contextlib.redirect_stdout(output), contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
            scenario = FaultScenario(stack.enter_context(LocalCluster(directory / "c")), directory)
            stack.callback(scenario.stop_load)
            result = measure(scenario)
        return result
    except Exception:
        print(output.getvalue(), file=sys.stderr)
        raise


def run_benchmark() -> None:
    parser = argparse.ArgumentParser("bench/failover", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="selects measurements by regex")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dirty-gib", type=int, default=4)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()),
                        help="holds the cache devices; needs 5 times --dirty-gib")
    arguments = parser.parse_args()
    print(f"core_count={os.cpu_count()} load_average={os.getloadavg()[0]:.1f}")
    for name, measure in list_measurements(arguments.dirty_gib * GIB).items():
        if re.search(arguments.pattern, name):
            runs = [run_measurement(measure, arguments.directory) for _ in range(arguments.runs)]
            for key in runs[0]:
                values = "".join(f"{run[key]:8.0f}" for run in runs)
                print(f"{name:22}{key + '_ms':16}{values}", flush=True)


if __name__ == "__main__":
    run_benchmark()
