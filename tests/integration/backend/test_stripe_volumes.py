"""A volume's life on the stripe backend, through the commands and other projects' clients."""

import json
import random
import re
from pathlib import Path

import pytest

from local_cluster import MIB, LocalCluster, run_program, wait_until
from nbd_client import verify_bytes, write_bytes

SIZE_BYTES = 128 * MIB


def get_allocated_bytes(cluster: LocalCluster) -> int:
    return sum(cluster.get_storage_figures("allocated_bytes").values())


def count_units_by_restart(cluster: LocalCluster) -> list[int]:
    """Returns the counts that the servers log for their two drives when they start."""
    cluster.stop()
    cluster.start()
    return [int(count) for path in cluster.directory.glob("storage*/node.log")
            for count in re.findall(r"loaded drive_id.* unit_count=(\d+)", path.read_text())[-2:]]


@pytest.mark.sanitize
def test_volume_is_written_collected_moved_checked_and_deleted(
    unstarted_cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 6, "--storage-drives", 2,
                  "--storage-shards", 1)
    empty_bytes = get_allocated_bytes(cluster)
    volume = cluster.create_volume(SIZE_BYTES).attach()
    run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={volume.nbd_uri}", "--rw=randwrite",
                "--bsrange=4k-256k", "--iodepth=16", "--loops=2", "--verify=crc32c",
                "--verify_fatal=1", cwd=scratch_directory)
    image = scratch_directory / "source.img"
    image.write_bytes(random.Random(1).randbytes(SIZE_BYTES))
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, volume.nbd_uri)
    volume.detach()
    wait_until(lambda: volume.get_report()["lease_holder"] is None, "the holder has collected")

    check = cluster.run_json("volume", "check", volume.name)
    assert check["is_consistent"] and check["live_bytes"] == SIZE_BYTES, check
    # Three versions of each block were written. The code is 3+3, and an idle volume keeps 10%.
    assert check["raw_bytes"] < 2.4 * SIZE_BYTES, check
    assert sum(count_units_by_restart(cluster)) > 0
    volume.attach("host2")
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image, volume.nbd_uri)

    volume.detach()
    volume.delete()
    # The drives keep a varying amount without any unit, so the units are counted too.
    wait_until(lambda: get_allocated_bytes(cluster) < empty_bytes + SIZE_BYTES,
               "the servers have freed the volume's space")
    wait_until(lambda: count_units_by_restart(cluster) == [0] * 12, "no drive has a unit")


def test_check_reports_blocks_that_are_corrupt_on_every_drive(
    unstarted_cluster: LocalCluster, scratch_directory: Path
) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 3, "--storage-size", "256MiB",
                  "--storage-shards", 1)
    volume = cluster.create_volume(4 * MIB, is_encrypted=False).attach()
    image = scratch_directory / "source.img"
    contents = random.Random(2).randbytes(4 * MIB)
    image.write_bytes(contents)
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, volume.nbd_uri)
    volume.detach()
    wait_until(lambda: volume.get_report()["lease_holder"] is None, "the holder has collected")
    servers = cluster.get_nodes("storage")
    cluster.stop()
    for node in servers.values():
        (path,) = Path(node["data_directory"]).glob("*.device")
        offset = path.read_bytes().index(contents[MIB:MIB + 4096])
        with path.open("r+b") as device:
            device.seek(offset)
            device.write(bytes(512))
    cluster.start()

    result = cluster.run("volume", "check", volume.name, "--json", expected_exit_code=1)
    check = json.loads(result.stdout)
    assert not check["is_consistent"] and check["lost_block_count"] == 1, check
    assert "is not consistent" in result.stderr and "volume salvage" in result.stderr
    volume.attach("host1")
    run_program("qemu-io", "-f", "raw", "-c", f"read 0 {MIB}", volume.nbd_uri)
    result = run_program("qemu-io", "-f", "raw", "-c", f"read {MIB} 4096", volume.nbd_uri,
                         expected_exit_code=1)
    assert "Input/output error" in result.stdout


def test_removal_of_nodes_recodes_a_detached_volume(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-nodes", 6)
    data = random.Random(3).randbytes(24 * MIB)
    volume = cluster.create_volume(len(data)).attach()
    write_bytes(volume.nbd_uri, data)
    volume.detach()
    wait_until(lambda: volume.get_report()["lease_holder"] is None, "the holder has collected")
    assert cluster.run_json("volume", "check", volume.name)["raw_bytes"] < 2.4 * len(data)

    for name in ("storage0", "storage1", "storage2"):
        cluster.run("node", "remove", name, "--timeout", "120s")
        cluster.kill_nodes([name])

    cluster.wait_until_healthy()
    check = cluster.run_json("volume", "check", volume.name)
    assert check["is_fully_redundant"] and check["raw_bytes"] >= 3 * len(data), check
    verify_bytes(volume.attach("host1").nbd_uri, data)
