"""The drivers' calls that a manager refuses at first."""

import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

from driver_installation import install_drivers
from known_bugs import expect_known_bug
from local_cluster import MIB, wait_until


def test_attach_and_migration_wait_for_their_host() -> None:
    with install_drivers() as installation, ThreadPoolExecutor() as executor:
        from twinblk.openstack.attachments import connect_host
        from twinblk.worker_client import WorkerClient

        cluster = installation.cluster
        volumes = [cluster.create_volume(MIB), cluster.create_volume(MIB).attach("host0")]
        cluster.signal_nodes(["host1"], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["host1"] is None, "host1 has stopped")
        client = WorkerClient(cluster.config, 120)
        calls = [executor.submit(connect_host, client, volume.name, "host1", ["host0"])
                 for volume in volumes]
        time.sleep(2)
        cluster.start_node("host1")
        assert all(call.result().nbd_uri for call in calls)


def test_only_a_limited_number_of_calls_wait_for_a_host() -> None:
    with install_drivers() as installation, ThreadPoolExecutor() as executor:
        from twinblk.client import Client
        from twinblk.openstack.attachments import connect_host

        cluster = installation.cluster
        names = [cluster.create_volume(MIB).name for _ in range(3)]
        cluster.signal_nodes(["host1"], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["host1"] is None, "host1 has stopped")
        default_client = Client(cluster.config)
        limited_client = Client(cluster.config, max_host_wait_count=1)
        calls = [executor.submit(connect_host, client, name, "host1", []) for client, name
                 in zip([default_client, limited_client, limited_client], names)]
        wait_until(lambda: sum(call.done() for call in calls) >= 2, "two calls have failed")
        cluster.start_node("host1")
        wait(calls)
        errors = [str(error) for call in calls if (error := call.exception())]
        assert calls[0].exception()
        assert all("host host1 is unreachable" in error for error in errors)
        assert len(errors) <= 2
    with expect_known_bug("host_restart_fails_calls_beyond_the_wait_limit"):
        assert len(errors) == 1


def test_destination_is_disconnected_although_a_manager_refuses_the_abort() -> None:
    with install_drivers() as installation:
        from twinblk.client import Client
        from twinblk.openstack.attachments import disconnect_host, has_export

        cluster = installation.cluster
        volume = cluster.create_volume(MIB).attach("host0")
        export = cluster.run_json("volume", "migrate", volume.name, "--to", "host1")
        cluster.run("volume", "migrate", volume.name, "--commit")
        with socket.socket(socket.AF_UNIX) as guest:
            guest.connect(export["vhost_user_socket"])
            guest.sendall(struct.pack("III", 1, 1, 0))  # VHOST_USER_GET_FEATURES.
            assert guest.recv(20)
            cluster.run("volume", "migrate", volume.name, "--abort", expected_exit_code=1)
            client = Client(cluster.config)
            disconnect_host(client, volume.name, "host1")
            assert has_export(client, volume.name, "host0")
            assert not has_export(client, volume.name, "host1")
