"""Reverts, flattening and the deletion of shared volumes, on real processes."""

import random

from local_cluster import MIB, LocalCluster, Volume, wait_until
from nbd_client import verify_bytes, write_bytes

# Of the drives' metadata logs. The data of one volume takes 96 MiB.
MAX_METADATA_GROWTH_BYTES = 16 * MIB


def create_snapshot_clone(source: Volume, name: str) -> Volume:
    source.cluster.run("snapshot", "create", f"{source.name}@base")
    source.cluster.run("volume", "create", name, "--snapshot", f"{source.name}@base",
                       "--iops", 1000)
    return Volume(source.cluster, name)


def test_revert_goes_both_ways_and_requires_a_detached_volume(volume: Volume) -> None:
    contents = {name: random.randbytes(MIB) for name in ("first", "second")}
    for name, data in contents.items():
        write_bytes(volume.nbd_uri, data)
        volume.cluster.run("snapshot", "create", f"{volume.name}@{name}")
    write_bytes(volume.nbd_uri, random.randbytes(2 * MIB))
    refusal = volume.cluster.run("volume", "revert", volume.name, "--to", "first",
                                 expected_exit_code=1)
    assert "twinblk volume detach" in refusal.stderr

    for name, argument in (("first", "first"), ("second", f"{volume.name}@second")):
        volume.detach()
        report = volume.cluster.run_json("volume", "revert", volume.name, "--to", argument)
        assert report["state"] == "detached"
        verify_bytes(volume.attach().nbd_uri, contents[name] + bytes(MIB))
    volume.cluster.run("volume", "check", volume.name)


def test_flattened_clones_outlive_their_parent_and_nothing_leaks(cluster: LocalCluster) -> None:
    metadata_bytes = sum(cluster.get_storage_figures("allocated_bytes").values())

    def get_allocated_bytes() -> int:
        return sum(cluster.get_storage_figures("allocated_bytes").values()) - metadata_bytes

    contents = random.randbytes(32 * MIB)
    source = cluster.create_volume(64 * MIB).attach()
    write_bytes(source.nbd_uri, contents)
    attached = create_snapshot_clone(source, "attached").attach()
    detached = create_snapshot_clone(attached, "detached")
    source.detach()
    source.delete()

    assert cluster.run_json("volume", "flatten", "detached", "--no-wait")["is_flattening"]
    names = [*cluster.get_nodes("host"), *cluster.get_nodes("manager")]
    cluster.kill_nodes(names)
    for name in names:
        cluster.start_node(name)
    overwrite = random.randbytes(MIB)
    write_bytes(attached.attach().nbd_uri, overwrite)
    assert not cluster.run_json("volume", "flatten", "attached")["is_flattening"]
    wait_until(lambda: not detached.get_report()["is_flattening"], "the copy is complete")

    def is_parent_freed() -> bool:
        raw_bytes: int = sum(cluster.run_json("volume", "check", name, "--skip-data")["raw_bytes"]
                             for name in ("attached", "detached"))
        return get_allocated_bytes() < raw_bytes + MAX_METADATA_GROWTH_BYTES

    wait_until(is_parent_freed, "only the clones use space")
    verify_bytes(attached.nbd_uri, overwrite + contents[MIB:])
    verify_bytes(detached.attach("host1").nbd_uri, contents)
    for clone in (attached, detached):
        clone.detach()
        clone.delete()
    wait_until(lambda: get_allocated_bytes() < MAX_METADATA_GROWTH_BYTES, "all space is free")
