"""A stripe server has several drives, and no node creates a file in place of a missing device."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from local_cluster import BINARY, MIB, LocalCluster, run_program, wait_until
from metrics_client import get_metrics_urls, get_value, scrape_node
from nbd_client import verify_bytes, write_bytes


def test_server_runs_without_a_failed_drive(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-drives", 3, "--storage-size", "3TiB")
    node = cluster.get_nodes()["storage0"]
    log_path = Path(node["log_file"])

    def list_loaded_drives() -> list[str]:
        return re.findall(r"loaded drive_id=(\w+)", log_path.read_text())

    wait_until(lambda: len(list_loaded_drives()) == 3, "three drives are loaded")
    drive_ids = set(list_loaded_drives())
    # The sparse drives share their file system. The factor allows for its other users.
    size_bytes = cluster.get_storage_figures("size_bytes")["storage0"]
    free_bytes = shutil.disk_usage(node["data_directory"]).free
    assert 0 < size_bytes < 2 * free_bytes or free_bytes >= 1 << 40
    cluster.kill_nodes(["storage0"])
    with (Path(node["data_directory"]) / "drive1.device").open("r+b") as drive:
        drive.seek(MIB // 16)
        drive.write(b"x" * 8192)
    cluster.start_node("storage0")
    wait_until(lambda: len(list_loaded_drives()) == 5, "two drives are loaded again")
    assert set(list_loaded_drives()) == drive_ids
    assert "no valid superblock" in log_path.read_text()


def test_server_runs_without_drives_that_lost_their_label_or_shrank(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-drives", 3, "--storage-size", "768MiB")
    directory = Path(cluster.get_nodes()["storage0"]["data_directory"])
    cluster.kill_nodes(["storage0"])
    with (directory / "drive1.device").open("r+b") as drive:
        drive.write(b"x" * (MIB // 16))
    os.truncate(directory / "drive2.device", 128 * MIB)
    cluster.start_node("storage0")

    def list_states() -> list[str]:
        return sorted(drive["state"] for drive in cluster.run_json("drive", "list", "storage0"))

    wait_until(lambda: list_states() == ["missing", "missing", "up"], "one drive serves")
    with (directory / "drive1.device").open("rb") as file:
        assert file.read(MIB // 16) == b"x" * (MIB // 16)


@pytest.mark.skipif(os.geteuid() != 0, reason="a private mount namespace needs root")
def test_missing_device_node_is_not_created(cluster: LocalCluster) -> None:
    missing_path = "/dev/disk/missing"
    cluster.kill_nodes(["host0", "storage0"])

    def make_command(role: str) -> list[str]:
        """The node gets an empty /dev of its own, in which it could create the file."""
        path = Path(cluster.get_nodes()[f"{role}0"]["config_file"])
        config = path.read_text().replace("data_directory", "state_directory")
        path.write_text(config.replace("[device]", f"[device]\npath = '{missing_path}'"))
        script = 'mount -t tmpfs none /dev && exec "$0" "$@"'
        return ["unshare", "--mount", "sh", "-c", script, str(BINARY), role, "--config", str(path)]

    result = run_program(*make_command("storage"), expected_exit_code=1)
    assert "no file is created under /dev" in result.stderr
    with subprocess.Popen(make_command("host"), stderr=subprocess.DEVNULL) as host:
        try:
            wait_until(
                lambda: f"cannot use device {missing_path}" in cluster.run("status").stdout,
                "status reports the host's device",
            )
            assert not os.listdir(f"/proc/{host.pid}/root/dev")
        finally:
            host.terminate()


def test_drive_is_replaced_while_its_server_runs(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-drives", 2)
    volume = cluster.create_volume(8 * MIB).attach()
    data = os.urandom(8 * MIB)
    write_bytes(volume.nbd_uri, data)
    volume.destage()
    volume.detach()
    node = cluster.get_nodes()["storage0"]
    pid = cluster.get_pids()["storage0"]

    def get_group_counts() -> dict[str, int]:
        return {drive["id"]: drive["group_count"]
                for drive in cluster.run_json("drive", "list")
                if drive["node"] == "storage0"}

    old_drive_ids = set(get_group_counts())
    with Path(node["config_file"]).open("a") as config:
        config.write("[[drives]]\npath = 'absent.device'\n"
                     "[[drives]]\npath = 'added.device'\nsize = '8GiB'\n")
    cluster.signal_nodes(["storage0"], signal.SIGHUP)
    wait_until(lambda: len(get_group_counts()) == 3, "the added drive is listed")
    assert re.search(r"cannot add drive \S*absent.device", Path(node["log_file"]).read_text())
    cluster.signal_nodes(["storage0"], signal.SIGHUP)
    for drive_id in old_drive_ids:
        cluster.run("drive", "remove", "storage0", drive_id)
    group_counts = get_group_counts()
    assert len(group_counts) == 3
    assert {drive_id for drive_id, count in group_counts.items() if count == 0} == old_drive_ids
    cluster.wait_until_healthy()
    verify_bytes(volume.attach("host1").nbd_uri, data)
    assert cluster.get_pids()["storage0"] == pid


def test_reload_stops_reporting_removed_and_failed_drives(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-drives", 3)
    node = cluster.get_nodes()["storage0"]
    drives = {Path(drive["path"]).name: drive
              for drive in cluster.run_json("drive", "list", "storage0")}
    assert all(f"drive_id={drive['id']} " in Path(node["log_file"]).read_text()
               for drive in drives.values())
    for name in ("drive1.device", "drive2.device"):
        cluster.run("drive", "remove", "storage0", drives[name]["path"])
    assert "0 drives with the path" in cluster.run(
        "drive", "remove", "storage0", "/absent", expected_exit_code=1).stderr
    cluster.kill_nodes(["storage0"])
    with open(drives["drive2.device"]["path"], "r+b") as file:
        file.write(b"x" * MIB)
    cluster.start_node("storage0")
    cluster.wait_until_healthy()

    def get_counts() -> tuple[float, float]:
        text = scrape_node(get_metrics_urls(cluster)["storage0"])
        return get_value(text, "storage_drives"), get_value(text, "device_failed_shards")

    assert get_counts() == (3, 1)
    size_bytes = cluster.get_storage_figures("size_bytes")["storage0"]
    path = Path(node["config_file"])
    sections = re.split(r"(?m)^(?=\[)", path.read_text())
    path.write_text("".join(text for text in sections if not re.search("drive[12].device", text)))
    cluster.signal_nodes(["storage0"], signal.SIGHUP)
    wait_until(lambda: get_counts() == (1, 0), "the node reports one drive")
    wait_until(lambda: cluster.get_storage_figures("size_bytes")["storage0"] < 0.75 * size_bytes,
               "the capacity has fallen")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("role", ["host", "storage"])
def test_larger_device_size_is_refused(cluster: LocalCluster, role: str) -> None:
    cluster.kill_nodes([f"{role}0"])
    path = Path(cluster.get_nodes()[f"{role}0"]["config_file"])
    path.write_text(re.sub(r"(?m)^size = .*", 'size = "500TiB"', path.read_text()))
    option_lists: list[list[str]] = [["--check"], []]
    for options in option_lists:
        result = run_program(BINARY, role, "--config", path, *options, expected_exit_code=2)
        assert "a device cannot grow" in result.stderr
