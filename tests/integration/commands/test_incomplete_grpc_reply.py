"""A gRPC stream that ends without a status is an error of the call, not of the process."""

import contextlib
import socketserver
import ssl
import threading
from pathlib import Path

from local_cluster import run_twinblk, wait_until

PREFACE_SIZE = 24
FRAME_HEADER_SIZE = 9
HEADERS_TYPE = 1
EMPTY_SETTINGS_FRAME = bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
# The size, the type, and the flags END_STREAM and END_HEADERS; the stream's id follows.
FINAL_HEADERS_PREFIX = bytes([0, 0, 1, HEADERS_TYPE, 5])
STATUS_200_FIELD = b"\x88"


def test_reply_without_a_status_fails_the_command(tmp_path: Path) -> None:
    run_twinblk("certificate", "create-ca", "--directory", tmp_path)
    for name, role in (("manager0", "manager"), ("admin", "admin")):
        run_twinblk("certificate", "issue", name, "--role", role, "--directory", tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "manager0.crt", tmp_path / "manager0.key")
    context.set_alpn_protocols(["h2"])
    has_replied = threading.Event()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (contextlib.suppress(OSError),
                  context.wrap_socket(self.request, server_side=True) as connection,
                  connection.makefile("rb") as stream):
                stream.read(PREFACE_SIZE)
                connection.sendall(EMPTY_SETTINGS_FRAME)
                while header := stream.read(FRAME_HEADER_SIZE):
                    stream.read(int.from_bytes(header[:3], "big"))
                    if header[3] == HEADERS_TYPE:
                        has_replied.set()
                        connection.sendall(FINAL_HEADERS_PREFIX + header[5:] + STATUS_200_FIELD)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config_file = tmp_path / "client.toml"
        config_file.write_text(
            f'[[managers]]\nname = "manager0"\naddress = "127.0.0.1:{server.server_address[1]}"\n'
            '[tls]\nca_certificate = "ca.crt"\ncertificate = "admin.crt"\n'
            'private_key = "admin.key"\n')

        def has_failed_after_a_reply() -> bool:
            run_twinblk("status", "--timeout", 2, config=config_file, expected_exit_code=1)
            return has_replied.is_set()

        try:
            wait_until(has_failed_after_a_reply, "a call that reaches the server")
        finally:
            server.shutdown()
