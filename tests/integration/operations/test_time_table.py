"""The counters and the attribution behind the benchmarks' ratios and their table of time."""

import sys

from local_cluster import MIB, REPOSITORY, LocalCluster, run_program
from metrics_client import get_metrics_urls

sys.path.append(str(REPOSITORY / "bench"))
from host_counters import read_metrics, summarize_backend_rates  # noqa: E402
from thread_profile import SAMPLES_PER_SECOND, parse_samples  # noqa: E402
from time_table import SampledWrite, explain_writes  # noqa: E402

PERF_OUTPUT = """\
  71  10.000001:
\tffff0001 tcp_sendmsg_locked ([kernel.kallsyms])
\tffff0002 __x64_sys_sendto ([kernel.kallsyms])
\t    1000 twinblk::Reactor::poll (/usr/bin/twinblk)

  72  10.500000:
\t    2000 absl::btree<twinblk::Overlay>::find (/usr/bin/twinblk)
\t    3000 twinblk::CacheIndex::find_slot (/usr/bin/twinblk)
\t    1000 twinblk::Reactor::poll (/usr/bin/twinblk)

  71  11.000000:
\t    4000 __vdso_clock_gettime ([vdso])
\t    5000 twinblk::EmulatedDrive::Queue::poll_memory (/usr/bin/twinblk)

"""


def test_samples_belong_to_their_system_call_or_innermost_known_function() -> None:
    assert list(parse_samples(PERF_OUTPUT.splitlines(keepends=True))) == [
        (71, (10.000001, "sockets")), (72, (10.5, "read_cache")), (71, (11.0, "device"))]


def test_write_is_explained_only_by_its_own_shards_while_it_is_in_flight() -> None:
    owner, mirror = ("host0", "shard1"), ("host1", "shard1")
    samples: dict[tuple[str, str], list[tuple[float, str]]] = {
        owner: [(0.9, "xts"), (1.001, "sockets"), (1.1, "xts")], mirror: [],
        ("host0", "shard0"): [(1.002, "xts")]}
    sample_us = round(1e6 / SAMPLES_PER_SECOND)
    assert explain_writes([SampledWrite(0.009, 1, 1.008, owner, mirror)], samples) == {
        "mean": 9000, "unsent": 1000, "owner": f"0/{sample_us}/0/0/{8000 - sample_us}",
        "mirror": "0/0/0/0/8000"}


def test_ratios_show_absorbed_writes_and_destage_from_the_device(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 2, "--cache-size", "512MiB", "--destage-delay", "1h")
    cluster.stop()
    config = cluster.directory / "host0/node.toml"
    config.write_text("recent_data_size = 0\n" + config.read_text())
    cluster.start()
    volume = cluster.create_volume(16 * MIB).attach("host0")
    run_program("qemu-io", "-f", "raw", volume.nbd_uri, *["-c", "write 0 1M"] * 2)
    volume.destage()

    counters = read_metrics(get_metrics_urls(cluster)["host0"], "host_")
    ratios = summarize_backend_rates(counters)
    assert (ratios["absorbed"], ratios["stripe_fill"], ratios["destaged_from_device"]) == (
        0.5, 0.25, 1)
    assert counters["cache_read_bytes_total"] >= MIB
