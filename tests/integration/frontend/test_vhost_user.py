"""Real guests on vhost-user-blk, and the load generator's vhost-user driver."""

import signal
import stat
from pathlib import Path
from xml.etree import ElementTree

import pytest

from guest import MEMORY_SIZE, Guest
from local_cluster import GIB, MIB, LocalCluster, Volume, wait_until
from migrating_guest import MonitoredGuest
from nbd_client import verify_bytes, write_bytes
from volume_state import wait_for_report

QUEUE_COUNT = 4
# Each vCPU has a queue. Its writer overwrites the MiB with its index in requests of its own size
# and reads it back, until /tmp/stop exists. /tmp/roundsN counts the rounds.
# The first size covers partial blocks, because BusyBox's dd drops O_DIRECT for sizes below a page.
START_WRITERS = (
    "cpu=0; for size in 4608 4096 65536 1048576; do ("
    "count=$((size > 4608 ? 1048576 / size : 64)); until [ -e /tmp/stop ]; do "
    "head -c $((size * count)) /dev/urandom >/tmp/data$cpu && "
    "taskset $((1 << cpu)) dd if=/tmp/data$cpu of=/dev/vda oflag=direct bs=$size "
    "seek=$((cpu * 1048576 / size)) status=none && "
    "taskset $((1 << cpu)) dd if=/dev/vda iflag=direct bs=$size count=$count "
    "skip=$((cpu * 1048576 / size)) status=none | cmp - /tmp/data$cpu || touch /tmp/failed; "
    "echo >>/tmp/rounds$cpu; done; touch /tmp/done$cpu) & cpu=$((cpu + 1)); done"
)


def make_arguments(volume: Volume, device_options: str = "") -> list[str]:
    *arguments, device = volume.qemu_vhost_user_arguments
    return ["-smp", str(QUEUE_COUNT), *arguments, device + device_options]


def wait_in_guest(guest: Guest, condition: str) -> None:
    guest.run_command(f"until {condition}; do usleep 20000; done")


def wait_for_rounds(guest: Guest) -> None:
    """Returns when every writer has run one whole round that started after this call."""
    guest.run_command("rm -f /tmp/rounds*")
    for cpu in range(QUEUE_COUNT):
        wait_in_guest(guest, f"[ $(cat /tmp/rounds{cpu} 2>/dev/null | wc -l) -ge 2 ]")


def stop_writers(guest: Guest) -> None:
    guest.run_command("touch /tmp/stop")
    wait_in_guest(guest, f"[ $(ls /tmp | grep -c done) = {QUEUE_COUNT} ]")
    guest.run_command("[ ! -e /tmp/failed ] && ! dmesg | grep -iE 'I/O error|not a head'")


def test_attach_prints_a_private_socket_and_libvirt_xml(volume: Volume) -> None:
    result = volume.cluster.run_json("volume", "attach", volume.name, "--host", "host0")
    assert stat.filemode(Path(result["vhost_user_socket"]).stat().st_mode) == "srw-------"
    assert result["qemu_9_2_vhost_user_arguments"][1].endswith(",reconnect-ms=1000")
    source = ElementTree.fromstring(result["libvirt_xml"]).find("source")
    assert source is not None and source.get("path") == result["vhost_user_socket"]
    assert wait_for_report(volume)["vhost_user_socket"] == result["vhost_user_socket"]


def test_load_generator_verifies_the_full_host_profile(shared_cluster: LocalCluster) -> None:
    report = shared_cluster.run_json(
        "bench", "--protocol", "vhost-user", "--single-host", "--rate-scale", 0.02,
        "--working-set", "32MiB", "--warm-up", 0, "--duration", 1)
    group = report["groups"][0]
    assert (group["error_count"], group["wrong_read_count"]) == (0, 0)
    assert group["verified_bytes"] >= 30 * MIB


def test_guest_writes_discards_and_sees_growth(volume: Volume) -> None:
    write_bytes(volume.nbd_uri, b"\xff" * (3 * MIB), 8 * MIB)
    # Unlike the other guests, this one uses direct descriptors and the rings' flags.
    with Guest(make_arguments(volume, ",event_idx=off,indirect_desc=off")) as guest:
        assert len(guest.run_command("ls /sys/block/vda/mq").split()) == QUEUE_COUNT
        assert guest.run_command("cat /sys/block/vda/serial").strip() == volume.name
        guest.run_command(START_WRITERS)
        wait_for_rounds(guest)
        guest.run_command(f"blkdiscard -o {9 * MIB} -l {MIB} /dev/vda")

        volume.cluster.run("volume", "update", volume.name, "--size", "1GiB")
        wait_in_guest(guest, f"[ $(cat /sys/block/vda/size) = {GIB // 512} ]")
        guest.run_command("yes grown | head -c 4096 >/tmp/last && "
                          f"dd if=/tmp/last of=/dev/vda oflag=direct bs=4k seek={GIB // 4096 - 1}")
        wait_for_rounds(guest)
        stop_writers(guest)

    volume.destage()
    volume.detach()
    volume.attach("host2")
    verify_bytes(volume.nbd_uri, b"\xff" * MIB + bytes(MIB) + b"\xff" * MIB, 8 * MIB)
    verify_bytes(volume.nbd_uri, bytes(4096) + b"grown\n" * 682, GIB - 8192)


def test_guest_survives_pauses_and_added_memory(
    volume: Volume, tmp_path_factory: pytest.TempPathFactory
) -> None:
    arguments = [*make_arguments(volume), "-m", f"{MEMORY_SIZE},slots=16,maxmem=4G"]
    guest = MonitoredGuest(arguments, tmp_path_factory.mktemp("m") / "qmp", is_incoming=False)
    with guest:
        guest.run_command(START_WRITERS)
        wait_for_rounds(guest)
        # This exceeds the eight regions that one memory table message can hold.
        for index in range(10):
            guest.execute_qmp("object-add", {"qom-type": "memory-backend-memfd", "id": f"m{index}",
                                             "size": 128 * MIB, "share": True})
            guest.execute_qmp("device_add", {"driver": "pc-dimm", "memdev": f"m{index}"})
            guest.execute_qmp("stop")
            guest.execute_qmp("cont")
        guest.execute_qmp("stop")
        volume.cluster.run("volume", "update", volume.name, "--size", "1GiB")
        guest.execute_qmp("cont")
        wait_in_guest(guest, f"[ $(cat /sys/block/vda/size) = {GIB // 512} ]")
        wait_for_rounds(guest)
        stop_writers(guest)


@pytest.mark.sanitize
def test_guest_survives_host_restarts_with_requests_in_flight(cluster: LocalCluster) -> None:
    volume = cluster.create_volume(128 * MIB).attach()
    with Guest(make_arguments(volume)) as guest:
        guest.run_command(START_WRITERS)
        wait_for_rounds(guest)
        cluster.kill_nodes(["host0"])
        cluster.start_node("host0")
        wait_for_rounds(guest)

        # Without a mirror, the host fetches a request from every queue and completes none.
        cluster.signal_nodes(["host1", "host2"], signal.SIGSTOP)
        wait_until(lambda: sum(map(int, guest.run_command("cat /sys/block/vda/inflight").split()))
                   >= QUEUE_COUNT, "every writer waits")
        cluster.kill_nodes(["host0"])
        cluster.signal_nodes(["host1", "host2"], signal.SIGCONT)
        # QEMU does not read the configuration when it reconnects.
        cluster.run("volume", "update", volume.name, "--size", "1GiB")
        cluster.start_node("host0")
        wait_for_rounds(guest)
        wait_in_guest(guest, f"[ $(cat /sys/block/vda/size) = {GIB // 512} ]")
        stop_writers(guest)
