"""`volume import` and `volume export`, checked with qemu-img."""

import os
import random
import select
import shlex
import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import BINARY, GIB, MIB, LocalCluster, Volume, run_program
from nbd_client import write_bytes


@pytest.mark.parametrize("image_format", ["raw", "qcow2"])
def test_sparse_image_survives_import_and_export(
    shared_cluster: LocalCluster, scratch_directory: Path, image_format: str
) -> None:
    original = scratch_directory / "original"
    with original.open("wb") as file:
        for offset, size_bytes in [(5, 5 * MIB), (3 * GIB - 100, MIB), (50 * GIB, 512)]:
            file.seek(offset)
            file.write(random.randbytes(size_bytes))
    source = scratch_directory / f"in, put.{image_format}"
    run_program("qemu-img", "convert", "-f", "raw", "-O", image_format, original, source)

    result = shared_cluster.run_json("volume", "import", image_format, source, "--iops", 1000)
    assert result["size_bytes"] == 50 * GIB + 512
    volume = Volume(shared_cluster, image_format).attach()
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", original, volume.nbd_uri)

    shared_cluster.run("snapshot", "create", f"{volume.name}@a")
    for name in [volume.name, f"{volume.name}@a"]:
        output = scratch_directory / name
        shared_cluster.run("volume", "export", name, output, "--format", image_format)
        run_program("qemu-img", "compare", "-f", "raw", "-F", image_format, original, output)
        assert output.stat().st_blocks * 512 < 16 * MIB
        assert "exists" in shared_cluster.run(
            "volume", "export", name, output, expected_exit_code=1).stderr
    assert len(shared_cluster.run_json("snapshot", "list", volume.name)) == 1


@pytest.mark.parametrize("option", ["backing_fmt=raw,backing_file", "data_file"])
def test_image_that_names_another_file_is_refused(
    shared_cluster: LocalCluster, scratch_directory: Path, option: str
) -> None:
    other = scratch_directory / "other"
    other.write_bytes(bytes(MIB))
    image = scratch_directory / "image"
    run_program("qemu-img", "create", "-f", "qcow2", "-o", f"{option}={other}", image, MIB)
    command = ["volume", "import", "refused", image, "--iops", 1000]

    assert "--format" in shared_cluster.run(*command, expected_exit_code=2).stderr
    result = shared_cluster.run(*command, "--format", "qcow2", expected_exit_code=1)
    assert "refers to a backing file" in result.stderr


def test_export_keeps_other_files_and_one_that_is_created_meanwhile(
    volume: Volume, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    output, neighbor, wrapper = (tmp_path / name for name in ("disk", "disk.tmp", "qemu-img"))
    neighbor.write_text("kept")
    # The export runs qemu-img after it has checked that the output does not exist.
    wrapper.write_text(f"#!/bin/sh\nprintf kept >{shlex.quote(str(output))}\n"
                       f'exec {shutil.which("qemu-img")} "$@"\n')
    wrapper.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)

    result = volume.cluster.run(
        "volume", "export", volume.name, output, "--format", "qcow2", expected_exit_code=1)

    assert "exists" in result.stderr
    assert output.read_text() == neighbor.read_text() == "kept"
    assert set(tmp_path.iterdir()) == {output, neighbor, wrapper}


def test_failed_import_leaves_no_volume(
    shared_cluster: LocalCluster, scratch_directory: Path
) -> None:
    image = scratch_directory / "image"
    image.write_bytes(b"data")
    volume_count = len(shared_cluster.run_json("volume", "list"))
    result = shared_cluster.run("volume", "import", "failed", image, "--iops", 1000,
                                "--host", "missing", expected_exit_code=1)
    assert "no host named missing" in result.stderr
    assert len(shared_cluster.run_json("volume", "list")) == volume_count


def test_repeated_export_removes_what_a_killed_one_left(
    volume: Volume, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    outputs = [tmp_path / "first.qcow2", tmp_path / "second.qcow2"]
    wrapper = tmp_path / "qemu-img"
    wrapper.write_text("#!/bin/sh\nkill -KILL $PPID\n")
    wrapper.chmod(0o700)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        for output in outputs:
            volume.cluster.run(
                "volume", "export", volume.name, output, expected_exit_code=-signal.SIGKILL)

    for output, expected_snapshot_count in zip(outputs, [1, 0]):
        volume.cluster.run("volume", "export", volume.name, output)
        snapshots = volume.cluster.run_json("snapshot", "list", volume.name)
        assert len(snapshots) == expected_snapshot_count
    assert set(tmp_path.iterdir()) == {*outputs, wrapper}


def test_export_accepts_the_longest_file_name(volume: Volume, tmp_path: Path) -> None:
    output = tmp_path / ("x" * 255)
    volume.cluster.run("volume", "export", volume.name, output)
    assert list(tmp_path.iterdir()) == [output]


def test_import_that_is_killed_before_it_connects_leaves_no_qemu_nbd(
    shared_cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    image, wrapper, pid_path = (tmp_path / name for name in ("disk.qcow2", "qemu-nbd", "pid"))
    run_program("qemu-img", "create", "-f", "qcow2", image, MIB)
    # Like qemu-nbd, it waits for a client that never negotiates.
    wrapper.write_text(f"#!/bin/sh\necho $$ >{shlex.quote(str(pid_path))}\n"
                       "kill -KILL $PPID\nexec sleep 60 >&- 2>&-\n")
    wrapper.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    shared_cluster.run("volume", "import", "killed", image, "--iops", 1000,
                       expected_exit_code=-signal.SIGKILL)
    try:
        descriptor = os.pidfd_open(int(pid_path.read_text()))
    except ProcessLookupError:
        return
    has_exited = select.select([descriptor], [], [], 10)[0]
    if not has_exited:
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    os.close(descriptor)
    assert has_exited


def test_export_follows_a_rename_of_its_volume(
    shared_cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    volume = shared_cluster.create_volume(MIB, "before").attach()
    original, output, wrapper = (tmp_path / name for name in ("raw", "disk.qcow2", "qemu-img"))
    original.write_bytes(random.randbytes(MIB))
    write_bytes(volume.nbd_uri, original.read_bytes())
    volume.detach()
    # The export runs qemu-img after it has taken its snapshot, and before it reads.
    commands = [["rename", "before", "after"],
                ["create", "before", "--size", "1MiB", "--iops", "1000"]]
    wrapper.write_text("#!/bin/sh -e\n" + "".join(
        shlex.join([str(BINARY), "volume", *command, "--config", str(shared_cluster.config)]) + "\n"
        for command in commands) + f'exec {shutil.which("qemu-img")} "$@"\n')
    wrapper.chmod(0o700)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        shared_cluster.run("volume", "export", "before", output)
    run_program("qemu-img", "compare", original, output)
    assert shared_cluster.run_json("snapshot", "list", "after") == []
