"""Short runs of `twinblk bench`."""

import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BINARY, CACHE_SIZE_BYTES, MIB, LocalCluster, Volume, wait_until
from nbd_client import connect_nbd, write_bytes


@pytest.mark.sanitize
def test_full_host_profile_verifies_reads_and_deletes_its_volumes(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    # With a third host, one stall of the measured host would move all incoming mirror traffic away.
    cluster.start("--hosts", 2)
    report = cluster.run_json(
        "bench", "--rate-scale", 0.02, "--working-set", 2 * CACHE_SIZE_BYTES,
        "--warm-up", 1, "--duration", 5,
    )
    assert report["is_correct"]
    for group in report["groups"]:
        assert len(group["volumes"]) == 30
        assert group["write_4k"]["count"] > 0 and group["read"]["count"] > 0
    counters = report["host_counters"]
    assert 0 < counters["read_miss_percent"] < 100
    assert counters["incoming_mirror_bytes"] > 0 and counters["log_wrap_count"] > 0
    assert cluster.run_json("volume", "list") == []


def test_simple_profile_runs_on_a_uri(volume: Volume) -> None:
    result = volume.cluster.run(
        "bench", "--uri", volume.nbd_uri, "--profile", "simple", "--write-fraction", 0.5,
        "--queue-depth", 8, "--working-set", "8MiB", "--warm-up", 0, "--duration", "500ms",
    )
    assert "Every read was correct" in result.stdout


def test_wrong_read_gives_exit_code_1(volume: Volume) -> None:
    foreign_data = os.urandom(MIB)
    with ThreadPoolExecutor() as executor, connect_nbd(volume.nbd_uri) as handle:
        write_bytes(volume.nbd_uri, foreign_data)
        benchmark = executor.submit(
            volume.cluster.run, "bench", "--uri", volume.nbd_uri, "--profile", "simple",
            "--write-fraction", 0, "--working-set", MIB, "--warm-up", 0, "--duration", 2, "--json",
            expected_exit_code=1,
        )
        while not benchmark.done():
            handle.pwrite(foreign_data, 0)
    assert json.loads(benchmark.result().stdout)["groups"][0]["wrong_read_count"] > 0


def test_interrupted_run_deletes_its_volumes(cluster: LocalCluster) -> None:
    command = [str(BINARY), "bench", "--config", str(cluster.config), "--profile", "simple",
               "--working-set", "8MiB", "--duration", "10m"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: any(entry["write_bytes"] for entry in cluster.run_json("volume", "list")),
                "the benchmark writes",
            )
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 1
    assert cluster.run_json("volume", "list") == []
