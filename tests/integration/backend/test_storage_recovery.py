"""Operator commands while storage nodes are lost or lack their devices."""

import os
import shutil
from pathlib import Path

from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes, write_bytes
from test_corrupt_blocks import overwrite_stored_block
from volume_state import pause_copies_of_new_write


def test_removal_of_lost_nodes_lets_restarted_last_replica_serve(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 5)
    lost_nodes, spare_nodes = ["storage0", "storage1"], ["storage3", "storage4"]
    for name in spare_nodes:
        cluster.run("node", "drain", name)
    data = os.urandom(MIB)
    volume = cluster.create_volume(MIB).attach()
    write_bytes(volume.nbd_uri, data)
    volume.destage()
    volume.detach()
    cluster.wait_until_healthy()
    # Without a manager, the last replica cannot be evicted while the nodes are being killed.
    managers = list(cluster.get_nodes("manager"))
    cluster.kill_nodes(managers + lost_nodes + ["storage2"])
    for name in ["storage2"] + managers:
        cluster.start_node(name)
    for name in spare_nodes:
        cluster.run("node", "undrain", name)

    # The restarted replica may be old, so it serves only after both removals.
    flags = ["--accept-rollback-risk", "--accept-metadata-loss"]
    cluster.run("node", "remove", lost_nodes[0], *flags, "--timeout", "90s")
    cluster.run("volume", "check", volume.name, "--timeout", "5s", expected_exit_code=1)
    cluster.run("node", "remove", lost_nodes[1], *flags, "--timeout", "90s")

    verify_bytes(volume.attach("host1").nbd_uri, data)
    cluster.wait_until_healthy()


def test_salvage_fails_until_absent_devices_return(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 4, "--storage-nodes", 3, "--destage-delay", "1h")
    data = os.urandom(MIB)
    volume = cluster.create_volume(MIB).attach()
    write_bytes(volume.nbd_uri, data)
    volume.destage()
    directories = {
        name: Path(node["data_directory"]) for name, node in cluster.get_nodes("storage").items()
    }
    cluster.kill_nodes(pause_copies_of_new_write(volume, data[:4096]) + list(directories))
    for name, directory in directories.items():
        directory.rename(directory.with_suffix(".absent"))
        cluster.start_node(name)
    wait_until(lambda: volume.get_report()["state"] == "refused", "the volume is refused")

    failure = cluster.run("volume", "salvage", volume.name, "--timeout", "60s",
                          expected_exit_code=1)
    assert "lacks its device" in failure.stderr

    cluster.kill_nodes(directories)
    for name, directory in directories.items():
        shutil.rmtree(directory)
        directory.with_suffix(".absent").rename(directory)
        cluster.start_node(name)
    wait_until(lambda: " groups " not in str(cluster.run_json("status")["problems"]),
               "the groups recover")
    assert cluster.run_json("volume", "salvage", volume.name)["unreadable_bytes"] == 0
    cluster.run("cluster", "up", cluster.directory)
    verify_bytes(Volume(cluster, f"{volume.name}-salvaged").attach("host3").nbd_uri, data)


def test_stopped_node_with_only_intact_copy_is_removed_only_with_accepted_risk(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 4, "--racks", 4, "--storage-size", "128MiB")
    cluster.run("node", "drain", "storage3")
    block = os.urandom(4096)
    volume = cluster.create_volume(MIB, is_encrypted=False).attach()
    write_bytes(volume.nbd_uri, block)
    volume.destage()
    cluster.wait_until_healthy()
    cluster.kill_nodes(["storage2"])
    overwrite_stored_block(cluster, block, os.urandom(4096), node_count=2)
    cluster.run("node", "undrain", "storage3")

    for command in ("drain", "remove"):
        wait_until(lambda: "if its device is destroyed" in cluster.run(
            "node", command, "storage2", "--timeout", "2s", expected_exit_code=1).stderr,
            f"`node {command}` waits for the stopped node")
    cluster.run("node", "remove", "storage2", "--accept-rollback-risk", "--timeout", "90s")


def test_node_whose_registration_is_refused_is_not_up(cluster: LocalCluster) -> None:
    cluster.kill_nodes(["storage0"])
    config_path = cluster.directory / "storage0" / "node.toml"
    config_path.write_text(config_path.read_text().replace("rack0", "other"))
    cluster.start_node("storage0")
    wait_until(lambda: "storage0 runs but has no registered" in str(cluster.run_json("status")),
               "status names the node")
