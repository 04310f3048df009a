#!/usr/bin/python3
"""Times each CSI call and Cinder operation in clusters of several sizes, and prints a table.

The other volumes are detached, and every tenth has a snapshot. A Cinder operation lasts from its
HTTP request until its final status, which is polled every 50 ms. It needs root.
Example: TMPDIR=/dev/shm bench/driver_calls.py csi --volume-counts 10 10000
"""

import argparse
import contextlib
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

TEST_DIRECTORY = Path(__file__).resolve().parents[1] / "tests/integration"
sys.path[:0] = [str(TEST_DIRECTORY), str(TEST_DIRECTORY / "drivers")]
from cinder_service import CinderService, make_connector  # noqa: E402
from csi_plugin import XFS, CsiPlugin, CsiVolume  # noqa: E402
from driver_installation import install_drivers  # noqa: E402
from local_cluster import GIB, MIB, LocalCluster  # noqa: E402

DURATIONS: dict[str, list[float]] = defaultdict(list)


@contextlib.contextmanager
def record_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    DURATIONS[name].append(time.monotonic() - start_time)


class TimedPlugin(CsiPlugin):
    def call_method(self, method: str, **fields: Any) -> Any:
        source = "".join(f" from a {kind}" for kind in fields.get("volume_content_source", ()))
        with record_duration(method + source):
            return self.call_once(method, **fields)


def run_csi_calls(plugin: CsiPlugin) -> None:
    for method in ("GetPluginInfo", "GetPluginCapabilities", "Probe", "ControllerGetCapabilities",
                   "NodeGetCapabilities", "NodeGetInfo", "GetCapacity", "ListVolumes",
                   "ListSnapshots"):
        plugin.call_method(method)
    volume = CsiVolume(plugin, XFS, GIB)
    plugin.call_method("ValidateVolumeCapabilities", volume_id=volume.id, volume_capabilities=[XFS])
    target = volume.publish_on_node(plugin)
    plugin.call_method("NodeGetVolumeStats", volume_id=volume.id, volume_path=str(target))
    plugin.call_method(
        "ControllerModifyVolume", volume_id=volume.id, mutable_parameters={"iops": "5000"})
    volume.expand_on_node(plugin, target, 2 * GIB)
    snapshot_id = volume.create_snapshot().snapshot_id
    for source in ({"snapshot": {"snapshot_id": snapshot_id}},
                   {"volume": {"volume_id": volume.id}}):
        clone = CsiVolume(plugin, XFS, 2 * GIB, volume_content_source=source)
        plugin.call_method("DeleteVolume", volume_id=clone.id)
    volume.remove_from_node(plugin)
    plugin.call_method("DeleteSnapshot", snapshot_id=snapshot_id)
    plugin.call_method("DeleteVolume", volume_id=volume.id)


def run_cinder_operations(cinder: CinderService) -> None:
    with record_duration("Create"):
        volume_id = cinder.create_object("volume", size=1)
    with record_duration("Attach"):
        source = cinder.create_attachment(volume_id, make_connector("host0"))
    with record_duration("Extend"):
        cinder.run_action(volume_id, "os-extend", "in-use", new_size=2)
    with record_duration("Migrate"):
        destination = cinder.create_attachment(volume_id, make_connector("host1"))
        cinder.delete_attachment(source)
    with record_duration("Detach"):
        cinder.delete_attachment(destination)
    with record_duration("Snapshot"):
        snapshot_id = cinder.create_object("snapshot", volume_id=volume_id)
    for name, fields in (("Restore", {"snapshot_id": snapshot_id}),
                         ("Clone", {"source_volid": volume_id})):
        with record_duration(name):
            clone_id = cinder.create_object("volume", **fields)
        with record_duration("Delete"):
            cinder.delete_object("volume", clone_id)
    with record_duration("Revert"):
        cinder.run_action(volume_id, "revert", snapshot_id=snapshot_id)
        cinder.wait_for_status("snapshot", snapshot_id)
    with record_duration("Delete a snapshot"):
        cinder.delete_object("snapshot", snapshot_id)
    cinder.delete_object("volume", volume_id)


def create_volumes(cluster: LocalCluster, indexes: range) -> None:
    from twinblk.client import Client

    client = Client(cluster.config)

    def create_volume(index: int) -> None:
        client.call_method("CreateVolume", name=f"v{index}", size_bytes=100 * MIB, paid_iops=500)
        if index % 10 == 0:
            client.call_method("CreateSnapshots", names=[f"v{index}@first"])

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(create_volume, indexes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("platform", choices=("csi", "cinder"))
    parser.add_argument("--volume-counts", type=int, nargs="+", default=[10, 10_000])
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    counts = sorted(arguments.volume_counts)
    rows: dict[str, list[str]] = defaultdict(list)
    with contextlib.redirect_stdout(sys.stderr), contextlib.ExitStack() as stack:
        installation = stack.enter_context(install_drivers("--cache-size", "256MiB"))
        service: CsiPlugin | CinderService
        if arguments.platform == "csi":
            service = stack.enter_context(TimedPlugin(installation, "host0", "volume-operator"))
        else:
            service = stack.enter_context(CinderService(installation))
            service.wait_until_ready()
        for previous_count, count in zip([0, *counts], counts):
            create_volumes(installation.cluster, range(previous_count, count))
            for _ in range(arguments.repeats):
                if isinstance(service, CsiPlugin):
                    run_csi_calls(service)
                else:
                    run_cinder_operations(service)
            for name, seconds in DURATIONS.items():
                rows[name].append(
                    f"{1000 * statistics.median(seconds):.0f} ({1000 * max(seconds):.0f})")
            DURATIONS.clear()
    print("| Median (maximum) in ms |", *(f"{count} volumes |" for count in counts))
    for name, cells in rows.items():
        print("|", " | ".join([name, *cells]), "|")


if __name__ == "__main__":
    main()
