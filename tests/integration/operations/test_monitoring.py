"""The metrics endpoints, the packaged rules and dashboard, and `twinblk top`."""

import fcntl
import json
import os
import pty
import re
import signal
import struct
import subprocess
import termios
import time
from pathlib import Path

from backup_repository import Repository
from local_cluster import BINARY, MIB, REPOSITORY, LocalCluster, Volume, run_program, wait_until
from metrics_client import get_metrics_urls, get_value, scrape_node

MONITORING_DIRECTORY = REPOSITORY / "packaging/monitoring"
MANUAL = (REPOSITORY / "docs/guide/monitoring.md").read_text()


def run_requests(volume: Volume) -> None:
    run_program("qemu-io", "-f", "raw", volume.nbd_uri,
                "-c", "write 0 4k", "-c", "write 1M 1M", "-c", "read 0 4k")


def test_rules_pass_their_cases_and_have_runbook_lines() -> None:
    run_program("promtool", "check", "rules", MONITORING_DIRECTORY / "alerts.yml")
    run_program("promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")
    alerts, tested_alerts, documented_alerts = (
        set(re.findall(r"Twinblk[A-Z]\w+", text))
        for text in ((MONITORING_DIRECTORY / "alerts.yml").read_text(),
                     (MONITORING_DIRECTORY / "alerts_test.yml").read_text(), MANUAL))
    assert alerts == tested_alerts == documented_alerts


def test_dashboard_queries_are_valid(tmp_path: Path) -> None:
    text = (MONITORING_DIRECTORY / "dashboard.json").read_text().replace("$__rate_interval", "5m")
    queries = [target["expr"] for panel in json.loads(text)["panels"]
               for target in panel["targets"]]
    rules = [{"record": f"query{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    run_program("promtool", "check", "rules", tmp_path / "rules.yml")


def test_cluster_exports_every_metric_in_use(
    shared_cluster: LocalCluster, volume: Volume, scratch_directory: Path
) -> None:
    run_requests(volume)
    texts = [scrape_node(url) for url in get_metrics_urls(shared_cluster).values()]
    repository = Repository(shared_cluster, scratch_directory)
    with repository.run_schedule("absent", "--every", "1h") as schedule:
        texts.append(schedule.scrape_metrics())
    for text in texts:
        run_program("promtool", "check", "metrics", input=text)
    # No recovery branch may have run yet.
    exported = {"twinblk_events_total", *re.findall(r"^twinblk_\w+", "".join(texts), re.MULTILINE)}
    for name in ("alerts.yml", "dashboard.json"):
        used = set(re.findall(r"twinblk_\w+", (MONITORING_DIRECTORY / name).read_text()))
        assert used - exported == set()
    for name in re.findall(r"^# TYPE twinblk_(\w+)", "".join(texts), re.MULTILINE):
        assert f"`{name}" in MANUAL


def test_volume_series_end_but_host_totals_remain(shared_cluster: LocalCluster) -> None:
    url = get_metrics_urls(shared_cluster)["host1"]
    volume = shared_cluster.create_volume(16 * MIB).attach("host1")
    run_requests(volume)
    text = scrape_node(url)
    label = f'{{volume="{volume.name}"}}'
    assert text.count(label[:-1]) == 24
    assert get_value(text, f"volume_written_bytes_total{label}") == MIB + 4096
    assert get_value(text, f"volume_ios_total{label}") >= 1 + 64 + 1
    assert get_value(text, 'host_request_duration_seconds_count{operation="write"}') == 2

    volume.detach()
    volume.delete()
    wait_until(lambda: label not in scrape_node(url), "the volume's series end")
    assert get_value(scrape_node(url), "host_written_bytes_total") == MIB + 4096


def test_volume_metrics_name_the_cause_of_a_delay(shared_cluster: LocalCluster) -> None:
    volume = shared_cluster.create_volume(16 * MIB).attach("host0")
    shared_cluster.run("volume", "update", volume.name, "--iops", 50, "--limit-iops", 50)
    run_program("qemu-io", "-f", "raw", volume.nbd_uri, *["-c", "read 0 1M"] * 3)
    text = scrape_node(get_metrics_urls(shared_cluster)["host0"])

    def get_seconds(name: str, label: str) -> float:
        return get_value(text, f'volume_{name}{{volume="{volume.name}",{label}}}')

    assert get_seconds("wait_seconds_total", 'stage="limit"') > 0
    assert get_seconds("wait_seconds_total", 'stage="dirty_budget"') == 0
    assert get_seconds("latency_p99_seconds", 'operation="read"') > 0.5
    assert get_seconds("latency_p99_seconds", 'operation="write"') == 0


def test_dirty_fill_ratio_refers_to_the_budget_of_the_volume(cluster: LocalCluster) -> None:
    url = get_metrics_urls(cluster)["host0"]
    volume = cluster.create_volume(16 * MIB).attach("host0")
    cluster.kill_nodes([f"storage{index}" for index in range(4)])
    run_program("qemu-io", "-f", "raw", volume.nbd_uri, "-c", "write 0 4M")

    def has_expected_ratio() -> bool:
        ratio = get_value(scrape_node(url), f'volume_dirty_fill_ratio{{volume="{volume.name}"}}')
        budget_bytes = int(volume.get_report()["dirty_budget_bytes"] or 0)
        return 4 * MIB <= ratio * budget_bytes < 4.5 * MIB

    wait_until(has_expected_ratio, "the ratio is that of 4 MiB")


def test_wear_counts_both_copies_and_projects_the_life(cluster: LocalCluster) -> None:
    cluster.stop()
    config = cluster.directory / "host0/node.toml"
    config.write_text(config.read_text().replace("[device]", "[device]\nendurance = '3.6PB'"))
    start_time = time.monotonic()
    cluster.start()
    volume = cluster.create_volume(16 * MIB).attach("host0")
    urls = get_metrics_urls(cluster)
    names = ["host0", volume.get_report()["mirror_host"]]
    series = "host_cache_written_bytes_total"
    initial_bytes = {name: get_value(scrape_node(urls[name]), series) for name in names}
    run_program("qemu-io", "-f", "raw", volume.nbd_uri, "-c", "write 0 4M")
    for name in names:
        assert get_value(scrape_node(urls[name]), series) > initial_bytes[name] + 4 * MIB

    text = scrape_node(urls["host0"])
    assert abs(get_value(text, "host_cache_endurance_bytes") - 3.6e15) < MIB
    used_fraction = get_value(text, series) / 3.6e15
    uptime_seconds = used_fraction * get_value(text, "host_cache_projected_life_seconds")
    busy_seconds = get_value(text, 'host_busy_seconds_total{shard="0"}')
    assert 0 < uptime_seconds < time.monotonic() - start_time
    assert 0 < busy_seconds < time.monotonic() - start_time
    back_busy_seconds = get_value(text, 'host_back_busy_seconds_total{thread="0"}')
    assert 0 < back_busy_seconds < time.monotonic() - start_time


def test_occupied_metrics_address_is_named(cluster: LocalCluster) -> None:
    urls = get_metrics_urls(cluster)
    own_address, other_address = (urls[name].split("/")[2] for name in ("host0", "host1"))
    cluster.kill_nodes(["host0"])
    config = cluster.directory / "host0/node.toml"
    config.write_text(config.read_text().replace(own_address, other_address))
    result = cluster.run("host", "--config", config, expected_exit_code=1)
    assert f"metrics_address={other_address}" in result.stderr

    config.write_text(re.sub(r"metrics_address.*\n", "", config.read_text()))
    cluster.start_node("host0")
    wait_until(lambda: get_metrics_urls(cluster)["host0"] is None, "host0 has no metrics_url")


def test_top_prints_one_sample_without_terminal(
    shared_cluster: LocalCluster, volume: Volume
) -> None:
    def has_latencies() -> bool:
        run_requests(volume)
        rows = shared_cluster.run_json("top", "--host", "host0", "--rows", 1)["volumes"]
        return all(row["name"] == volume.name and row["write_p99_us"] and row["read_p50_us"]
                   for row in (*(rows or [{"name": ""}]), volume.get_report()))

    wait_until(has_latencies, "top and volume show report the latencies")
    wait_until(lambda: volume.name in shared_cluster.run("top").stdout, "top lists the volume")
    result = shared_cluster.run("top", "--host", "storage0", expected_exit_code=1)
    assert "no host is named storage0" in result.stderr


def test_top_fits_terminal_and_redraws(shared_cluster: LocalCluster, volume: Volume) -> None:
    primary, secondary = pty.openpty()
    fcntl.ioctl(secondary, termios.TIOCSWINSZ, struct.pack("4H", 6, 70, 0, 0))
    command = [str(BINARY), "top", "--config", str(shared_cluster.config), "--interval", "0.1"]
    with subprocess.Popen(command, stdout=secondary) as process, open(primary, "rb", 0) as terminal:
        os.close(secondary)
        output = ""
        while output.count("\033[J") < 2 or volume.name not in output:
            output += terminal.read(4096).decode()
        process.send_signal(signal.SIGTERM)
    for screen in output.split("\033[J")[:-1]:
        lines = re.sub(r"\033\[.", "", screen).splitlines()
        assert len(lines) < 6 and max(map(len, lines)) <= 70
        assert "THROTTLE" in lines[2]
