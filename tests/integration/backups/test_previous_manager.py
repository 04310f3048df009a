"""A scheduled backup runs the upgraded program while the managers still run release 4020294."""

import contextlib
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc

from local_cluster import MIB, LocalCluster
from nbd_client import write_bytes
from test_backups import Repository


class PreviousManagerProxy:
    """Forwards the operator API, except RegisterRepository, which that release lacks."""

    def __init__(self, channel: grpc.Channel) -> None:
        self.channel = channel
        self.refused_count = 0

    def service(self, details: Any) -> Any:
        if details.method.endswith("/RegisterRepository"):
            self.refused_count += 1
            return None

        def forward_call(request: bytes, context: Any) -> Any:
            try:
                return self.channel.unary_unary(details.method)(
                    request, timeout=context.time_remaining())
            except grpc.RpcError as error:
                context.set_trailing_metadata(error.trailing_metadata())
                context.abort(error.code(), error.details())

        return grpc.unary_unary_rpc_method_handler(forward_call)


@contextlib.contextmanager
def use_previous_manager(cluster: LocalCluster) -> Iterator[PreviousManagerProxy]:
    """Replaces the address of the cluster's only manager in its client configuration."""
    config_text = cluster.config.read_text()
    [manager] = tomllib.loads(config_text)["managers"]

    def read_files(*names: str) -> list[bytes]:
        return [(cluster.directory / name).read_bytes() for name in names]

    credentials = grpc.ssl_channel_credentials(*read_files("ca.crt", "admin.key", "admin.crt"))
    options = [("grpc.ssl_target_name_override", manager["name"]), ("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(manager["address"], credentials, options) as channel:
        proxy = PreviousManagerProxy(channel)
        server = grpc.server(ThreadPoolExecutor(4), [proxy])
        port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials(
            [read_files(f"{manager['name']}/node.key", f"{manager['name']}/node.crt")]))
        server.start()
        cluster.config.write_text(config_text.replace(manager["address"], f"127.0.0.1:{port}"))
        try:
            yield proxy
        finally:
            cluster.config.write_text(config_text)
            server.stop(grace=None).wait()


def test_backup_needs_no_registration_of_its_directory(
    cluster: LocalCluster, scratch_directory: Path
) -> None:
    volume = cluster.create_volume(4 * MIB).attach()
    data = b"\x07" * MIB
    write_bytes(volume.nbd_uri, data)
    repository = Repository(cluster, scratch_directory)
    with use_previous_manager(cluster) as proxy:
        repository.create_backup(f"{volume.name}@first")
    assert proxy.refused_count > 0
    repository.verify_restore(f"{volume.name}@first", data)
