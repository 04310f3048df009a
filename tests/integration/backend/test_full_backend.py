"""A full backend holds writes and reports why, and a discard resumes them."""

import os

import nbd

from local_cluster import KIB, MIB, LocalCluster, wait_until
from nbd_client import connect_nbd, verify_bytes
from volume_state import wait_for_report

WRITE_BYTES = 256 * KIB


def test_discard_behind_held_writes_resumes_them(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start(
        "--storage-nodes", 3, "--storage-size", "64MiB",
        "--host-shards", 1, "--storage-shards", 1,
    )
    volume = cluster.create_volume(128 * MIB).attach()
    data = os.urandom(WRITE_BYTES)
    with connect_nbd(volume.nbd_uri) as handle:
        end_offset = 0

        def write_until_held() -> bool:
            nonlocal end_offset
            while handle.aio_in_flight() == 0 or handle.poll(200):
                if handle.aio_in_flight() == 0:
                    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), end_offset)
                    end_offset += WRITE_BYTES
            report = volume.get_report()
            # The host's own estimate holds writes earlier, until a manager's next report.
            return ("backend_full" in (report["throttle_reason"] or "")
                    and report["dirty_bytes"] == 0
                    and cluster.run_json("status")["health"] == "critical")

        wait_until(write_until_held, "the backend is full")
        # The discard is queued behind these held writes.
        for _ in range(8):
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), end_offset)
            end_offset += WRITE_BYTES
        wait_for_report(volume, lambda report: "the backend is full" in (report["problem"] or ""))
        wait_until(lambda: " is full, so writes wait; delete" in cluster.run("status").stdout,
                   "status reports it")
        assert cluster.run_json("status")["warnings"]

        handle.trim(32 * MIB, 0)
        while handle.aio_in_flight():
            handle.poll(-1)
    volume.destage()
    cluster.wait_until_healthy()
    verify_bytes(volume.nbd_uri, bytes(32 * MIB) + data * ((end_offset - 32 * MIB) // WRITE_BYTES))
