"""Images and clones, as an operator and real clients use them."""

import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from guest import Guest
from local_cluster import KIB, MIB, LocalCluster, Volume, run_program, wait_until
from metrics_client import get_metrics_urls, get_value, scrape_node
from nbd_client import connect_nbd, find_data_extents, verify_bytes, write_bytes
from volume_state import wait_for_report

BLOCK_SIZE = 4 * KIB


def create_source(cluster: LocalCluster, contents: bytes, size_bytes: int = 0) -> Volume:
    source = cluster.create_volume(size_bytes or len(contents), paid_iops=20000).attach()
    write_bytes(source.nbd_uri, contents)
    return source


def create_image(volume: Volume) -> str:
    name = f"image-of-{volume.name}"
    volume.cluster.run("image", "create", name, "--from-volume", volume.name)
    return name


def test_clones_are_independent_of_source_and_each_other(shared_cluster: LocalCluster) -> None:
    contents = random.randbytes(8 * MIB)
    source = create_source(shared_cluster, contents, 16 * MIB + 512)
    image = create_image(source)
    write_bytes(source.nbd_uri, random.randbytes(8 * MIB))
    source.detach()
    source.delete()
    first = shared_cluster.create_clone(image).attach()
    second = shared_cluster.create_clone(image, "--size", "64MiB").attach()
    report = first.get_report()
    assert (report["size_bytes"], report["image"]) == (16 * MIB + 512, image)

    expected = bytearray(contents + bytes(56 * MIB))
    with connect_nbd(second.nbd_uri) as handle:
        for offset in (100, 16 * MIB, 40 * MIB):
            expected[offset:offset + 1000] = random.randbytes(1000)
            handle.pwrite(bytes(expected[offset:offset + 1000]), offset)
        for offset, size_bytes in ((MIB, MIB), (4 * MIB, 4 * MIB)):
            expected[offset:offset + size_bytes] = bytes(size_bytes)
            handle.trim(size_bytes, offset)
    second.destage()
    second.attach("host1", "--force")
    verify_bytes(second.nbd_uri, expected)
    verify_bytes(first.nbd_uri, contents + bytes(8 * MIB + 512))
    data_extents = [(0, MIB), (2 * MIB, 4 * MIB),
                    (16 * MIB, 16 * MIB + BLOCK_SIZE), (40 * MIB, 40 * MIB + BLOCK_SIZE)]
    with connect_nbd(second.nbd_uri) as handle:
        assert find_data_extents(handle, 0, 64 * MIB) == data_extents
    second.detach()
    grandchild = shared_cluster.create_clone(create_image(second)).attach("host2")
    second.delete()
    first.detach()
    first.delete()
    assert shared_cluster.run_json("image", "delete", image)["was_present"]
    verify_bytes(grandchild.nbd_uri, expected)


def test_commands_are_repeatable_and_name_the_cause_of_a_refusal(
    shared_cluster: LocalCluster, volume: Volume
) -> None:
    def expect_error(exit_code: int, text: str, *arguments: object) -> None:
        assert text in shared_cluster.run(*arguments, expected_exit_code=exit_code).stderr

    create = ("image", "create", "base", "--from-volume", volume.name)
    assert not shared_cluster.run_json(*create)["was_present"]
    assert shared_cluster.run_json(*create)["was_present"]
    clone = ("volume", "create", "clone", "--iops", 100)
    for _ in range(2):
        shared_cluster.run(*clone, "--image", "base")
    listed = {image["name"]: image for image in shared_cluster.run_json("image", "list")}["base"]
    assert (listed["state"], listed["size_bytes"], listed["clone_count"]) == ("ready", 128 * MIB, 1)

    expect_error(1, "already exists", "image", "create", "base", "--from-volume", "clone")
    expect_error(1, "does not exist", "image", "create", "other", "--from-volume", "missing")
    expect_error(2, "is invalid", "image", "create", "a/b", "--from-volume", "clone")
    expect_error(1, "image=base", *clone, "--size", "128MiB")
    expect_error(1, "does not exist", *clone, "--image", "missing")
    expect_error(2, "smaller than image", *clone, "--image", "base", "--size", "1MiB")
    expect_error(2, "--size", *clone)
    expect_error(2, "exclude each other", *clone, "--image", "base", "--snapshot", "a@b")
    expect_error(1, "does not exist", *clone, "--snapshot", f"{volume.name}@missing")
    assert shared_cluster.run_json("image", "delete", "base")["was_present"]
    assert not shared_cluster.run_json("image", "delete", "base")["was_present"]
    shared_cluster.run("volume", "delete", "clone")


def test_clone_of_snapshot_outlives_it_and_stores_only_its_own_writes(
    shared_cluster: LocalCluster,
) -> None:
    def get_raw_bytes(volume: Volume) -> int:
        volume.destage()
        return int(shared_cluster.run_json("volume", "check", volume.name)["raw_bytes"])

    expected = bytearray(random.randbytes(64 * MIB))
    source = create_source(shared_cluster, bytes(expected))
    snapshot = f"{source.name}@base"
    shared_cluster.run("snapshot", "create", snapshot)
    source_bytes = get_raw_bytes(source)
    clone = Volume(shared_cluster, f"clone-of-{source.name}")
    report = shared_cluster.run_json(
        "volume", "create", clone.name, "--snapshot", snapshot, "--iops", 20000)
    assert (report["size_bytes"], report["parent_snapshot"]) == (len(expected), snapshot)
    source.detach()
    source.delete()
    offsets = range(0, len(expected), BLOCK_SIZE)
    with connect_nbd(clone.attach("host1").nbd_uri) as handle:
        for offset in random.sample(offsets, len(offsets) // 100):
            expected[offset:offset + BLOCK_SIZE] = random.randbytes(BLOCK_SIZE)
            handle.pwrite(bytes(expected[offset:offset + BLOCK_SIZE]), offset)
    assert get_raw_bytes(clone) <= 0.03 * source_bytes
    verify_bytes(clone.attach("host2", "--force").nbd_uri, expected)


def test_image_of_busy_volume_is_a_prefix_of_its_writes(shared_cluster: LocalCluster) -> None:
    expected = bytearray(random.randbytes(32 * MIB))
    source = create_source(shared_cluster, bytes(expected))
    writes: list[tuple[int, bytes]] = []
    should_stop = threading.Event()

    def write_numbered_blocks() -> None:
        with connect_nbd(source.nbd_uri) as handle:
            while not should_stop.is_set():
                offset = random.randrange(0, len(expected), BLOCK_SIZE)
                data = (b"write %10d" % len(writes)) * (BLOCK_SIZE // 16)
                handle.pwrite(data, offset)
                writes.append((offset, data))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_numbered_blocks)
        try:
            wait_until(lambda: len(writes) > 100 or writer.done(), "the writer has started")
            acknowledged_count = len(writes)
            image = create_image(source)
        finally:
            should_stop.set()
        writer.result()
    with connect_nbd(shared_cluster.create_clone(image).attach("host1").nbd_uri) as handle:
        actual = handle.pread(len(expected), 0)
    write_count = 1 + max(int(actual[offset + 6:offset + 16]) for offset, _ in writes
                          if actual[offset:offset + 6] == b"write ")
    assert write_count >= acknowledged_count
    for offset, data in writes[:write_count]:
        expected[offset:offset + BLOCK_SIZE] = data
    assert bool(actual == expected), f"the image is not the first write_count={write_count} writes"


def test_guest_changes_only_its_own_clone(
    shared_cluster: LocalCluster, scratch_directory: Path
) -> None:
    (scratch_directory / "root").mkdir()
    (scratch_directory / "root/file").write_bytes(random.randbytes(3 * MIB))
    disk = scratch_directory / "disk.img"
    run_program("/sbin/mkfs.ext4", "-q", "-b", 4096, "-d", scratch_directory / "root", disk, "64M")
    source = shared_cluster.create_volume(64 * MIB).attach()
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", disk, source.nbd_uri)
    image = create_image(source)
    changed, unchanged = (shared_cluster.create_clone(image).attach("host1") for _ in range(2))
    with Guest(changed.qemu_arguments) as guest:
        guest.run_command("mount -t ext4 -o discard,errors=panic /dev/vda /mnt")
        guest.run_command("cp /mnt/file /mnt/copy && rm /mnt/file && sync && umount /mnt")
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", disk, unchanged.nbd_uri)

    changed.attach("host2", "--force")
    run_program("qemu-img", "convert", "-f", "raw", "-O", "raw", changed.nbd_uri, disk)
    run_program("/sbin/e2fsck", "-f", "-n", disk)
    run_program("/sbin/debugfs", "-R", f"dump /copy {scratch_directory}/copy", disk)
    run_program("cmp", scratch_directory / "root/file", scratch_directory / "copy")


def test_planned_restart_keeps_cached_blocks_unless_volume_was_written(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 2)
    contents = random.randbytes(4 * MIB)
    source = create_source(cluster, contents)
    source.destage()
    clone = cluster.create_clone(create_image(source)).attach()

    def stop_host() -> None:
        cluster.signal_nodes(["host0"], signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["host0"] is None, "host0 exits")

    def is_warm_after_restart() -> bool:
        for volume in (source, clone):
            verify_bytes(volume.nbd_uri, contents)
        stop_host()
        cluster.start_node("host0")
        for volume in (source, clone):
            verify_bytes(volume.attach().nbd_uri, contents)
        return all(wait_for_report(volume)["read_hit_bytes"] > len(contents) * 0.9
                   for volume in (source, clone))

    # A stall of the disk turns hits into misses. Without the saved cache no attempt has any hit.
    wait_until(is_warm_after_restart, "the cache is warm after a restart")
    stop_host()
    new_contents = random.randbytes(len(contents))
    write_bytes(source.attach("host1", "--force").nbd_uri, new_contents)
    source.destage()
    cluster.start_node("host0")
    verify_bytes(source.attach("host0", "--force").nbd_uri, new_contents)


def test_clones_on_three_back_threads_keep_their_writes_across_a_crash(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--host-shards", 2, "--host-back-threads", 3)
    image_contents = random.randbytes(8 * MIB)
    source = create_source(cluster, image_contents)
    image = create_image(source)
    source.detach()
    prefixes = [(cluster.create_clone(image).attach(), random.randbytes(MIB)) for _ in range(3)]
    for clone, prefix in prefixes:
        write_bytes(clone.nbd_uri, prefix)
        clone.destage()
    cluster.kill_nodes(["host0"])
    cluster.start_node("host0")
    for clone, prefix in prefixes:
        verify_bytes(clone.attach().nbd_uri, prefix + image_contents[len(prefix):])
    text = scrape_node(get_metrics_urls(cluster)["host0"])
    for index in range(3):
        assert get_value(text, f'host_back_busy_seconds_total{{thread="{index}"}}') > 0


def test_discards_and_deletions_free_storage_space(cluster: LocalCluster) -> None:
    def get_file_bytes() -> int:
        return sum(os.stat(path).st_blocks * 512 for node in cluster.get_nodes("storage").values()
                   for path in Path(node["data_directory"]).iterdir())

    def get_allocated_bytes() -> int:
        return sum(cluster.get_storage_figures("allocated_bytes").values())

    # The drives' metadata logs grow too.
    max_empty_bytes = get_file_bytes() + 16 * MIB
    max_metadata_bytes = get_allocated_bytes() + 8 * MIB
    source = create_source(cluster, random.randbytes(32 * MIB))
    source.destage()
    raw_bytes = cluster.run_json("volume", "check", source.name)["raw_bytes"]
    wait_until(lambda: get_allocated_bytes() >= raw_bytes, "status shows the data")
    with connect_nbd(source.nbd_uri) as handle:
        for offset in range(0, 32 * MIB, 4 * MIB):
            handle.trim(3 * MIB, offset)
    image = create_image(source)
    wait_until(lambda: get_file_bytes() < max_empty_bytes + raw_bytes // 4, "the files shrink")
    source.detach()
    source.delete()
    cluster.run("image", "delete", image)
    wait_until(lambda: get_allocated_bytes() < max_metadata_bytes, "status shows no data")
    wait_until(lambda: get_file_bytes() < max_empty_bytes, "the files hold no data")
