"""Makes driver calls beside a running Cinder, and leaves what a crash or a late call would.

Each argument is ACTION:VOLUME_ID. The working directory is Cinder's.
"""

import contextlib
import os
import sys
from typing import Any
from unittest import mock

import pytest

from cinder_main import load_cinder


def run_action(driver: Any, action: str, volume: Any) -> None:
    from cinder.image import glance
    from grpc import StatusCode
    from twinblk.client import ApiError
    from twinblk.openstack import cinder_driver
    from twinblk.openstack.attachments import connect_host

    def connect_and_fail(*arguments: Any) -> None:
        connect_host(*arguments)
        raise InterruptedError

    def refuse_calls(*arguments: Any) -> None:
        """The cleanup of the interrupted call reaches no manager."""
        driver._client._call_manager = mock.Mock(side_effect=InterruptedError)
        raise InterruptedError

    driver.do_setup(volume._context)
    images = glance.get_default_image_service()
    with (contextlib.suppress(InterruptedError),
          mock.patch.multiple(
              cinder_driver, connect_host=connect_and_fail, copy_raw_image=refuse_calls)):
        if action == "connect":
            driver.initialize_connection(volume, {"twinblk_host": "host1"})
        elif action == "late":  # The connection succeeds after the API's call has timed out.
            with (mock.patch.object(cinder_driver, "connect_host", connect_host),
                  mock.patch.object(cinder_driver, "time") as clock,
                  pytest.raises(Exception, match="rpc_response_timeout")):
                clock.monotonic.side_effect = [0, 61]
                driver.initialize_connection(volume, {"twinblk_host": "host0"})
            driver.remove_export(volume._context, volume)
        elif action == "undo":
            driver.remove_export(volume._context, volume)
        elif action == "download":
            driver.copy_image_to_volume(volume._context, volume, images, "image")
        elif action == "throttle":  # An image copy through a host without free paid IOPS.
            call_method = driver._client.call_method

            def refuse_attach(method: str, **fields: Any) -> Any:
                if method == "AttachVolume":
                    raise ApiError(StatusCode.FAILED_PRECONDITION, cinder_driver.FULL_HOST_MESSAGE)
                return call_method(method, **fields)

            driver._client.call_method = refuse_attach
            driver.copy_image_to_volume(volume._context, volume, images, "image")
        elif action == "upload":
            driver.copy_volume_to_image(volume._context, volume, images, {})
        elif action == "fork":  # A handler of gRPC would start threads in the child.
            driver.check_for_setup_error()
            if (pid := os.fork()) == 0:
                os._exit(len(os.listdir("/proc/self/task")))
            assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 1
        else:  # The cleanup of a failed creation, which the scheduler may have abandoned.
            volume.update({"host": None, "status": "error"})
            if action == "abandon":
                volume.save()
            volume.status = "creating"
            driver.delete_volume(volume)


def main() -> None:
    load_cinder()
    from cinder import context, coordination, objects
    from cinder.volume.configuration import Configuration
    from twinblk.openstack.cinder_driver import OPTIONS, TwinblkDriver

    coordination.COORDINATOR.start()
    driver = TwinblkDriver(configuration=Configuration(OPTIONS, config_group="twinblk"))
    for argument in sys.argv[1:]:
        action, volume_id = argument.split(":")
        run_action(driver, action, objects.Volume.get_by_id(context.get_admin_context(), volume_id))


if __name__ == "__main__":
    main()
