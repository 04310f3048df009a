"""Runs Nova's compute driver against libvirt. Each input line is a call of ComputeHost, in JSON."""

import json
import os
import sys
from typing import Any
from unittest import mock

import nova.monkey_patch
import nova.virt
from nova import conf, config, context, objects
from nova.virt import driver
from nova.volume import cinder

CONF = config.CONF


def make_cinder_client(_context: Any, version: str, **_options: Any) -> Any:
    """There is no Keystone."""
    from cinderclient import client
    from keystoneauth1 import session, token_endpoint

    return client.Client(version, session=session.Session(
        auth=token_endpoint.Token("http://127.0.0.1:8776/v3/abc", "admin:abc"),
        additional_headers={"X-Roles": "admin"}))


class ComputeHost:
    def __init__(self, name: str, instance_id: str) -> None:
        self._name = name
        CONF.set_override("connection_uri", CONF.libvirt.live_migration_uri % name, "libvirt")
        self._driver = driver.load_compute_driver(None)
        self._driver._set_host_enabled = mock.Mock()  # There is no database.
        self._driver._parse_migration_flags()
        self._context = context.get_admin_context()
        self._instance = objects.Instance(
            id=1, uuid=instance_id, display_name="guest", user_id="admin", project_id="abc",
            image_ref="", kernel_id="kernel", ramdisk_id="ramdisk", root_device_name="/dev/vda",
            vm_state="active", ephemeral_gb=0, config_drive="", pci_devices=objects.PciDeviceList(),
            system_metadata={"image_os_command_line": "console=ttyS0 quiet no_timer_check"},
            flavor=objects.Flavor(name="small", memory_mb=256, vcpus=1, root_gb=0, ephemeral_gb=0,
                                  swap=0, extra_specs={}),
            **dict.fromkeys(["numa_topology", "vcpu_model", "vm_mode", "os_type", "resources",
                             "migration_context", "launched_at", "default_swap_device"]))

    def _mock_connector(self) -> Any:
        CONF.set_override("host", self._name, "twinblk")
        # os-brick would probe this machine's iSCSI and NVMe initiators.
        return mock.patch("os_brick.initiator.connector.get_connector_properties",
                          return_value={"host": f"compute-{self._name}"})

    def get_connector(self) -> Any:
        with self._mock_connector():
            return self._driver.get_volume_connector(self._instance)

    def _convert_attachment(self, attachment: dict[str, Any]) -> Any:
        connection = cinder._translate_attachment_ref(attachment)["connection_info"]
        return connection | {"serial": attachment["volume_id"]}

    def _make_device_info(self, attachment: dict[str, Any]) -> dict[str, Any]:
        from nova.virt import block_device

        mapping = block_device.convert_volume(objects.BlockDeviceMapping(
            source_type="volume", destination_type="volume", device_name="/dev/vda", boot_index=0,
            volume_id=attachment["volume_id"], attachment_id=attachment["id"], no_device=False,
            connection_info=json.dumps(self._convert_attachment(attachment))))
        mapping.save = mock.Mock()
        return {"root_device_name": "/dev/vda", "block_device_mapping": [mapping], "image": [],
                "ephemerals": [], "swap": None}

    def make_guest_xml(self, attachment: dict[str, Any]) -> Any:
        """As for every start of the instance."""
        from nova.virt.libvirt import blockinfo

        instance, device_info = self._instance, self._make_device_info(attachment)
        disk_info = blockinfo.get_disk_info("qemu", instance, instance.image_meta, device_info)
        with self._mock_connector(), mock.patch.object(cinder, "cinderclient", make_cinder_client):
            return self._driver._get_guest_xml(self._context, instance, [], disk_info,
                                               instance.image_meta, block_device_info=device_info)

    def boot_guest(self, attachment: dict[str, Any]) -> None:
        from nova.virt.libvirt import guest

        guest.Guest.create(self.make_guest_xml(attachment), self._driver._host).launch()

    def get_guest_xml(self) -> Any:
        return self._driver._host.get_guest(self._instance).get_xml_desc()

    def extend_volume(self, attachment: dict[str, Any], size_bytes: int) -> None:
        self._driver.extend_volume(
            self._context, self._convert_attachment(attachment), self._instance, size_bytes)

    def attach_volume(self, attachment: dict[str, Any], device: str) -> None:
        with (mock.patch.object(objects.Instance, "save"),
              mock.patch.object(self._driver, "_build_device_metadata", return_value=None)):
            self._driver.attach_volume(self._context, self._convert_attachment(attachment),
                                       self._instance, device, encryption={})

    def detach_volume(self, attachment: dict[str, Any], device: str) -> None:
        self._driver.detach_volume(self._context, self._convert_attachment(attachment),
                                   self._instance, device, encryption={})

    def migrate_guest(self, destination: str, attachment: dict[str, Any]) -> None:
        """The guest is paused meanwhile, because the emulator of QEMU 7.2 loses dirty pages."""
        data = objects.LibvirtLiveMigrateData(
            is_shared_block_storage=True, is_shared_instance_path=True, block_migration=False,
            serial_listen_addr=None, dst_wants_file_backed_memory=True)
        destination_driver = ComputeHost(destination, self._instance.uuid)._driver
        data = destination_driver.pre_live_migration(
            self._context, self._instance, self._make_device_info(attachment), [], None, data)
        self._driver.pause(self._instance)
        self._driver._live_migration_operation(
            self._context, self._instance, destination, False, data,
            self._driver._host.get_guest(self._instance), [])
        destination_driver._host.get_guest(self._instance).resume()


def main() -> None:
    # An installed package has its module in Nova's own directory.
    nova.virt.__path__.append(os.environ["PYTHONPATH"] + "/nova/virt")
    objects.register_all()
    config.parse_args(["nova", "--config-file", sys.argv[1]], configure_db=False, init_rpc=False)
    conf.neutron.register_dynamic_opts(CONF)
    hosts = {name: ComputeHost(name, sys.argv[2]) for name in sys.argv[3:]}
    next(iter(hosts.values()))._driver._host.initialize()  # A hot unplug waits for an event.
    for line in sys.stdin:
        host, method, *arguments = json.loads(line)
        print(json.dumps(getattr(hosts[host], method)(*arguments)), flush=True)


if __name__ == "__main__":
    main()
