"""Runs Cinder with the guide's settings, and calls its HTTP API as users and Nova do."""

from __future__ import annotations

import http.client
import json
import re
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from typing import Any

from driver_installation import Installation
from local_cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY, wait_until

INSTANCE_ID = "11111111-2222-4333-8444-555555555555"
PROJECT_ID = "abc"
SETTINGS = """
[DEFAULT]
transport_url = fake:/
auth_strategy = noauth
compute_api_class = unittest.mock.MagicMock
state_path = {directory}
api_paste_config = {directory}/paste.ini
resource_query_filters_file = {directory}/filters.json
osapi_volume_listen = 127.0.0.1
my_ip = 127.0.0.1
host = cinder
scheduler_driver_init_wait_time = 1
quota_volumes = -1
default_log_levels = oslo_messaging=ERROR,eventlet=WARN,cinder.api=WARN
[database]
connection = sqlite:///{directory}/cinder.db
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {directory}
[twinblk]
twinblk_config = {config}
"""
PIPELINE = """
[composite:osapi_volume]
use = call:cinder.api:root_app_factory
/v3 = v3
[pipeline:v3]
pipeline = noauth api
[filter:noauth]
paste.filter_factory = cinder.api.middleware.auth:NoAuthMiddleware.factory
[app:api]
paste.app_factory = cinder.api.v3.router:APIRouter.factory
"""


def read_guide_settings(file_name: str) -> str:
    guide = (REPOSITORY / "docs/guide/openstack.md").read_text()
    (settings,) = re.findall(rf"```ini\n# \S*{file_name}\n(.*?)```", guide, re.DOTALL)
    return str(settings)


class CinderService:
    """A context manager."""

    def __init__(self, installation: Installation) -> None:
        self.cluster = installation.cluster
        self.root = installation.root
        self.directory = installation.root / "cinder"
        (self.directory / "images").mkdir(parents=True)
        (self.directory / "filters.json").write_text("{}")
        (self.directory / "paste.ini").write_text(PIPELINE)
        (self.directory / "cinder.conf").write_text(
            read_guide_settings("cinder.conf") + SETTINGS.format(
                directory=self.directory, config=installation.create_config("volume-operator")))

    def __enter__(self) -> CinderService:
        self._process = subprocess.Popen(
            [sys.executable, "-Wignore", Path(__file__).with_name("cinder_main.py")],
            cwd=self.directory, stdout=2)
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.kill()
        self._process.wait()

    def wait_until_ready(self) -> None:
        def has_pool() -> bool:
            assert self._process.poll() is None, f"Cinder exited with {self._process.returncode}"
            try:
                return bool(self.send_request("GET", "scheduler-stats/get_pools")["pools"])
            except ConnectionError:
                return False

        wait_until(has_pool, "Cinder's scheduler knows the backend", 300)

    def send_request(self, method: str, path: str, body: Any = None,
                     should_fail: bool = False) -> Any:
        with closing(http.client.HTTPConnection(
                "127.0.0.1", 8776, timeout=COMMAND_TIMEOUT_SECONDS)) as connection:
            connection.request(method, f"/v3/{PROJECT_ID}/{path}", body and json.dumps(body), {
                "X-Auth-Token": f"admin:{PROJECT_ID}", "X-Roles": "admin",
                "X-Service-Roles": "service", "OpenStack-API-Version": "volume 3.70",
                "Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read()
        assert (response.status >= 400) == should_fail, f"{method} {path}: {text!r}"
        return json.loads(text or "null")

    def wait_for_status(self, kind: str, object_id: str, expected: str = "available") -> None:
        def has_status() -> bool:
            status = self.send_request("GET", f"{kind}s/{object_id}")[kind]["status"]
            assert "error" not in status, f"{kind} {object_id} has status={status}"
            return bool(status == expected)

        wait_until(has_status, f"{kind} {object_id} is {expected}")

    def create_object(self, kind: str, **fields: Any) -> str:
        object_id: str = self.send_request("POST", f"{kind}s", {kind: fields})[kind]["id"]
        self.wait_for_status(kind, object_id)
        return object_id

    def delete_object(self, kind: str, object_id: str) -> None:
        self.send_request("DELETE", f"{kind}s/{object_id}")
        wait_until(lambda: object_id not in str(self.send_request("GET", f"{kind}s")),
                   f"{kind} {object_id} is deleted")

    def run_action(self, volume_id: str, action: str, expected_status: str = "available",
                   **fields: Any) -> Any:
        response = self.send_request("POST", f"volumes/{volume_id}/action", {action: fields})
        self.wait_for_status("volume", volume_id, expected_status)
        return response

    def create_attachment(self, volume_id: str, connector: dict[str, Any],
                          should_fail: bool = False, instance_id: str = INSTANCE_ID) -> Any:
        response = self.send_request("POST", "attachments", {"attachment": {
            "volume_uuid": volume_id, "instance_uuid": instance_id, "connector": connector,
        }}, should_fail)
        if should_fail:
            return response
        attachment = response["attachment"]
        self.send_request("POST", f"attachments/{attachment['id']}/action", {"os-complete": None})
        return attachment

    def delete_attachment(self, attachment: Any) -> None:
        self.send_request("DELETE", f"attachments/{attachment['id']}")

    def get_report(self, volume_id: str) -> Any:
        return self.cluster.run_json("volume", "show", f"volume-{volume_id}")


def make_connector(host: str) -> dict[str, Any]:
    return {"host": f"compute-{host}", "twinblk_host": host}
