"""Calls of the Cinder driver that fail, come late, or race with a guest."""

import os
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from cinder_service import INSTANCE_ID, CinderService, make_connector
from driver_installation import install_drivers
from local_cluster import run_program, wait_until
from nbd_client import connect_nbd, verify_bytes, write_bytes

DATA = os.urandom(4096)


@pytest.fixture(scope="module")
def cinder() -> Iterator[CinderService]:
    with install_drivers() as installation, CinderService(installation) as service:
        service.wait_until_ready()
        yield service


def interrupt_calls(cinder: CinderService, **volume_ids: str) -> None:
    """Each keyword is an action of cinder_interruptions.py, with an optional suffix."""
    run_program(sys.executable, "-Wignore", Path(__file__).with_name("cinder_interruptions.py"),
                *(f"{key.split('_')[0]}:{value}" for key, value in volume_ids.items()),
                cwd=cinder.directory)


def test_cleanup_of_a_failed_creation_deletes_only_an_abandoned_volume(
    cinder: CinderService
) -> None:
    rescheduled_id, abandoned_id = (cinder.create_object("volume", size=1) for _ in range(2))
    attachment = cinder.create_attachment(rescheduled_id, make_connector("host0"))
    write_bytes(attachment["connection_info"]["nbd_uri"], DATA)
    cinder.delete_attachment(attachment)

    interrupt_calls(cinder, cleanup=rescheduled_id, abandon=abandoned_id)

    attachment = cinder.create_attachment(rescheduled_id, make_connector("host0"))
    verify_bytes(attachment["connection_info"]["nbd_uri"], DATA)
    cinder.cluster.run("volume", "show", f"volume-{abandoned_id}", expected_exit_code=1)


def test_interrupted_calls_leave_nothing_that_blocks_later_ones(cinder: CinderService) -> None:
    attached_id, migrated_id, downloaded_id, uploaded_id = (
        cinder.create_object("volume", size=1) for _ in range(4))
    run_program("qemu-img", "create", "-f", "qcow2", cinder.directory / "images/image", "1M")
    source = cinder.create_attachment(migrated_id, make_connector("host0"))
    write_bytes(source["connection_info"]["nbd_uri"], DATA)
    reservation = cinder.send_request("POST", "attachments", {
        "attachment": {"volume_uuid": migrated_id, "instance_uuid": INSTANCE_ID}})["attachment"]

    interrupt_calls(cinder, connect=attached_id, connect_destination=migrated_id,
                    download=downloaded_id, upload=uploaded_id)

    assert cinder.get_report(attached_id)["attached_host"] == "host1"
    cinder.create_attachment(attached_id, make_connector("host2"))
    assert cinder.get_report(migrated_id)["migration_phase"] == "prepared"
    cinder.delete_attachment(reservation)
    destination = cinder.create_attachment(migrated_id, make_connector("host2"))
    cinder.delete_attachment(source)
    verify_bytes(destination["connection_info"]["nbd_uri"], DATA)
    assert cinder.get_report(downloaded_id)["attached_host"] == "host0"
    cinder.delete_object("volume", downloaded_id)
    cinder.run_action(uploaded_id, "os-volume_upload_image", image_name="copy", disk_format="qcow2")
    assert cinder.cluster.run_json("snapshot", "list", f"volume-{uploaded_id}") == []


def test_next_call_restores_the_rates_that_an_interrupted_copy_lowered(
    cinder: CinderService
) -> None:
    volume_id = cinder.create_object("volume", size=1)
    paid_iops = cinder.get_report(volume_id)["paid_iops"]
    run_program("qemu-img", "create", "-f", "qcow2", cinder.directory / "images/image", "1M")
    interrupt_calls(cinder, throttle=volume_id)
    assert cinder.get_report(volume_id)["paid_iops"] == 1

    cinder.create_attachment(volume_id, make_connector("host1"))

    assert cinder.get_report(volume_id)["paid_iops"] == paid_iops


def test_connection_fails_after_the_timeout_of_its_caller(cinder: CinderService) -> None:
    attached_id, new_id = (cinder.create_object("volume", size=1) for _ in range(2))
    attachment = cinder.create_attachment(attached_id, make_connector("host0"))

    interrupt_calls(cinder, late_renewal=attached_id, late=new_id)

    write_bytes(attachment["connection_info"]["nbd_uri"], DATA)
    assert cinder.get_report(new_id)["state"] == "detached"


def test_deleting_the_attachment_of_a_writing_source_fences_it(cinder: CinderService) -> None:
    def write_until_fenced(uri: str, has_written: threading.Event) -> None:
        with connect_nbd(uri) as handle, pytest.raises(nbd.Error):
            while not should_stop.is_set():
                handle.pwrite(DATA, 0)
                has_written.set()

    should_stop = threading.Event()
    for _ in range(4):
        volume_id = cinder.create_object("volume", size=1)
        source, destination = (cinder.create_attachment(volume_id, make_connector(host))
                               for host in ("host0", "host1"))
        has_written = threading.Event()
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(
                write_until_fenced, source["connection_info"]["nbd_uri"], has_written)
            try:
                wait_until(has_written.is_set, "the source writes")
                cinder.delete_attachment(source)
                assert cinder.get_report(volume_id)["attached_host"] == "host1"
                wait_until(writer.done, "the source is fenced")
                verify_bytes(destination["connection_info"]["nbd_uri"], DATA)
                write_bytes(destination["connection_info"]["nbd_uri"], DATA[::-1])
            finally:
                should_stop.set()
        writer.result()
        should_stop.clear()


def test_fork_of_cinder_runs_no_handler_of_grpc(cinder: CinderService) -> None:
    interrupt_calls(cinder, fork=cinder.create_object("volume", size=1))


def test_failed_repetition_of_a_connection_keeps_its_export(cinder: CinderService) -> None:
    volume_id = cinder.create_object("volume", size=1)
    response = cinder.run_action(
        volume_id, "os-initialize_connection", connector=make_connector("host1"))

    interrupt_calls(cinder, connect=volume_id, undo=volume_id)

    write_bytes(response["connection_info"]["data"]["nbd_uri"], DATA)


def test_failed_migration_does_not_block_the_evacuation_of_a_dead_source(
    cinder: CinderService
) -> None:
    volume_id = cinder.create_object("volume", size=1)
    source = cinder.create_attachment(volume_id, make_connector("host0"))
    write_bytes(source["connection_info"]["nbd_uri"], DATA)
    reservation = cinder.send_request("POST", "attachments", {
        "attachment": {"volume_uuid": volume_id, "instance_uuid": INSTANCE_ID}})["attachment"]
    interrupt_calls(cinder, connect=volume_id)
    cinder.delete_attachment(reservation)
    cinder.cluster.kill_nodes(["host0"])
    try:
        cinder.delete_attachment(source)
        destination = cinder.create_attachment(volume_id, make_connector("host2"))
        verify_bytes(destination["connection_info"]["nbd_uri"], DATA)
    finally:
        cinder.cluster.start_node("host0")
