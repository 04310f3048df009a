"""Serves CSI's Identity, Controller and Node services on a Unix socket."""

import argparse
import logging
import os
import re
import shutil
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc

from twinblk.client import IS_CALLER_WAITING, ApiError, Client
from twinblk.csi.controller import Controller
from twinblk.csi.node import Node
from twinblk.protocol import VERSION, Message, Method, get_methods

DRIVER_NAME = "twinblk.csi"
MAX_CALL_COUNT = 256
# Below the timeout of kubelet and of the sidecars, so that they report the cause.
COMMAND_TIMEOUT_SECONDS = 100


class Identity:
    def get_plugin_info(self, request: Message) -> dict[str, Any]:
        return {"name": DRIVER_NAME, "vendor_version": VERSION}

    def get_plugin_capabilities(self, request: Message) -> dict[str, Any]:
        return {"capabilities": [{"service": {"type": "CONTROLLER_SERVICE"}},
                                 {"volume_expansion": {"type": "ONLINE"}}]}

    def probe(self, request: Message) -> dict[str, Any]:
        if shutil.which("twinblk") is None:
            raise ApiError(grpc.StatusCode.FAILED_PRECONDITION, "twinblk is not in PATH")
        return {"ready": {"value": True}}


def make_handler(method: Method, handle_request: Callable[[Message], Any]) -> Any:
    def handle_call(request: Message, context: Any) -> Message:
        IS_CALLER_WAITING.set(context.is_active)
        try:
            return method.response_class(**(handle_request(request) or {}))
        except (ApiError, OSError) as error:
            code = error.code if isinstance(error, ApiError) else grpc.StatusCode.INTERNAL
            logging.warning("%s: %s: %r", method.path, code.name, str(error))
            context.abort(code, str(error))

    return grpc.unary_unary_rpc_method_handler(
        handle_call, method.request_class.FromString, method.response_class.SerializeToString)


def make_service_handler(service: object) -> Any:
    """For example, Node.stage_volume handles NodeStageVolume."""
    name = type(service).__name__
    handlers = {}
    for method_name, method in get_methods(f"csi.v1.{name}").items():
        words = re.findall("[A-Z][a-z]*", method_name.removeprefix(name))
        handlers[method_name] = make_handler(method, getattr(service, "_".join(words).lower()))
    return grpc.method_handlers_generic_handler(f"csi.v1.{name}", handlers)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Example: twinblk-csi --config client.toml --host host0")
    parser.add_argument("--config", type=Path, required=True, help="the client configuration")
    parser.add_argument("--host", required=True, help="the twinblk host on this machine")
    parser.add_argument("--socket", type=Path, help="default: %(default)s",
                        default=f"/var/lib/kubelet/plugins/{DRIVER_NAME}/csi.sock")
    parser.add_argument("--state-directory", type=Path, default="/run/twinblk-mappings",
                        help="as for `twinblk volume map`")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")
    try:
        client = Client(arguments.config, COMMAND_TIMEOUT_SECONDS)
        node = Node(client, arguments.host, arguments.state_directory)
        server = grpc.server(
            ThreadPoolExecutor(MAX_CALL_COUNT),
            [make_service_handler(service) for service in (Identity(), Controller(client), node)],
            maximum_concurrent_rpcs=MAX_CALL_COUNT)
        os.umask(0o077)  # The socket has no other access control.
        arguments.socket.parent.mkdir(parents=True, exist_ok=True)
        server.add_insecure_port(f"unix:{arguments.socket}")
    except (ApiError, OSError, RuntimeError) as error:
        sys.exit(f"twinblk-csi: {error}")
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    server.start()
    logging.info("serving on %s", arguments.socket)
    stop_event.wait()
    server.stop(grace=30).wait()
