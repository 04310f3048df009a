"""Other projects' clients move several times the cache size through a volume."""

import filecmp
import json
import random
from pathlib import Path

import pytest

from local_cluster import CACHE_SIZE_BYTES, MIB, LocalCluster, run_program
from volume_state import wait_for_report

DATA_SIZE_BYTES = 4 * CACHE_SIZE_BYTES


@pytest.fixture
def source_image(scratch_directory: Path) -> Path:
    """Incompressible data with unaligned holes."""
    generator = random.Random(1)
    path = scratch_directory / "source.img"
    with path.open("wb") as file:
        while file.tell() < DATA_SIZE_BYTES:
            file.write(generator.randbytes(generator.randrange(8 * MIB)))
            file.seek(generator.randrange(MIB), 1)
        file.truncate(DATA_SIZE_BYTES)
    return path


@pytest.mark.parametrize(
    "workload",
    [
        pytest.param(["--rw=randwrite", "--bsrange=4k-256k", "--iodepth=32"], id="aligned"),
        pytest.param(
            ["--rw=randrw", "--rwmixread=30", "--bsrange=512-128k", "--iodepth=16",
             "--verify_backlog=256"],
            id="sectors", marks=pytest.mark.sanitize,
        ),
    ],
)
@pytest.mark.parametrize("shard_count", [1, 2])
def test_fio_verifies_every_write(
    unstarted_cluster: LocalCluster, scratch_directory: Path, workload: list[str], shard_count: int
) -> None:
    unstarted_cluster.start("--host-shards", shard_count, "--storage-shards", shard_count,
                            "--storage-drives", shard_count)
    jobs = []
    for index, host in enumerate(["host0", "host0", "host1"]):
        volume = unstarted_cluster.create_volume(DATA_SIZE_BYTES // 2).attach(host)
        jobs += [f"--name=job{index}", f"--uri={volume.nbd_uri}"]
    report_path = scratch_directory / "report.json"
    run_program(
        "fio", "--ioengine=nbd", "--verify=crc32c", "--verify_fatal=1", "--output-format=json",
        f"--output={report_path}", f"--size={DATA_SIZE_BYTES // 2}", *workload, *jobs,
        cwd=scratch_directory,
    )
    for job in json.loads(report_path.read_text())["jobs"]:
        assert job["error"] == 0
        assert job["read"]["io_bytes"] >= job["write"]["io_bytes"] > DATA_SIZE_BYTES // 4


def test_qemu_img_copy_compares_equal_on_another_host(
    cluster: LocalCluster, source_image: Path
) -> None:
    volume = cluster.create_volume(DATA_SIZE_BYTES).attach()
    run_program(
        "qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", source_image, volume.nbd_uri
    )
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", source_image, volume.nbd_uri)
    volume.detach()
    volume.attach("host2")
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", source_image, volume.nbd_uri)
    assert wait_for_report(volume)["read_miss_bytes"] > DATA_SIZE_BYTES // 2


@pytest.mark.sanitize
def test_nbdcopy_round_trip_through_two_volumes_is_identical(
    cluster: LocalCluster, source_image: Path
) -> None:
    first = cluster.create_volume(DATA_SIZE_BYTES).attach("host0")
    second = cluster.create_volume(DATA_SIZE_BYTES).attach("host1")
    copy = source_image.with_name("copy.img")
    run_program("nbdcopy", "--connections=4", "--flush", source_image, first.nbd_uri)
    run_program("nbdcopy", first.nbd_uri, second.nbd_uri)
    run_program("nbdcopy", second.nbd_uri, copy)
    assert filecmp.cmp(source_image, copy, shallow=False)
