"""The drivers' calls during a restart of the host that they name."""

import signal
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
