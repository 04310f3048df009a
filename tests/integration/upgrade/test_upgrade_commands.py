"""`upgrade` and `node check-stop` on a new cluster."""

import json
import signal
from pathlib import Path

from local_cluster import (
    MIB, LocalCluster, create_client_config, run_twinblk, wait_until,
)
from metrics_client import get_metrics_urls, get_value, scrape_node

LABEL_VERSION_OFFSET = 8


def read_label_version(path: Path) -> int:
    with path.open("rb") as device:
        return device.read(LABEL_VERSION_OFFSET + 1)[-1] if path.stat().st_size else 0


def test_new_cluster_is_finalized(shared_cluster: LocalCluster) -> None:
    cluster = shared_cluster
    version = run_twinblk("--version").stdout.split()[1]
    status = cluster.run_json("upgrade", "status")
    assert (status["cluster_version"], status["is_finalized"]) == (version, True)
    assert {node["version"] for node in status["nodes"]} == {version}
    assert {node["version"] for node in cluster.run_json("status")["nodes"]} == {version}
    assert cluster.run_json("upgrade", "finalize")["is_finalized"]
    paths = list(cluster.directory.glob("*/data/*.device"))
    assert len(paths) == len(status["nodes"]) - 1
    assert {read_label_version(path) for path in paths} == {3}
    metrics = scrape_node(get_metrics_urls(cluster)["manager0"])
    assert get_value(metrics, f'cluster_upgrade_finalized{{version="{version}"}}') == 1
    assert get_value(metrics, f'cluster_nodes{{version="{version}"}}') == len(status["nodes"])


def test_only_an_admin_finalizes(shared_cluster: LocalCluster) -> None:
    for role in ("read-only", "volume-operator"):
        config = create_client_config(shared_cluster, f"upgrade-{role}", role)
        run_twinblk("upgrade", "status", config=config)
        run_twinblk("node", "check-stop", "host2", config=config)
        result = run_twinblk("upgrade", "finalize", config=config, expected_exit_code=1)
        assert "needs role=admin" in result.stderr


def test_stop_check_names_its_blockers(shared_cluster: LocalCluster) -> None:
    cluster = shared_cluster
    cluster.run("node", "check-stop", expected_exit_code=2)
    cluster.run("node", "check-stop", "host9", expected_exit_code=1)
    result = cluster.run("node", "check-stop", "--rack", "rack0", "etcd0", "--json",
                         expected_exit_code=1)
    report = json.loads(result.stdout)
    assert not report["can_stop"] and {"etcd0", "host0", "manager0"} <= set(report["nodes"])
    assert "no other manager" in result.stderr and "etcd would lose its quorum" in result.stderr


def test_stop_check_follows_the_other_nodes(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--etcd-members", 3, "--storage-nodes", 3)
    cluster.create_volume(4 * MIB).attach("host1")
    report = cluster.run_json("node", "check-stop", "--rack", "rack1", "etcd1", "--wait")
    assert report["can_stop"] and report["attached_volume_count"] == 1
    cluster.kill_nodes(["storage2", "etcd2"])
    for name in ("storage1", "etcd1"):
        cluster.run("node", "check-stop", name, "--wait", "--timeout", "1s", expected_exit_code=1)
    cluster.run("node", "check-stop", "storage2")
    cluster.start()
    cluster.run("node", "check-stop", "storage1", "etcd1", "--wait")


def test_added_drive_gets_the_cluster_version(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--storage-drives", 2)
    node = cluster.get_nodes()["storage0"]
    path = Path(node["data_directory"], "added.device")
    with open(node["config_file"], "a") as config:
        config.write(f'\n[[drives]]\npath = "{path}"\nsize = "64MiB"\n')
    cluster.signal_nodes(["storage0"], signal.SIGHUP)
    wait_until(lambda: len(cluster.run_json("drive", "list", "storage0")) == 3, "it is listed")
    assert read_label_version(path) == 3
