"""The drivers' calls that a manager refuses at first."""

import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from driver_installation import install_drivers
from local_cluster import MIB, wait_until


def test_attach_and_migration_wait_for_their_host() -> None:
    with install_drivers() as installation, ThreadPoolExecutor() as executor:
        from twinblk.client import Client
        from twinblk.openstack.attachments import connect_host

        cluster = installation.cluster
        volumes = [cluster.create_volume(MIB), cluster.create_volume(MIB).attach("host0")]
        cluster.signal_nodes(["host1"], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["host1"] is None, "host1 has stopped")
        client = Client(cluster.config)
        calls = [executor.submit(connect_host, client, volume.name, "host1", ["host0"])
                 for volume in volumes]
        time.sleep(2)
        cluster.start_node("host1")
        assert all(call.result().nbd_uri for call in calls)


def test_destination_is_disconnected_although_a_manager_refuses_the_abort() -> None:
    with install_drivers() as installation:
        from twinblk.client import Client
        from twinblk.openstack.attachments import disconnect_host

        cluster = installation.cluster
        volume = cluster.create_volume(MIB).attach("host0")
        export = cluster.run_json("volume", "migrate", volume.name, "--to", "host1")
        cluster.run("volume", "migrate", volume.name, "--commit")
        with socket.socket(socket.AF_UNIX) as guest:
            guest.connect(export["vhost_user_socket"])
            guest.sendall(struct.pack("III", 1, 1, 0))  # VHOST_USER_GET_FEATURES.
            assert guest.recv(20)
            cluster.run("volume", "migrate", volume.name, "--abort", expected_exit_code=1)
            disconnect_host(Client(cluster.config), volume.name, "host1")
        assert volume.get_report()["state"] == "detached"
