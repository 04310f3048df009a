"""The shard that a volume gets at its first attach."""

from local_cluster import MIB, LocalCluster, Volume, wait_until
from metrics_client import get_metrics_urls, get_value, scrape_node


def get_shard_index(volume: Volume) -> int:
    text = scrape_node(get_metrics_urls(volume.cluster)["host0"])
    return int(get_value(text, f'volume_shard_index{{volume="{volume.name}"}}'))


def test_volumes_that_each_start_on_an_idle_host_get_different_shards(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 3, "--cache-size", "128MiB")
    volumes = [cluster.create_volume(16 * MIB) for _ in range(3)]
    for volume in volumes:
        volume.attach().detach()
        wait_until(lambda: volume.get_report()["lease_holder"] is None, "the lease is released")

    assert sorted(get_shard_index(volume.attach()) for volume in volumes) == [0, 1, 2]
