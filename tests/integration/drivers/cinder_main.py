"""Runs Cinder's API, scheduler and volume service in one process, with its fake of Glance."""

import importlib
from pathlib import Path
from typing import Any

import eventlet


def replace_image_service() -> None:
    """An image's data is the file images/ID."""
    from cinder.image import glance
    from cinder.tests.unit.image import fake

    service = fake.FakeImageService()
    service.temp_images = None

    def show_image(context: Any, image_id: str) -> dict[str, Any]:
        return {"id": image_id, "name": "image", "status": "active", "disk_format": "qcow2",
                "container_format": "bare", "properties": {},
                "size": Path("images", image_id).stat().st_size}

    def download_image(context: Any, image_id: str, data: Any) -> None:
        data.write(Path("images", image_id).read_bytes())

    def update_image(context: Any, image_id: str, metadata: Any, data: Any, **options: Any) -> None:
        Path("images", image_id).write_bytes(data.read())

    service.show, service.download, service.update = show_image, download_image, update_image
    glance.get_default_image_service = lambda: service


def load_cinder() -> None:
    eventlet.monkey_patch()
    importlib.import_module("cinder.objects").register_all()
    from cinder import rpc
    from cinder.common import config
    from oslo_log import log

    config.CONF(["--config-file", "cinder.conf"], project="cinder")
    log.setup(config.CONF, "cinder")
    rpc.init(config.CONF)
    replace_image_service()


def main() -> None:
    load_cinder()
    from cinder import service
    from cinder.db import migration

    migration.db_sync()
    service.Service.create(binary="cinder-scheduler").start()
    service.Service.create(binary="cinder-volume", host="cinder@twinblk", service_name="twinblk",
                           coordination=True).start()
    service.WSGIService("osapi_volume").start()
    eventlet.Event().wait()


if __name__ == "__main__":
    main()
