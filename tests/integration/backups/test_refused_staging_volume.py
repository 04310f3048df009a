"""A restored record may show the volume of a finished import under its staging name."""

import os
import subprocess
from pathlib import Path

from local_cluster import BINARY, MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes
from upgraded_cluster import NodeProcesses


def test_import_keeps_a_refused_staging_volume_of_its_name(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    image_path, backup_path = scratch_directory / "disk.raw", scratch_directory / "cluster.backup"
    image_path.write_bytes(b"x" * MIB)
    command = ["volume", "import", "vm", str(image_path), "--iops", "1000"]
    # Without hosts, the import waits with its staging volume.
    cluster.kill_nodes(cluster.get_nodes("host"))
    with subprocess.Popen([BINARY, *command, "--config", cluster.config]) as process:
        try:
            wait_until(lambda: cluster.run_json("volume", "list"), "the staging volume exists")
            cluster.run("metadata", "backup", backup_path)
        finally:
            process.kill()

    cluster.kill_nodes(name for name, pid in cluster.get_pids().items() if pid)
    cluster.erase_data_directory("etcd0")
    for path in cluster.directory.glob("*/data/*.journal"):
        path.unlink()
    with NodeProcesses(cluster) as processes:
        cluster.start_node("etcd0")
        for name in processes.nodes.keys() - {"etcd0"}:
            processes.start_node(name)
        wait_until(lambda: cluster.run("status", expected_exit_code=None).stdout, "a manager runs")
        (staging_name,) = cluster.run_json("metadata", "restore", backup_path)["refused_volumes"]
        cluster.run(*command)
        assert {item["name"] for item in cluster.run_json("volume", "list")} == {staging_name, "vm"}


def test_import_passes_an_earlier_attempt_whose_hosts_are_down(
    unstarted_cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 5)
    image_path = scratch_directory / "disk.raw"
    with image_path.open("wb") as file:  # The import reads 4 MiB for each of these bytes.
        for index in range(8192):
            os.pwrite(file.fileno(), b"x", index * 4 * MIB)
    command = ["volume", "import", "vm", str(image_path), "--iops", "1000"]

    def list_log_hosts() -> list[str]:
        reports = (cluster.run_json("volume", "show", volume["name"])
                   for volume in cluster.run_json("volume", "list"))
        return [host for report in reports for host in report["open_fragment_hosts"]]

    with subprocess.Popen([BINARY, *command, "--config", cluster.config]) as process:
        try:
            wait_until(list_log_hosts, "the staging volume has a log")
        finally:
            process.kill()
    log_hosts = list_log_hosts()
    cluster.kill_nodes(log_hosts)
    live_host = min(set(cluster.get_nodes("host")) - set(log_hosts))
    image_path.write_bytes(b"x" * MIB)
    cluster.run(*command)
    verify_bytes(Volume(cluster, "vm").attach(live_host).nbd_uri, b"x" * MIB)
