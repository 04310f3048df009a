"""Runs twinblk-csi, and calls it as kubelet and the sidecars do."""

from __future__ import annotations

import os
import subprocess
import uuid
from contextlib import suppress
from pathlib import Path
from typing import Any

import grpc

from driver_installation import Installation
from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB, run_program

BLOCK = {"block": {}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}}
EXT4 = {"mount": {}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}}
XFS = {"mount": {"fs_type": "xfs"}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}}


def write_durably(path: Path, data: bytes, offset: int = 0) -> None:
    with path.open("wb", buffering=0) as file:
        assert os.pwrite(file.fileno(), data, offset) == len(data)
        os.fsync(file.fileno())


class CsiPlugin:
    """A context manager for the plugin of one host. It removes the remaining devices on exit."""

    def __init__(self, installation: Installation, host: str, role: str,
                 config: Path | None = None) -> None:
        self.host = host
        self.cluster = installation.cluster
        self.directory = installation.root / f"{host}-{role}"
        self._config = config or installation.create_config(role)

    def __enter__(self) -> CsiPlugin:
        socket_path = self.directory / "csi.sock"
        self._process = subprocess.Popen(
            ["twinblk-csi", "--config", self._config, "--host", self.host, "--socket", socket_path,
             "--state-directory", self.directory / "mappings"])
        self._channel = grpc.insecure_channel(f"unix:{socket_path}", [
            ("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 100)])
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill_process()
        for target in run_program("findmnt", "-rno", "TARGET").stdout.split():
            if Path(target).parent == self.directory:
                run_program("umount", target)
        for path in self.directory.glob("mappings/*"):
            self.cluster.run("volume", "unmap", path.name, "--state-directory", path.parent)

    def kill_process(self) -> None:
        self._channel.close()
        self._process.kill()
        self._process.wait()

    def call_once(self, method: str, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS,
                  **fields: Any) -> Any:
        from twinblk.protocol import get_methods

        services = (get_methods(f"csi.v1.{name}") for name in ("Identity", "Controller", "Node"))
        definition = next(methods[method] for methods in services if method in methods)
        return definition.make_stub(self._channel)(
            definition.request_class(**fields), timeout_seconds, wait_for_ready=True)

    def call_method(self, method: str, **fields: Any) -> Any:
        """Calls twice, because CSI requires the same result of a retry."""
        response = self.call_once(method, **fields)
        assert self.call_once(method, **fields) == response
        return response

    def get_error_code(self, method: str, **fields: Any) -> str:
        try:
            self.call_once(method, **fields)
        except grpc.RpcError as error:
            return str(error.code().name)
        return "OK"


class CsiVolume:
    def __init__(self, controller: CsiPlugin, capability: Any, size_bytes: int = 32 * MIB,
                 **fields: Any) -> None:
        self.controller = controller
        self.capability = capability
        self.creation_fields = {
            "name": f"pvc-{uuid.uuid4()}", "volume_capabilities": [capability],
            "capacity_range": {"required_bytes": size_bytes}, **fields}
        self.id: str = controller.call_method(
            "CreateVolume", **self.creation_fields).volume.volume_id
        self._contexts: dict[str, dict[str, str]] = {}

    def get_node_fields(self, node: CsiPlugin) -> dict[str, Any]:
        return {"volume_id": self.id, "volume_capability": self.capability,
                "staging_target_path": str(node.directory / f"staging-{self.id}")}

    def get_stage_fields(self, node: CsiPlugin) -> dict[str, Any]:
        return {**self.get_node_fields(node), "publish_context": self._contexts[node.host]}

    def attach_to_node(self, node: CsiPlugin) -> None:
        self._contexts[node.host] = dict(self.controller.call_method(
            "ControllerPublishVolume", volume_id=self.id, node_id=node.host,
            volume_capability=self.capability).publish_context)
        with suppress(FileExistsError):  # exist_ok would examine a failed file system.
            Path(self.get_node_fields(node)["staging_target_path"]).mkdir(parents=True)

    def publish_on_node(self, node: CsiPlugin, is_read_only: bool = False) -> Path:
        self.attach_to_node(node)
        node.call_method("NodeStageVolume", **self.get_stage_fields(node))
        assert (node.directory / "mappings" / self.id / "nbd_uri").exists()
        target = node.directory / f"target-{self.id}-{is_read_only}"
        node.call_method("NodePublishVolume", **self.get_stage_fields(node),
                         target_path=str(target), readonly=is_read_only)
        return target

    def remove_from_node(self, node: CsiPlugin) -> None:
        for target in node.directory.iterdir():
            if target.name.startswith(f"target-{self.id}"):
                node.call_method("NodeUnpublishVolume", volume_id=self.id, target_path=str(target))
                assert not target.exists()
        node.call_method("NodeUnstageVolume", volume_id=self.id,
                         staging_target_path=self.get_node_fields(node)["staging_target_path"])
        assert not (node.directory / "mappings" / self.id).exists()
        self.detach_from_node(node)

    def detach_from_node(self, node: CsiPlugin) -> None:
        self.controller.call_method(
            "ControllerUnpublishVolume", volume_id=self.id, node_id=node.host)

    def expand_on_node(self, node: CsiPlugin, target: Path, size_bytes: int) -> None:
        fields = {"volume_id": self.id, "capacity_range": {"required_bytes": size_bytes}}
        response = self.controller.call_method("ControllerExpandVolume", **fields)
        assert response.capacity_bytes == size_bytes and response.node_expansion_required
        response = node.call_method("NodeExpandVolume", volume_path=str(target), **fields)
        assert response.capacity_bytes == size_bytes

    def create_snapshot(self) -> Any:
        return self.controller.call_method(
            "CreateSnapshot", source_volume_id=self.id, name=f"snapshot-{uuid.uuid4()}").snapshot

    def fetch_usage(self, node: CsiPlugin, target: Path) -> Any:
        return node.call_once(
            "NodeGetVolumeStats", volume_id=self.id, volume_path=str(target)).usage
