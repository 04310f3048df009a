"""Nova's libvirt driver with vhost-user disks. It needs no access to the cluster's API."""

import os
import time
from typing import Any

import nova.conf
from lxml import etree
from nova import exception
from nova.virt import block_device
from nova.virt.driver import block_device_info_get_mapping
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume
from oslo_config import cfg
from oslo_log import log

from twinblk.openstack import HOST_KEY, PROTOCOL

# It covers a planned restart of the twinblk host.
SOCKET_TIMEOUT_SECONDS = 5
SOCKET_POLL_INTERVAL_SECONDS = 0.1
LOG = log.getLogger(__name__)
CONF = nova.conf.CONF
CONF.register_opt(
    cfg.StrOpt("host", help="The twinblk host on this machine. The default is Nova's host."),
    group="twinblk")


def make_disk_alias(connection_info: dict[str, Any]) -> str:
    return f"ua-{block_device.get_volume_id(connection_info)}"


def is_twinblk_volume(connection_info: dict[str, Any]) -> bool:
    return connection_info.get("driver_volume_type") == PROTOCOL


def wait_for_socket(connection_info: dict[str, Any]) -> bool:
    """Returns False if the socket is known to be absent for SOCKET_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + SOCKET_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            os.stat(connection_info["data"]["vhost_user_socket"])
        except FileNotFoundError:
            time.sleep(SOCKET_POLL_INTERVAL_SECONDS)
            continue
        except PermissionError:
            pass
        return True
    return False


class VhostUserDisk(config.LibvirtConfigGuestDisk):  # type: ignore[misc]
    def format_dom(self) -> Any:
        disk = super().format_dom()
        source = etree.SubElement(disk, "source", type="unix", path=self.source_path)
        etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        etree.SubElement(disk, "alias", name=self.alias)
        return disk


class VolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    def get_config(self, connection_info: dict[str, Any],
                   disk_info: dict[str, Any]) -> VhostUserDisk:
        data = connection_info["data"]
        if data.get("access_mode", "rw") != "rw":
            raise exception.InvalidVolumeAccessMode(access_mode=data["access_mode"])
        if (disk_info["bus"], disk_info["type"]) != ("virtio", "disk"):
            raise exception.InvalidVolume(
                reason=f"a twinblk volume needs bus=virtio and type=disk, not "
                       f"bus={disk_info['bus']} and type={disk_info['type']}")
        # libvirt rejects the base class's cache mode, serial and limits for a vhost-user disk.
        disk = VhostUserDisk()
        disk.source_type = "vhostuser"
        disk.source_path = data["vhost_user_socket"]
        disk.driver_name = "qemu"
        disk.driver_format = "raw"
        disk.target_dev = disk_info["dev"]
        disk.target_bus = "virtio"
        disk.alias = make_disk_alias(connection_info)
        return disk


class MigratingGuest:
    """Wraps Nova's guest, to put the destination's sockets into the XML of a migration.

    Nova finds the disks to update by their serial element, which a vhost-user disk cannot have.
    """

    def __init__(self, guest: Any, connections: list[dict[str, Any]]) -> None:
        self._guest = guest
        self._connections = connections

    def __getattr__(self, name: str) -> Any:
        return getattr(self._guest, name)

    def get_xml_desc(self, **options: Any) -> str:
        domain = etree.fromstring(self._guest.get_xml_desc(**options))
        for connection in filter(is_twinblk_volume, self._connections):
            (source,) = domain.xpath(
                "devices/disk[alias/@name=$alias]/source", alias=make_disk_alias(connection))
            source.set("path", connection["data"]["vhost_user_socket"])
        return str(etree.tostring(domain, encoding="unicode"))


class TwinblkDriver(driver.LibvirtDriver):  # type: ignore[misc]
    """Volumes of other backends behave as in the base class."""

    def get_volume_connector(self, instance: Any) -> dict[str, Any]:
        return {**super().get_volume_connector(instance), HOST_KEY: CONF.twinblk.host or CONF.host}

    def _get_volume_driver(self, connection_info: dict[str, Any]) -> Any:
        if is_twinblk_volume(connection_info):
            return VolumeDriver(self._host, is_block_dev=False)
        return super()._get_volume_driver(connection_info)

    def _get_guest_storage_config(self, context: Any, instance: Any, image_meta: Any,
                                  disk_info: Any, rescue: Any, block_device_info: Any,
                                  *arguments: Any) -> Any:
        for mapping in block_device_info_get_mapping(block_device_info):
            connection = mapping["connection_info"]
            if (is_twinblk_volume(connection) and mapping["attachment_id"]
                    and not wait_for_socket(connection)):
                self._renew_connection(context, instance, mapping)
        return super()._get_guest_storage_config(
            context, instance, image_meta, disk_info, rescue, block_device_info, *arguments)

    def _renew_connection(self, context: Any, instance: Any, mapping: Any) -> None:
        """Replaces an export that has ended, as after the rollback of a completed migration.

        Cinder takes the volume from no other host for this call. The base class saves `mapping`.
        """
        try:
            attachment = self._volume_api.attachment_update(
                context, mapping["attachment_id"], self.get_volume_connector(instance),
                mapping["mount_device"])
            mapping["connection_info"]["data"].update(attachment["connection_info"]["data"])
            self._volume_api.attachment_complete(context, mapping["attachment_id"])
        except Exception:
            # The twinblk host may only be down, and QEMU then waits for the stored socket.
            LOG.exception("cannot renew attachment_id=%s", mapping["attachment_id"],
                          instance=instance)

    def extend_volume(self, context: Any, connection_info: dict[str, Any], instance: Any,
                      requested_size: int) -> None:
        # A twinblk host has already told the guest.
        if not is_twinblk_volume(connection_info):
            super().extend_volume(context, connection_info, instance, requested_size)

    def _live_migration_operation(self, context: Any, instance: Any, dest: str,
                                  block_migration: bool, migrate_data: Any, guest: Any,
                                  device_names: list[str]) -> None:
        guest = MigratingGuest(guest, [mapping.connection_info for mapping in migrate_data.bdms])
        super()._live_migration_operation(
            context, instance, dest, block_migration, migrate_data, guest, device_names)
