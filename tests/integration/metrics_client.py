"""Reads the Prometheus endpoints of a local cluster."""

import urllib.request

from local_cluster import LocalCluster, wait_until


def scrape_node(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    texts = []

    def is_complete() -> bool:
        with opener.open(url, timeout=120) as response:
            texts.append(response.read().decode())
        return "\ntwinblk_unresponsive_shards 0\n" in texts[-1]

    wait_until(is_complete, f"every shard of {url} answers")
    return str(texts[-1])


def get_metrics_urls(cluster: LocalCluster) -> dict[str, str]:
    return {node["name"]: node["metrics_url"] for node in cluster.run_json("status")["nodes"]}


def get_value(text: str, series: str) -> float:
    return float(text.split(f"\ntwinblk_{series} ")[1].split()[0])
