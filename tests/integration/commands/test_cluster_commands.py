"""The life cycle of a local cluster."""

import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from xml.etree import ElementTree

import pytest

from local_cluster import CACHE_SIZE_BYTES, MIB, LocalCluster, run_program, wait_until
from nbd_client import verify_bytes, write_bytes


@pytest.mark.sanitize
def test_up_starts_the_default_topology_and_is_repeatable(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    result = cluster.run_json("cluster", "up", cluster.directory, "--cache-size", CACHE_SIZE_BYTES)
    assert (result["health"], result["problems"]) == ("ok", [])
    nodes = cluster.get_nodes()
    assert [(name, node["role"], node["rack"]) for name, node in nodes.items()] == [
        (f"{role}{index}", role, f"rack{index % 3}")
        for role, count in [("host", 3), ("storage", 4), ("manager", 1), ("etcd", 1)]
        for index in range(count)
    ]
    assert len({node["pid"] for node in nodes.values()} - {None}) == 9
    wait_until(
        lambda: {node["name"]: node["state"] for node in cluster.run_json("status")["nodes"]}
        == {name: "up" for name in nodes if name != "etcd0"},
        "status lists every node as up",
    )
    for name, node in nodes.items():
        assert Path(node["data_directory"]).is_dir()
        cluster.run(node["role"], "--config", node["config_file"], "--check")
    cluster.start()
    cluster.start_node("host0")
    assert cluster.get_nodes() == nodes


@pytest.mark.parametrize("name", ["host1", "storage2", "manager0", "etcd0"])
@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "term"])
def test_start_restarts_one_node(cluster: LocalCluster, name: str, stop_signal: int) -> None:
    pids = cluster.get_pids()
    cluster.signal_nodes([name], stop_signal)
    wait_until(lambda: cluster.get_pids() == pids | {name: None}, f"only {name} exits")
    cluster.start_node(name)
    assert cluster.get_pids()[name] not in (None, pids[name])
    cluster.wait_until_healthy()


def test_start_immediately_after_sigkill_restores_the_exports(cluster: LocalCluster) -> None:
    volume = cluster.create_volume(MIB).attach()
    for _ in range(5):
        data = os.urandom(4096)
        write_bytes(volume.nbd_uri, data)
        pid = cluster.get_pids()["host0"]
        cluster.signal_nodes(["host0"], signal.SIGKILL)
        cluster.start_node("host0")
        verify_bytes(volume.nbd_uri, data)
        assert cluster.get_pids()["host0"] not in (None, pid)


def test_down_stops_paused_nodes_and_is_repeatable(cluster: LocalCluster) -> None:
    cluster.signal_nodes(["host0", "etcd0"], signal.SIGSTOP)
    cluster.stop()
    cluster.stop()
    assert not any(cluster.get_pids().values())
    assert cluster.run("status", "--timeout", 1, expected_exit_code=1).stderr


def test_up_adds_nodes_and_refuses_conflicting_options(cluster: LocalCluster) -> None:
    pids = cluster.get_pids()
    for option, value in [("--cache-size", "128MiB"), ("--hosts", 2), ("--managers", 2)]:
        command = ["cluster", "up", cluster.directory, option, value]
        assert option in cluster.run(*command, expected_exit_code=1).stderr
    cluster.start("--hosts", 4, "--storage-nodes", 5, "--cache-size", "64M")
    assert cluster.get_pids().items() > pids.items()
    assert cluster.get_nodes()["storage4"]["rack"] == "rack1"
    write_bytes(cluster.create_volume(MIB).attach("host3").nbd_uri, b"data")


def test_failed_start_reports_the_node_and_stops_the_others(cluster: LocalCluster) -> None:
    cluster.stop()
    node = cluster.get_nodes()["storage1"]
    config_path = Path(node["config_file"])
    config = config_path.read_text()
    config_path.write_text("color = 1\n" + config)
    result = cluster.run("cluster", "up", cluster.directory, expected_exit_code=1)
    assert "storage1 exited" in result.stderr and ":1: color: unknown key" in result.stderr
    assert not any(cluster.get_pids().values())

    config_path.write_text(config)
    with socket.create_server(("127.0.0.1", node["ports"][0])):
        result = cluster.run("cluster", "up", cluster.directory, expected_exit_code=1)
    assert f"port {node['ports'][0]}" in result.stderr
    assert not any(cluster.get_pids().values())
    cluster.start()


def test_failed_creation_is_repeatable_with_other_options(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    regular_file = cluster.directory / "file"
    regular_file.touch()
    for options in (["--timeout", "1ms"], ["--storage-directory", str(regular_file)]):
        command = ["cluster", "up", cluster.directory, "--cache-size", "32MiB", *options]
        cluster.run(*command, expected_exit_code=1)
        assert not (cluster.directory / "cluster.json").exists()
    cluster.start()


def test_second_process_cannot_open_a_device_in_use(cluster: LocalCluster) -> None:
    config_path = cluster.get_nodes()["host0"]["config_file"]
    result = cluster.run("host", "--config", config_path, expected_exit_code=1)
    assert "cache.device" in result.stderr
    cluster.wait_until_healthy()


def test_concurrent_clusters_have_distinct_ports(scratch_directory: Path) -> None:
    with ExitStack() as stack:
        clusters = [stack.enter_context(LocalCluster(scratch_directory / name)) for name in "ab"]
        options = ["--hosts", 2, "--storage-nodes", 3, "--storage-directory", scratch_directory]
        with ThreadPoolExecutor() as executor:
            for future in [executor.submit(cluster.start, *options) for cluster in clusters * 2]:
                future.result()
        nodes = [node for cluster in clusters for node in cluster.get_nodes().values()]
        ports = [port for node in nodes for port in node["ports"]]
        assert len(set(ports)) == len(ports)
        assert len({node["data_directory"] for node in nodes}) == len(nodes)
        result = clusters[0].run("cluster", "start", clusters[0].directory, "host2",
                                 expected_exit_code=1)
        assert "host2" in result.stderr


@pytest.mark.parametrize("name", ["a b,%41'&\"é", "d" * 150], ids=["special", "long"])
def test_any_directory_name_gives_working_sockets(
    tmp_path_factory: pytest.TempPathFactory, name: str
) -> None:
    with LocalCluster(tmp_path_factory.mktemp("c") / name) as cluster:
        cluster.start()
        volume = cluster.create_volume(MIB, "v" * 63).attach()
        data = os.urandom(MIB)
        write_bytes(volume.nbd_uri, data)
        cluster.stop()
        cluster.start()
        verify_bytes(volume.nbd_uri, data)
        run_program("qemu-system-x86_64", "-S", "-nodefaults", "-display", "none",
                    "-monitor", "stdio", *volume.qemu_arguments,
                    *volume.qemu_vhost_user_arguments, input="quit\n")
        result = cluster.run_json("volume", "attach", volume.name, "--host", "host0")
        source = ElementTree.fromstring(result["libvirt_xml"])[1]
        assert source.get("path") == result["vhost_user_socket"]


def test_throttled_storage_stores_data(unstarted_cluster: LocalCluster) -> None:
    unstarted_cluster.start("--storage-iops", 2000, "--storage-bandwidth", "20MB")
    data = os.urandom(8 * MIB)
    volume = unstarted_cluster.create_volume(len(data)).attach()
    write_bytes(volume.nbd_uri, data)
    volume.destage()
    volume.detach()
    verify_bytes(volume.attach("host1").nbd_uri, data)


def test_nodes_can_be_started_one_by_one_in_any_order(unstarted_cluster: LocalCluster) -> None:
    cluster = unstarted_cluster
    cluster.start("--etcd-members", 3, "--hosts", 2, "--storage-nodes", 3)
    cluster.kill_nodes(cluster.get_nodes())
    for name in cluster.get_nodes():
        cluster.start_node(name)
    cluster.wait_until_healthy()
