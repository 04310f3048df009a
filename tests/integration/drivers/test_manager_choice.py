"""The drivers' client beside a manager that is cut off from the cluster."""

import pytest

from driver_installation import install_package
from isolated_cluster import IsolatedCluster
from local_cluster import GIB, wait_until


def test_capacity_never_comes_from_a_cut_off_manager() -> None:
    with install_package() as root, IsolatedCluster(root / "cluster") as cluster:
        from twinblk.client import ApiError, Client
        from twinblk.volumes import fetch_capacity

        cluster.start("--managers", 2)
        first_config = cluster.directory / "first.toml"
        first_config.write_text(cluster.config.read_text().replace('"manager1"', '"unknown"'))
        first_manager = Client(first_config)
        cluster.cut_links(["manager0"])
        wait_until(lambda: first_manager.call_method("GetStatus").has_partial_view,
                   "manager0 has noticed the partition")

        assert fetch_capacity(Client(cluster.config)).total_bytes > GIB
        with pytest.raises(ApiError, match="no manager can determine"):
            fetch_capacity(first_manager)
