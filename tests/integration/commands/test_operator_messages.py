"""Reports and log lines that an operator relies on."""

from local_cluster import LocalCluster, Volume, wait_until


def test_ids_survive_a_parser_with_only_doubles(volume: Volume) -> None:
    report = volume.get_report()
    assert report["id_string"] == str(report["id"])


def test_unreadable_key_and_removed_name_are_logged(cluster: LocalCluster) -> None:
    directory = cluster.directory / "host2"
    cluster.kill_nodes(["host2"])
    cluster.run("node", "remove", "host2")
    cluster.run("cluster", "start", cluster.directory, "host2", "--timeout", 5,
                expected_exit_code=None)
    log = directory / "node.log"
    wait_until(lambda: "certificate list-revoked" in log.read_text(), "the host logs its refusal")
    cluster.run("certificate", "reinstate", "host2")
    wait_until(lambda: "node undrain host2" in log.read_text(), "the host logs its removal")

    cluster.run("node", "undrain", "host2")
    next(directory.glob("*.key")).unlink()
    wait_until(lambda: cluster.run_json("status") and "previous TLS files" in log.read_text(),
               "the host logs the unreadable key")
