"""The volume and node commands against a running cluster."""

import json
import os
import pty
import signal
import subprocess

import nbd
import pytest

from local_cluster import BINARY, GIB, MIB, LocalCluster, Volume, run_twinblk, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes
from volume_state import has_only_owner_and_mirror, pause_copies_of_new_write, wait_for_report


@pytest.mark.sanitize
def test_volume_life_cycle_is_safe_to_retry(shared_cluster: LocalCluster) -> None:
    for _ in range(2):
        volume = shared_cluster.create_volume("1GiB", "life-cycle", paid_iops=700)
    expected = {
        "name": "life-cycle", "size_bytes": GIB, "paid_iops": 700, "weight": 700,
        "state": "detached", "attached_host": None, "lease_holder": None, "mirror_host": None,
        "dirty_bytes": 0, "single_copy_bytes": 0, "read_hit_bytes": 0, "read_miss_bytes": 0,
    }
    assert volume.get_report().items() > expected.items()

    attachment = shared_cluster.run_json("volume", "attach", volume.name, "--host", "host1")
    assert attachment["nbd_uri"] == volume.attach("host1").nbd_uri
    volume_id = int(volume.get_report()["id"])
    assert attachment["vhost_user_socket"].endswith(f"/{volume.name}.{volume_id:x}-1.vhu")
    write_bytes(volume.nbd_uri, os.urandom(MIB))
    volume.destage()
    report = wait_for_report(volume, has_only_owner_and_mirror)
    expected |= {"state": "attached", "attached_host": "host1", "lease_holder": "host1"}
    assert report["mirror_host"] in ("host0", "host2") and report["epoch"] > 0
    assert (report | {"mirror_host": None}).items() > expected.items()
    assert volume.name in [entry["name"] for entry in shared_cluster.run_json("volume", "list")]
    for command in (["volume", "list"], ["volume", "show", volume.name], ["status"]):
        assert "host1" in shared_cluster.run(*command).stdout

    for operation in (volume.detach, volume.detach, volume.delete, volume.delete):
        operation()
    assert volume.name not in shared_cluster.run("volume", "list").stdout
    verify_bytes(shared_cluster.create_volume("1GiB", volume.name).attach().nbd_uri, bytes(MIB))


def test_volume_may_be_named_like_a_command(shared_cluster: LocalCluster) -> None:
    for name in ("status", "list", "host"):
        assert shared_cluster.create_volume(MIB, name).get_report()["name"] == name


def test_size_spellings(shared_cluster: LocalCluster) -> None:
    for text, size_bytes in [
        ("10GiB", 10 * GIB), ("10G", 10 * GIB), ("10 GB", 10**10), ("500gb", 500 * 10**9),
        ("1048576", MIB), ("1.5m", 3 * MIB // 2), ("1MB", 1_000_448),
    ]:
        assert shared_cluster.create_volume(text).get_report()["size_bytes"] == size_bytes


@pytest.mark.sanitize
def test_refused_operations_name_the_cause(volume: Volume) -> None:
    for command, exit_code, expected_message in [
        ("volume show missing", 1, "missing"),
        ("volume attach missing --host host0", 1, "missing"),
        (f"volume attach {volume.name} --host host9 --force", 1, "host9"),
        (f"volume attach {volume.name} --host storage0 --force", 1, "storage0"),
        (f"volume attach {volume.name} --host host1", 1, "--force"),
        (f"volume create {volume.name} --size 1G --iops 5", 1, volume.name),
        (f"volume delete {volume.name}", 1, "detach"),
        (f"volume update {volume.name} --size 1M", 2, "shrink"),
        (f"volume salvage {volume.name}", 1, "refused"),
        ("volume create ../escape --size 1G --iops 5", 2, "name"),
        ("node drain host9", 1, "host9"),
    ]:
        result = volume.cluster.run(*command.split(), "--json", expected_exit_code=exit_code)
        assert expected_message in result.stderr and result.stdout == "", command
    assert volume.get_report()["attached_host"] == "host0"


def test_update_changes_rates_and_grows_a_detached_volume(volume: Volume) -> None:
    report = volume.cluster.run_json(
        "volume", "update", volume.name, "--iops", 2000, "--weight", 5, "--limit-iops", 9000
    )
    assert (report["paid_iops"], report["weight"], report["limit_iops"]) == (2000, 5, 9000)
    write_bytes(volume.nbd_uri, b"kept")
    volume.detach()
    volume.cluster.run("volume", "update", volume.name, "--size", "1GiB")
    verify_bytes(volume.attach().nbd_uri, b"kept")
    verify_bytes(volume.nbd_uri, bytes(MIB), GIB - MIB)


@pytest.mark.sanitize
def test_forced_attach_fences_the_old_host(volume: Volume) -> None:
    data = os.urandom(MIB)
    with connect_nbd(volume.nbd_uri) as old_handle:
        old_handle.pwrite(data, 0)
        volume.attach("host2", "--force")
        with pytest.raises(nbd.Error):
            old_handle.pwrite(bytes(MIB), 0)
    verify_bytes(volume.nbd_uri, data)


def test_shared_options_are_accepted_before_and_after_the_command(
    shared_cluster: LocalCluster,
) -> None:
    for config in (shared_cluster.config, shared_cluster.directory):
        options = ["--config", config, "--json", "--timeout", "1m"]
        for arguments in (options + ["status"], ["status"] + options):
            assert "health" in json.loads(run_twinblk(*arguments).stdout)


def test_timeout_fails_and_a_terminal_shows_progress(cluster: LocalCluster) -> None:
    cluster.signal_nodes(["manager0"], signal.SIGSTOP)
    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as screen, open(terminal, "wb") as standard_error:
        result = subprocess.run(
            [BINARY, "volume", "show", "v", "--config", cluster.config, "--timeout", "2"],
            stderr=standard_error, timeout=60,
        )
        assert result.returncode == 1
        assert b"] querying v" in screen.read(4096)


def test_storage_node_is_drained_and_removed_online(cluster: LocalCluster) -> None:
    data = os.urandom(48 * MIB)
    volume = cluster.create_volume(len(data)).attach()
    write_bytes(volume.nbd_uri, data)
    assert cluster.run_json("node", "drain", "storage3")["state"] == "draining"
    cluster.run("node", "undrain", "storage3")
    assert cluster.run_json("node", "remove", "storage0")["state"] == "removed"
    cluster.kill_nodes(["storage0"])
    cluster.wait_until_healthy()
    cluster.stop()
    cluster.start()
    volume.detach()
    verify_bytes(volume.attach("host1").nbd_uri, data)


def test_volume_without_both_copies_is_refused_and_can_be_salvaged(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 4, "--destage-delay", "1h")
    destaged_data = os.urandom(MIB)
    volume = cluster.create_volume(4 * MIB).attach()
    write_bytes(volume.nbd_uri, destaged_data)
    volume.destage()
    lost_hosts = pause_copies_of_new_write(volume, os.urandom(4096))
    cluster.kill_nodes(lost_hosts)
    result = cluster.run(
        "volume", "attach", volume.name, "--host", "host3", "--force", expected_exit_code=1
    )
    assert all(host in result.stderr for host in lost_hosts)
    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")
    salvaged = cluster.run_json("volume", "salvage", volume.name)
    assert salvaged["salvaged_from"] == volume.name
    cluster.run("cluster", "up", cluster.directory)
    verify_bytes(Volume(cluster, salvaged["name"]).attach("host3").nbd_uri, destaged_data)
