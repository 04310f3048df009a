"""An urgent copy leaves a source whose device hangs once another source has returned."""

import signal
import time
from pathlib import Path

from faulty_disk import FaultyDisks
from known_bugs import expect_known_bug
from local_cluster import MIB, LocalCluster
from nbd_client import connect_nbd, write_bytes

SIZE_BYTES = 192 * MIB


def test_urgent_copies_leave_a_hung_source(
    unstarted_cluster: LocalCluster, faulty_disks: FaultyDisks
) -> None:
    cluster = unstarted_cluster
    cluster.start("--hosts", 2, "--storage-nodes", 3, "--storage-shards", 1)
    faulty_disks.move_nodes(["storage2"])
    volume = cluster.create_volume(SIZE_BYTES, paid_iops=20000).attach()
    write_bytes(volume.nbd_uri, b"A" * SIZE_BYTES)
    volume.destage()
    cluster.kill_nodes(["storage0"])
    cluster.erase_data_directory("storage0")
    config_path = Path(cluster.get_nodes()["storage0"]["config_file"])
    config_path.write_text(config_path.read_text().replace("bandwidth = 0", "bandwidth = 10000000"))
    time.sleep(2)
    cluster.start_node("storage0")
    time.sleep(3)
    cluster.signal_nodes(["storage1"], signal.SIGSTOP)
    time.sleep(3)
    faulty_disks["storage2"].hold_operations()
    time.sleep(8)
    cluster.signal_nodes(["storage1"], signal.SIGCONT)
    with connect_nbd(volume.nbd_uri) as handle:
        for offset in range(0, SIZE_BYTES, MIB):
            handle.pwrite(b"B" * 4096, offset)
    result = cluster.run("volume", "destage", volume.name, "--timeout", 60, expected_exit_code=None)
    with expect_known_bug("urgent_copy_waits_for_hung_source", is_deterministic=False):
        assert result.returncode == 0, result.stderr
