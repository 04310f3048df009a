"""The drivers through Cinder's services, and through Nova's libvirt driver with real guests.

The tests are few and long, because each pytest worker starts its own Cinder.
"""

import os
import signal
import sys
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import nbd
import pytest

from cinder_service import CinderService, make_connector
from driver_installation import install_drivers
from local_cluster import GIB, MIB, run_program, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes
from nova_compute import NovaCompute

DATA = os.urandom(MIB)
COMPLIANCE_PROGRAM = """
import unittest
from cinder import objects
objects.register_all()
from twinblk.openstack import cinder_driver
unittest.main("cinder.tests.compliance.test_volume_drivers", verbosity=2)
"""


@pytest.fixture(scope="module")
def cinder() -> Iterator[CinderService]:
    # The size of a drive that exceeds its file system changes with the other files there.
    with (install_drivers("--storage-size", "8GiB") as installation,
          CinderService(installation) as service):
        service.wait_until_ready()
        yield service


@contextmanager
def attach_volume(cinder: CinderService, volume_id: str) -> Iterator[str]:
    attachment = cinder.create_attachment(volume_id, make_connector("host1"))
    yield attachment["connection_info"]["nbd_uri"]
    cinder.delete_attachment(attachment)


def verify_volume(cinder: CinderService, volume_id: str, expected_data: bytes) -> None:
    name = f"volume-{volume_id}"
    export = cinder.cluster.run_json("volume", "attach", name, "--host", "host2")
    verify_bytes(export["nbd_uri"], expected_data)
    cinder.cluster.run("volume", "detach", name)


def create_volume_type(cinder: CinderService, **qos_specs: str) -> str:
    name = str(uuid.uuid4())
    response = cinder.send_request("POST", "types", {"volume_type": {"name": name}})
    type_id: str = response["volume_type"]["id"]
    response = cinder.send_request("POST", "qos-specs", {"qos_specs": {"name": name, **qos_specs}})
    cinder.send_request(
        "GET", f"qos-specs/{response['qos_specs']['id']}/associate?vol_type_id={type_id}")
    return type_id


def check_rates_snapshots_and_clones(cinder: CinderService) -> None:
    volume_type = create_volume_type(cinder, iops="700", iops_per_gib="400", limit_iops="9000")
    volume_id = cinder.create_object("volume", size=1, volume_type=volume_type)
    assert cinder.get_report(volume_id)["paid_iops"] == 700
    assert cinder.get_report(volume_id)["labels"] == {"openstack/project": "abc"}
    with attach_volume(cinder, volume_id) as nbd_uri:
        cinder.run_action(volume_id, "os-extend", "in-use", new_size=2)
        write_bytes(nbd_uri, DATA)
        snapshot_id = cinder.create_object("snapshot", volume_id=volume_id)
        write_bytes(nbd_uri, DATA[::-1])
        clone_id = cinder.create_object("volume", source_volid=volume_id, size=3)
    report = cinder.get_report(volume_id)
    assert (report["size_bytes"], report["paid_iops"], report["limit_iops"]) == (2 * GIB, 800, 9000)
    cinder.run_action(volume_id, "os-retype", new_type=create_volume_type(cinder, iops="3000"))
    report = cinder.get_report(volume_id)
    assert (report["state"], report["paid_iops"], report["limit_iops"]) == ("detached", 3000, None)
    restored_id = cinder.create_object("volume", snapshot_id=snapshot_id)
    cinder.run_action(volume_id, "revert", snapshot_id=snapshot_id)
    verify_volume(cinder, volume_id, DATA)
    cinder.wait_for_status("snapshot", snapshot_id)
    cinder.delete_object("snapshot", snapshot_id)
    assert cinder.cluster.run_json("snapshot", "list", f"volume-{volume_id}") == []
    cinder.delete_object("volume", volume_id)
    cinder.cluster.run("volume", "show", f"volume-{volume_id}", expected_exit_code=1)
    verify_volume(cinder, restored_id, DATA)
    verify_volume(cinder, clone_id, DATA[::-1])
    assert cinder.get_report(clone_id)["size_bytes"] == 3 * GIB


def check_images(cinder: CinderService) -> None:
    image_id, directory = str(uuid.uuid4()), cinder.directory / "images"
    (directory / "raw").write_bytes(DATA + bytes(MIB) + DATA)
    run_program("qemu-img", "convert", "-O", "qcow2", directory / "raw", directory / image_id)
    volume_id = cinder.create_object("volume", size=1, imageRef=image_id)
    verify_volume(cinder, volume_id, DATA + bytes(MIB) + DATA)
    upload = cinder.run_action(volume_id, "os-volume_upload_image", image_name="copy",
                               disk_format="qcow2")["os-volume_upload_image"]
    run_program("qemu-img", "compare", directory / "raw", directory / upload["image_id"])
    assert cinder.cluster.run_json("snapshot", "list", f"volume-{volume_id}") == []


def check_groups(cinder: CinderService) -> None:
    group_type = cinder.send_request("POST", "group_types", {"group_type": {
        "name": "consistent", "group_specs": {"consistent_group_snapshot_enabled": "<is> True"},
    }})["group_type"]["id"]
    volume_type = create_volume_type(cinder, iops="1000")
    group_id = cinder.create_object("group", group_type=group_type, volume_types=[volume_type])
    for size_gib in (1, 2):
        volume_id = cinder.create_object(
            "volume", size=size_gib, group_id=group_id, volume_type=volume_type)
        with attach_volume(cinder, volume_id) as nbd_uri:
            write_bytes(nbd_uri, DATA[size_gib:])
    snapshot_id = cinder.create_object("group_snapshot", group_id=group_id)
    first, second = cinder.cluster.run_json("snapshot", "list")
    assert first["group_id"] == second["group_id"]
    for source in ({"group_snapshot_id": snapshot_id}, {"source_group_id": group_id}):
        copy = cinder.send_request("POST", "groups/action", {"create-from-src": source})["group"]
        cinder.wait_for_status("group", copy["id"])
        volumes = cinder.send_request("GET", f"volumes/detail?group_id={copy['id']}")["volumes"]
        assert len(volumes) == 2
        for volume in volumes:
            verify_volume(cinder, volume["id"], DATA[volume["size"]:])
    cinder.delete_object("group_snapshot", snapshot_id)
    assert cinder.cluster.run_json("snapshot", "list") == []


def check_connections(cinder: CinderService) -> None:
    volume_id = cinder.create_object("volume", size=1)
    source = cinder.create_attachment(volume_id, make_connector("host0"))
    with connect_nbd(source["connection_info"]["nbd_uri"]) as handle:
        # A resize on one host, and a live migration that is rolled back.
        for host in ("host0", "host1"):
            cinder.delete_attachment(cinder.create_attachment(volume_id, make_connector(host)))
            handle.pwrite(DATA, 0)
            assert cinder.get_report(volume_id)["state"] == "attached"
        destination = cinder.create_attachment(volume_id, make_connector("host1"))
        cinder.delete_attachment(source)
        with pytest.raises(nbd.Error):
            handle.pwrite(b"stale", 0)
    cinder.run_action(volume_id, "os-terminate_connection", "in-use",
                      connector=make_connector("host0"))
    # Another instance cannot take the volume, even if an administrator resets its status.
    cinder.run_action(volume_id, "os-reset_status", status="available")
    cinder.create_attachment(volume_id, make_connector("host2"), True, str(uuid.uuid4()))
    verify_bytes(destination["connection_info"]["nbd_uri"], DATA)

    volume_id = cinder.create_object("volume", size=1)
    export = cinder.cluster.run_json("volume", "attach", f"volume-{volume_id}", "--host", "host2")
    assert "compute_driver" in str(cinder.create_attachment(volume_id, {"host": "a"}, True))
    cinder.create_attachment(volume_id, make_connector("host0"), should_fail=True)
    write_bytes(export["nbd_uri"], DATA)
    assert cinder.get_report(volume_id)["migration_phase"] is None


def test_cinder_operations_keep_data_and_the_driver_is_compliant(cinder: CinderService) -> None:
    (pool,) = cinder.send_request("GET", "scheduler-stats/get_pools?detail=true")["pools"]
    usable_gib = sum(cinder.cluster.get_storage_figures("size_bytes").values()) / 3 / GIB
    for key in ("free_capacity_gb", "total_capacity_gb"):
        assert pool["capabilities"][key] == pytest.approx(usable_gib, rel=0.01)
    with ThreadPoolExecutor(6) as executor:  # The driver's calls overlap under eventlet.
        for volume_id in executor.map(lambda _: cinder.create_object("volume", size=1), range(6)):
            assert cinder.get_report(volume_id)["paid_iops"] == 500
    check_rates_snapshots_and_clones(cinder)
    check_images(cinder)
    check_groups(cinder)
    check_connections(cinder)
    result = run_program(sys.executable, "-c", COMPLIANCE_PROGRAM, cwd=cinder.directory)
    assert "Ran 2 tests" in result.stderr, result.stderr


def test_image_copies_that_exceed_the_hosts_paid_rate_take_turns(cinder: CinderService) -> None:
    volume_type = create_volume_type(cinder, consumer="back-end", iops="40000")
    directory = cinder.directory / "images"
    (directory / "raw").write_bytes(32 * DATA)
    image_ids = [str(uuid.uuid4()) for _ in range(4)]
    for image_id in image_ids:
        run_program("qemu-img", "convert", "-O", "qcow2", directory / "raw", directory / image_id)
    with ThreadPoolExecutor(len(image_ids)) as executor:
        volume_ids = list(executor.map(lambda image_id: cinder.create_object(
            "volume", size=1, imageRef=image_id, volume_type=volume_type), image_ids))
    for volume_id in volume_ids:
        verify_volume(cinder, volume_id, DATA)


def test_image_is_copied_through_a_host_whose_paid_rate_is_taken(cinder: CinderService) -> None:
    tenant = cinder.cluster.create_volume(MIB, paid_iops=60_000).attach("host0")
    try:
        image_id, directory = str(uuid.uuid4()), cinder.directory / "images"
        (directory / "raw").write_bytes(32 * DATA)
        run_program("qemu-img", "convert", "-O", "qcow2", directory / "raw", directory / image_id)
        volume_id = cinder.create_object("volume", size=1, imageRef=image_id)
    finally:
        tenant.detach()
    assert cinder.get_report(volume_id)["paid_iops"] == 500
    verify_volume(cinder, volume_id, 32 * DATA)


def test_instance_starts_after_the_rollback_of_a_completed_migration(cinder: CinderService) -> None:
    volume_id = cinder.create_object("volume", size=1)
    source = cinder.create_attachment(volume_id, make_connector("host0"))
    destination = cinder.create_attachment(volume_id, make_connector("host1"))
    write_bytes(destination["connection_info"]["nbd_uri"], DATA)
    wait_until(lambda: cinder.get_report(volume_id)["migration_phase"] == "completed",
               "the migration completes")
    cinder.delete_attachment(destination)
    with NovaCompute(cinder.root / "r") as nova:
        nova.start_processes()
        domain = nova.call_driver("host0", "make_guest_xml", source)
        report = cinder.get_report(volume_id)
        assert report["attached_host"] == "host0" and report["vhost_user_socket"] in domain
    cinder.wait_for_status("volume", volume_id, "in-use")
    verify_bytes(report["nbd_uri"], DATA)
    cinder.delete_attachment(source)
    assert cinder.get_report(volume_id)["state"] == "detached"


def test_guest_from_nova_xml_grows_migrates_and_is_evacuated(cinder: CinderService) -> None:
    write_command = "echo {} | dd of=/dev/vda bs=4096 conv=sync oflag=direct"
    read_command = "dd if=/dev/vda bs=4096 count=1 iflag=direct | head -n 1"
    with NovaCompute(cinder.root / "n") as nova:
        nova.start_processes()
        volume_id = cinder.create_object("volume", size=1)
        source = cinder.create_attachment(volume_id, nova.call_driver("host0", "get_connector"))
        guest = nova.boot_guest("host0", source)
        guest.run_command(write_command.format("booted"))
        cinder.run_action(volume_id, "os-extend", "in-use", new_size=2)
        nova.call_driver("host0", "extend_volume", source, 2 * GIB)
        guest.run_command(f"until grep -q {2 * GIB // 512} /sys/block/vda/size; do sleep 1; done")

        second = cinder.create_attachment(
            cinder.create_object("volume", source_volid=volume_id), make_connector("host0"))
        nova.call_driver("host0", "attach_volume", second, "/dev/vdb")
        guest.run_command("until [ -e /dev/vdb ]; do usleep 50000; done")
        assert "booted" in guest.run_command(read_command.replace("vda", "vdb"))
        nova.call_driver("host0", "detach_volume", second, "/dev/vdb")
        guest.run_command("[ ! -e /dev/vdb ]")
        cinder.delete_attachment(second)

        destination = cinder.create_attachment(
            volume_id, nova.call_driver("host1", "get_connector"))
        guest.run_command(write_command.format("prepared"))
        nova.call_driver("host0", "migrate_guest", "host1", destination)
        expected_socket = destination["connection_info"]["vhost_user_socket"]
        assert expected_socket in nova.call_driver("host1", "get_guest_xml")
        cinder.delete_attachment(source)
        guest = nova.open_console("host1")
        assert "prepared" in guest.run_command(read_command)
        guest.run_command(write_command.format("migrated"))
        assert cinder.get_report(volume_id)["attached_host"] == "host1"

        cinder.cluster.signal_nodes(["host1"], signal.SIGSTOP)
        try:
            cinder.delete_attachment(destination)
            evacuated_guest = nova.boot_guest(
                "host0", cinder.create_attachment(volume_id, make_connector("host0")))
        finally:
            cinder.cluster.signal_nodes(["host1"], signal.SIGCONT)
        # The request of the fenced guest either fails or never completes.
        guest.run_command(f"({write_command.format('stale')} && touch /tmp/written) & "
                          "sleep 2; [ ! -e /tmp/written ]")
        assert "migrated" in evacuated_guest.run_command(read_command)
