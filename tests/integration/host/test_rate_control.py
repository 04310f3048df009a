"""Tests what operators see of rate control, and online changes of a volume's rate.

The reported figures are checked in virtual time, by tests/simulation/qos/rate_report_test.cc.
"""

from __future__ import annotations

import contextlib
import subprocess
import tempfile
from collections.abc import Iterator

import pytest
from local_cluster import LocalCluster, Volume, run_program, wait_until
from nbd_client import write_bytes
from volume_state import wait_for_report


@pytest.fixture
def tmpfs_directory() -> Iterator[str]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield directory


def make_fio_command(volume: Volume, *options: str) -> list[str]:
    return ["fio", "--name=job", "--ioengine=nbd", f"--uri={volume.nbd_uri}", *options]


@contextlib.contextmanager
def run_load(volume: Volume, pattern: str) -> Iterator[None]:
    command = make_fio_command(
        volume, f"--rw={pattern}", "--bs=16k", "--iodepth=256", "--time_based", "--runtime=300",
        "--thread")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def wait_for_reason(volume: Volume, reason: str, is_expected: bool = True) -> None:
    wait_for_report(
        volume, lambda report: (reason in (report["throttle_reason"] or "")) == is_expected)


def test_limit_is_reported_and_changes_online(cluster: LocalCluster) -> None:
    volume = cluster.create_volume("16MiB", paid_iops=100).attach()
    assert volume.get_report()["throttle_reason"] is None
    cluster.run("volume", "update", volume.name, "--limit-iops", 100)
    with run_load(volume, "randrw"):
        wait_for_reason(volume, "limit")
        wait_for_report(volume, lambda report: report["delivered_iops"] > 0)
        cluster.run("volume", "update", volume.name, "--limit-iops", 0)
        wait_for_reason(volume, "limit", is_expected=False)
    volume.detach()


def test_host_refuses_more_paid_iops_than_its_capacity(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start()
    cluster.create_volume("16MiB", paid_iops=45_000).attach("host0")
    volume = cluster.create_volume("16MiB", paid_iops=20_000)
    hosts = {node["name"]: node for node in cluster.run_json("status")["nodes"]}
    assert (hosts["host0"]["attached_paid_iops"], hosts["host0"]["max_paid_iops"]) == (
        45_000, 60_000)

    result = cluster.run("volume", "attach", volume.name, "--host", "host0", expected_exit_code=1)
    assert "max_paid_iops=60000" in result.stderr
    volume.attach("host1")
    result = cluster.run("volume", "update", volume.name, "--iops", 60_001, expected_exit_code=1)
    assert "max_paid_iops=60000" in result.stderr
    cluster.run("volume", "update", volume.name, "--iops", 60_000)

    cluster.run("volume", "attach", volume.name, "--host", "host0", "--force")
    assert "host0 has attached_paid_iops=105000" in str(cluster.run_json("status")["warnings"])


def test_oversubscription_is_reported_with_storage_on_disk(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3, "--storage-iops", 1000)
    volume = cluster.create_volume("256MiB", paid_iops=3000).attach()

    with run_load(volume, "randwrite"):
        wait_until(lambda: cluster.run_json("status")["is_oversubscribed"], "status reports it")


def test_oversubscription_is_reported_until_paid_rate_fits(
    tmpfs_directory: str, unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    # On a busy disk, the sync latency would limit destage before --storage-iops does.
    cluster.start("--storage-nodes", 3, "--storage-iops", 1000,
                  "--storage-directory", tmpfs_directory)
    volume = cluster.create_volume("256MiB", paid_iops=3000).attach()
    run_program(*make_fio_command(volume, "--rw=write", "--bs=1M", "--size=4M"))

    def is_healthy_and_oversubscribed() -> bool:
        status = cluster.run_json("status")
        is_reported = status["is_oversubscribed"] and status["backend_capacity_iops"] > 0
        return bool(is_reported and status["health"] == "ok")

    with run_load(volume, "randwrite"):
        wait_for_reason(volume, "dirty_budget")
        wait_for_reason(volume, "backend_oversubscribed")
        wait_until(is_healthy_and_oversubscribed, "status reports it")

        cluster.run("volume", "update", volume.name, "--iops", 200)
        wait_for_reason(volume, "backend_saturated")
        wait_until(lambda: not cluster.run_json("status")["is_oversubscribed"], "the rate fits")


def test_source_keeps_its_capacity_while_a_volume_can_return(cluster: LocalCluster) -> None:
    moved = cluster.create_volume("16MiB", paid_iops=45_000).attach("host0")
    other = cluster.create_volume("16MiB", paid_iops=45_000)
    nbd_uri = cluster.run_json("volume", "migrate", moved.name, "--to", "host1")["nbd_uri"]
    cluster.run("volume", "migrate", moved.name, "--commit")
    result = cluster.run("volume", "attach", other.name, "--host", "host0", expected_exit_code=1)
    assert "max_paid_iops=60000" in result.stderr
    assert f"volume attach {moved.name} --host host1 --force" in result.stderr
    write_bytes(nbd_uri, b"x")
    wait_until(lambda: moved.get_report()["migration_phase"] == "completed", "it cannot return")
    other.attach("host0")


def test_default_capacity_follows_the_shards_that_run(cluster: LocalCluster) -> None:
    cluster.kill_nodes(["host0"])
    config_path = cluster.directory / "host0/node.toml"
    assert "shards = 1" in config_path.read_text()
    config_path.write_text(config_path.read_text().replace("shards = 1", "shards = 2"))
    cluster.start_node("host0")
    cluster.wait_until_healthy()
    hosts = {node["name"]: node for node in cluster.run_json("status")["nodes"]}
    assert hosts["host0"]["max_paid_iops"] == 60_000
