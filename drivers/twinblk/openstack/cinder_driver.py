"""The Cinder volume driver. The names and parameters of its public methods are Cinder's."""

import contextlib
import threading
import re
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cinder import coordination, db, exception, interface, objects, utils
from cinder.context import get_admin_context
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg

from twinblk import protocol
from twinblk.client import ApiError, Client, Command, ignore_not_found
from twinblk.openstack import HOST_KEY, PROTOCOL
from twinblk.openstack.attachments import connect_host, disconnect_host, has_export
from twinblk.volumes import (
    CLONE_SNAPSHOT_PREFIX, GIB, abandon_clones, clone_volumes, delete_snapshot, fetch_capacity,
    parse_rates)
from twinblk.worker_client import WorkerClient

PROJECT_LABEL = "openstack/project"
UPLOAD_SNAPSHOT_PREFIX = "upload-"
# In a volume's admin metadata: the host of a connection that no attachment record has. Cinder never
# terminates such a connection.
PENDING_HOST_KEY = "twinblk_pending_host"
# Also there: an image copy may have lowered the volume's paid rate.
LOWERED_RATE_KEY = "twinblk_lowered_rate"
SCHEDULER_POLL_INTERVAL_SECONDS = 0.5
# The rest is for the request's time in the queue, and for Cinder's work after the driver's.
RPC_TIMEOUT_FRACTION = 0.9
FULL_HOST_MESSAGE = "of max_paid_iops="
OPTIONS = [
    cfg.StrOpt("twinblk_config", default="/etc/twinblk/cinder/client.toml",
               help="The client configuration, with a volume-operator certificate."),
    cfg.StrOpt("twinblk_host",
               help="The twinblk host on this machine, through which images are copied."),
    cfg.IntOpt("twinblk_timeout_seconds", default=300, min=5,
               help="The time after which a command to the cluster fails."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


def get_snapshot_name(snapshot: Any) -> str:
    return f"{snapshot.volume_name}@{snapshot.name}"


def read_attachments(volume: Any) -> Any:
    """volume.volume_attachment is a copy from before the current request."""
    return objects.VolumeAttachmentList.get_all_by_volume_id(get_admin_context(), volume.id)


def list_connected_hosts(volume: Any) -> list[str]:
    """One entry for each of Cinder's attachment records that has a connection."""
    return [attachment.connector[HOST_KEY] for attachment in read_attachments(volume)
            if HOST_KEY in (attachment.connector or {})]


def list_migration_sources(volume: Any) -> list[str]:
    """Empty unless the instance that has the volume has reserved a second attachment."""
    attachments = read_attachments(volume)
    instance_ids = {attachment.instance_uuid for attachment in attachments}
    is_reserved = any(not attachment.connector for attachment in attachments)
    is_one_instance = len(instance_ids) == 1 and None not in instance_ids
    return list_connected_hosts(volume) if is_reserved and is_one_instance else []


def list_reservations(volume: Any) -> set[str]:
    return {attachment.id for attachment in read_attachments(volume) if not attachment.connector}


def find_unused_host(volume: Any) -> str | None:
    """Returns the host that a failed or interrupted call may have left connected."""
    host = db.volume_admin_metadata_get(get_admin_context(), volume.id).get(PENDING_HOST_KEY)
    return None if host in list_connected_hosts(volume) else host


def end_pending_connection(client: Client, volume: Any) -> None:
    """Undoes a failed or interrupted call. The caller has the volume's lock."""
    if host := find_unused_host(volume):
        disconnect_host(client, volume.name, host)
    context = get_admin_context()
    db.volume_admin_metadata_delete(context, volume.id, PENDING_HOST_KEY)
    if LOWERED_RATE_KEY in db.volume_admin_metadata_get(context, volume.id):
        with ignore_not_found():
            restore_rates(client, volume)
        db.volume_admin_metadata_delete(context, volume.id, LOWERED_RATE_KEY)


def record_pending_connection(volume: Any, host: str) -> None:
    db.volume_admin_metadata_update(get_admin_context(), volume.id, {PENDING_HOST_KEY: host}, False)


def is_creation_abandoned(volume: Any, timeout_seconds: float) -> bool:
    """After a failed attempt, waits until the scheduler has chosen a backend or given up."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        current = objects.Volume.get_by_id(get_admin_context(read_deleted="yes"), volume.id)
        if current.host or current.status not in ("creating", "downloading"):
            return not current.host
        time.sleep(SCHEDULER_POLL_INTERVAL_SECONDS)
    return False


def read_rates(volume_type_id: str, size_gib: int) -> dict[str, int]:
    qos = volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    is_for_backend = qos and qos["consumer"] != "front-end"
    return parse_rates(qos["specs"] if is_for_backend else {}, size_gib * GIB)


def restore_rates(client: Client, volume: Any) -> None:
    client.call_method("UpdateVolume", name=volume.name,
                       **read_rates(volume.volume_type_id, volume.size))


def make_creation_fields(volume: Any) -> dict[str, Any]:
    if volume.encryption_key_id:
        raise exception.InvalidVolumeType(
            reason="QEMU cannot encrypt a vhost-user disk; use a type without encryption")
    return {"name": volume.name, "size_bytes": volume.size * GIB,
            "labels": {PROJECT_LABEL: volume.project_id},
            **read_rates(volume.volume_type_id, volume.size)}


def copy_raw_image(source: str, destination: str, *options: str) -> None:
    utils.execute("qemu-img", "convert", "-f", "raw", "-O", "raw", *options, source, destination)


@interface.volumedriver
class TwinblkDriver(driver.BaseVD):  # type: ignore[misc]
    """Volumes of one twinblk cluster."""

    VERSION = protocol.VERSION
    CI_WIKI_NAME = "twinblk"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self._copy_count_changed = threading.Condition()
        self._attached_copy_count = 0

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    @contextlib.contextmanager
    def _use_client(self) -> Iterator[Client]:
        try:
            yield self._client
        except ApiError as error:
            raise exception.VolumeBackendAPIException(data=f"{error.code.name}: {error}") from error

    @contextlib.contextmanager
    def _lock_connections(self, volume: Any, should_undo: bool = True) -> Iterator[Client]:
        with coordination.COORDINATOR.get_lock(f"twinblk-{volume.id}"), \
                self._use_client() as client:
            if should_undo:
                end_pending_connection(client, volume)
            yield client

    def _call_method(self, method: str, **fields: Any) -> protocol.Message:
        with self._use_client() as client:
            return client.call_method(method, **fields)

    def do_setup(self, context: Any) -> None:
        self._client: Client = WorkerClient(
            Path(self.configuration.twinblk_config), self.configuration.twinblk_timeout_seconds)

    def check_for_setup_error(self) -> None:
        self._call_method("GetLiveness")

    def _update_volume_stats(self) -> None:
        with self._use_client() as client:
            capacity = fetch_capacity(client)
        get_option = self.configuration.safe_get
        self._stats = {
            "volume_backend_name": get_option("volume_backend_name") or "twinblk",
            "vendor_name": "twinblk",
            "driver_version": self.VERSION,
            "storage_protocol": PROTOCOL,
            "total_capacity_gb": round(capacity.total_bytes / GIB, 2),
            "free_capacity_gb": round(capacity.free_bytes / GIB, 2),
            "provisioned_capacity_gb": round(capacity.provisioned_bytes / GIB, 2),
            "total_volumes": capacity.volume_count,
            "reserved_percentage": get_option("reserved_percentage"),
            "max_over_subscription_ratio": get_option("max_over_subscription_ratio"),
            "thin_provisioning_support": True,
            "QoS_support": True,
            "consistent_group_snapshot_enabled": True,
            "online_extend_support": True,
            "multiattach": False,
            "shared_targets": False,
        }

    def create_volume(self, volume: Any) -> None:
        self._call_method("CreateVolume", **make_creation_fields(volume))

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._call_method(
            "CreateVolume", snapshot=get_snapshot_name(snapshot), **make_creation_fields(volume))

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        self._clone_volumes([volume], [src_vref], volume.id)

    def _clone_volumes(self, volumes: list[Any], sources: list[Any], token: str) -> None:
        requests = {source.name: make_creation_fields(volume)
                    for volume, source in zip(volumes, sources, strict=True)}
        with self._use_client() as client:
            try:
                clone_volumes(client, requests, token)
            except ApiError:
                abandon_clones(client, requests, token)  # Cinder may not repeat the call.
                raise

    def delete_volume(self, volume: Any) -> None:
        # After a failed creation Cinder clears the host, schedules the next attempt, and only then
        # calls this. That attempt has the same name, on any backend of this cluster.
        if not volume.host and not is_creation_abandoned(
                volume, self.configuration.twinblk_timeout_seconds):
            return
        with self._lock_connections(volume) as client:
            self._delete_upload_snapshots(client, volume)
            client.call_method("DeleteVolume", name=volume.name)
            if volume.source_volid:
                with contextlib.suppress(exception.VolumeNotFound):
                    source = objects.Volume.get_by_id(get_admin_context(), volume.source_volid)
                    delete_snapshot(client, f"{source.name}@{CLONE_SNAPSHOT_PREFIX}{volume.id}")

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._call_method("UpdateVolume", name=volume.name, size_bytes=new_size * GIB,
                          **read_rates(volume.volume_type_id, new_size))

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        self._call_method("UpdateVolume", name=volume.name, **read_rates(new_type.id, volume.size))
        return True

    def accept_transfer(self, context: Any, volume: Any, new_user: str, new_project: str) -> None:
        self._call_method("UpdateVolume", name=volume.name, labels={PROJECT_LABEL: new_project})

    def create_snapshot(self, snapshot: Any) -> None:
        self._call_method("CreateSnapshots", names=[get_snapshot_name(snapshot)])

    def delete_snapshot(self, snapshot: Any) -> None:
        with self._use_client() as client:
            delete_snapshot(client, get_snapshot_name(snapshot))

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        return False  # A revert is atomic.

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        with self._lock_connections(volume) as client:
            client.call_method("RevertVolume", name=volume.name, snapshot_name=snapshot.name)

    # The cluster has no group objects, so Cinder's generic code does the other group operations.
    def create_group_snapshot(self, context: Any, group_snapshot: Any,
                              snapshots: list[Any]) -> tuple[None, None]:
        self._call_method("CreateSnapshots", names=list(map(get_snapshot_name, snapshots)))
        return None, None

    def create_group_from_src(self, context: Any, group: Any, volumes: list[Any],
                              group_snapshot: Any = None, snapshots: Any = None,
                              source_group: Any = None,
                              source_vols: Any = None) -> tuple[None, None]:
        if source_group:
            self._clone_volumes(volumes, source_vols, group.id)
        else:
            for volume, snapshot in zip(volumes, snapshots, strict=True):
                self.create_volume_from_snapshot(volume, snapshot)
        return None, None

    def _get_local_host(self) -> str:
        if not self.configuration.twinblk_host:
            raise exception.InvalidConfigurationValue(option="twinblk_host", value="")
        return str(self.configuration.twinblk_host)

    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any,
                             image_id: str) -> None:
        host = self._get_local_host()
        with image_utils.temporary_file() as path:
            image_utils.fetch_to_raw(
                context, image_service, image_id, path, self.configuration.volume_dd_blocksize,
                size=volume.size, run_as_root=False)
            with self._lock_connections(volume) as client:
                with self._attach_for_copy(client, volume, host) as export:
                    copy_raw_image(path, export.nbd_uri, "-n")

    @contextlib.contextmanager
    def _attach_for_copy(self, client: Client, volume: Any,
                         host: str) -> Iterator[protocol.Message]:
        """Waits while other copies use the part of the host's max_paid_iops that it needs.

        If instances use it, the copy gets only the host's spare capacity.
        """
        def choose_forced_attach(current: protocol.Message) -> Command:
            return "AttachVolume", {"host": host, "force": not current.attached_host}

        export = None
        record_pending_connection(volume, host)
        try:
            with self._copy_count_changed:
                while export is None:
                    try:
                        export = client.call_method("AttachVolume", name=volume.name, host=host)
                    except ApiError as error:
                        if FULL_HOST_MESSAGE not in str(error):
                            raise
                        if self._attached_copy_count:
                            self._copy_count_changed.wait()
                            continue
                        db.volume_admin_metadata_update(
                            get_admin_context(), volume.id, {LOWERED_RATE_KEY: "1"}, False)
                        client.call_method("UpdateVolume", name=volume.name, paid_iops=1)
                        export = client.change_volume(volume.name, choose_forced_attach)
                self._attached_copy_count += 1
            yield export
        finally:
            try:
                end_pending_connection(client, volume)
            finally:
                if export is not None:
                    with self._copy_count_changed:
                        self._attached_copy_count -= 1
                        self._copy_count_changed.notify_all()

    def _delete_upload_snapshots(self, client: Client, volume: Any) -> None:
        """Cinder runs one upload of a volume at a time, and reports none that a restart ends."""
        with ignore_not_found():
            for snapshot in list(client.iterate_snapshots(volume.name)):
                if re.fullmatch(UPLOAD_SNAPSHOT_PREFIX + "[0-9a-f-]{36}", snapshot.snapshot):
                    for host in snapshot.attached_hosts:
                        client.call_method("DetachSnapshot", name=snapshot.name, host=host)
                    delete_snapshot(client, snapshot.name)

    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any,
                             image_meta: Any) -> None:
        host = self._get_local_host()
        name = f"{volume.name}@{UPLOAD_SNAPSHOT_PREFIX}{uuid.uuid4()}"
        with image_utils.temporary_file() as path:
            with self._use_client() as client:
                self._delete_upload_snapshots(client, volume)
                try:
                    client.call_method("CreateSnapshots", names=[name])
                    export = client.call_method("AttachSnapshot", name=name, host=host)
                    copy_raw_image(export.nbd_uri, path)
                finally:
                    self._delete_upload_snapshots(client, volume)
            volume_utils.upload_volume(
                context, image_service, image_meta, path, volume, run_as_root=False)

    def validate_connector(self, connector: dict[str, Any]) -> None:
        if not connector.get(HOST_KEY) or not isinstance(connector[HOST_KEY], str):
            raise exception.InvalidConnectorException(
                missing=f"{HOST_KEY}; set compute_driver = twinblk.TwinblkDriver in nova.conf")

    def initialize_connection(self, volume: Any, connector: dict[str, Any],
                              initiator_data: Any = None) -> dict[str, Any]:
        start_time = time.monotonic()
        reservations = list_reservations(volume)
        with self._lock_connections(volume) as client:
            # Cinder's older calls repeat this for a running guest, and store no connector.
            if not has_export(client, volume.name, connector[HOST_KEY]):
                record_pending_connection(volume, connector[HOST_KEY])
            export = connect_host(
                client, volume.name, connector[HOST_KEY], list_migration_sources(volume))
            if reservations and not reservations & list_reservations(volume):
                raise exception.InvalidVolume(reason="the attachment was deleted during the call")
            # Cinder would leave the volume `attaching`, and its API's caller completes nothing.
            if time.monotonic() - start_time > RPC_TIMEOUT_FRACTION * cfg.CONF.rpc_response_timeout:
                raise exception.VolumeBackendAPIException(
                    data=f"the connection of {volume.name} was not ready within "
                         f"rpc_response_timeout={cfg.CONF.rpc_response_timeout}")
            db.volume_admin_metadata_delete(get_admin_context(), volume.id, PENDING_HOST_KEY)
        return {"driver_volume_type": PROTOCOL,
                "data": {"volume_id": volume.id, "nbd_uri": export.nbd_uri,
                         "vhost_user_socket": export.vhost_user_socket}}

    def terminate_connection(self, volume: Any, connector: dict[str, Any] | None,
                             **kwargs: Any) -> None:
        # An undo can wait for the host that this call fences. remove_export follows, and undoes.
        with self._lock_connections(volume, should_undo=False) as client:
            if connector is None:  # An administrator's forced detach from every host.
                client.call_method("DetachVolume", name=volume.name)
                return
            self.validate_connector(connector)
            # During a resize on one host, two records share the export.
            if list_connected_hosts(volume).count(connector[HOST_KEY]) <= 1:
                disconnect_host(client, volume.name, connector[HOST_KEY], find_unused_host(volume))

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """initialize_connection creates the export."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """The hosts restore their exports."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """Cinder also calls it after a failed initialize_connection, which this undoes."""
        with self._lock_connections(volume):
            pass

    def clear_download(self, context: Any, volume: Any) -> None:
        """Cinder calls it at its start, for an image copy that it has interrupted."""
        with self._lock_connections(volume) as client, ignore_not_found():
            restore_rates(client, volume)
