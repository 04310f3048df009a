"""The virtio features that decide which QEMU can load a vhost-user guest."""

import select
import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from local_cluster import MIB, LocalCluster
from migrating_guest import MonitoredGuest

SIZE_MAX_INDEX = 1
GET_PROTOCOL_FEATURES = 15
PROTOCOL_FEATURE_STATUS = 1 << 16


def relay_without_status(listener: socket.socket, server_path: str) -> None:
    with suppress(OSError), listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
        server.connect(server_path)
        while True:
            source = select.select([client, server], [], [])[0][0]
            header, descriptors, _, _ = socket.recv_fds(source, 12, 8)
            if not header:
                return
            message_type, _, size_bytes = struct.unpack("III", header)
            payload = source.recv(size_bytes, socket.MSG_WAITALL) if size_bytes else b""
            if source is server and message_type == GET_PROTOCOL_FEATURES:
                features = struct.unpack("Q", payload)[0]
                payload = struct.pack("Q", features & ~PROTOCOL_FEATURE_STATUS)
            socket.send_fds(client if source is server else server, [header + payload], descriptors)
            for descriptor in descriptors:
                socket.close(descriptor)


@contextmanager
def hide_status_feature(arguments: list[str], server_path: str, path: Path) -> Iterator[list[str]]:
    """Yields the arguments for a QEMU that then negotiates like one before 7.2."""
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
        listener.listen()
        threading.Thread(
            target=relay_without_status, args=(listener, server_path), daemon=True).start()
        yield [argument.replace(server_path, str(path)) for argument in arguments]


def test_booted_guest_lacks_size_max_and_is_not_loaded_without_status(
    shared_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    volume = shared_cluster.create_volume(64 * MIB).attach("host0")
    directory = tmp_path_factory.mktemp("m")
    arguments, state_path = volume.qemu_vhost_user_arguments, directory / "state"
    guest = MonitoredGuest(arguments, directory / "first", is_incoming=False)
    with guest:
        features = guest.run_command("cat /sys/block/vda/device/features").split()[-1]
        guest.execute_qmp("stop")
        guest.execute_qmp("migrate", {"uri": f"exec:cat >{state_path}"})
        guest.wait_for_migration_status("completed")

    server_path = str(volume.get_report()["vhost_user_socket"])
    with hide_status_feature(arguments, server_path, directory / "relay") as old_arguments:
        guest = MonitoredGuest(old_arguments, directory / "second", is_incoming=True)
        with guest:
            guest.send_qmp("migrate-incoming", {"uri": f"exec:cat {state_path}"})
            with pytest.raises(AssertionError, match="(?s)exited.*Features 0x.* unsupported"):
                guest.wait_for_command()
    assert features[SIZE_MAX_INDEX] == "0"
