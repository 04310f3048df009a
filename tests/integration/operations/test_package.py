"""The Debian package, unpacked outside the checkout."""

import json
import os
import re
import shutil
import tomllib
from pathlib import Path

import pytest

from local_cluster import BINARY, run_program


@pytest.fixture(scope="module")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("twinblk_*.deb")
    assert "libjemalloc2" in run_program("dpkg-deb", "--field", package, "Depends").stdout
    run_program("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root"


def verify_manual(root: Path) -> None:
    manual = run_program("man", "--warnings", "--local-file",
                         root / "usr/share/man/man1/twinblk.1.gz")
    assert "troff" not in manual.stderr
    assert "twinblk volume attach" in manual.stdout and "--force" in manual.stdout


def complete_word(root: Path, *words: str) -> list[str]:
    script = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1));'
              '_twinblk_complete_word "$1" "${!#}"; echo "${COMPREPLY[@]}"')
    return run_program("bash", "-c", script, root / "usr/share/bash-completion/completions/twinblk",
                       root / "usr/bin/twinblk", *words).stdout.split()


def verify_unit(root: Path, directory: Path) -> None:
    text = (root / "lib/systemd/system/twinblk@.service").read_text()
    unit = directory / "twinblk@host.service"
    unit.write_text(text.replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert "twinblk" not in run_program("systemd-analyze", "verify", "--man=no", unit).stderr
    assert "\nProtectSystem=strict" not in text
    drop_in = root / "lib/systemd/system/twinblk@etcd.service.d/etcd-restart.conf"
    assert "\nRestartPreventExitStatus=\n" in drop_in.read_text()
    drop_in = root / "lib/systemd/system/twinblk@host.service.d/host-holder.conf"
    assert "\nKillMode=process\n" in drop_in.read_text()


def verify_backup_unit(root: Path, directory: Path) -> None:
    text = (root / "lib/systemd/system/twinblk-backup@.service").read_text()
    unit = directory / "twinblk-backup@hourly.service"
    unit.write_text(text.replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert "twinblk" not in run_program("systemd-analyze", "verify", "--man=no", unit).stderr
    example = (root / "usr/share/doc/twinblk/examples/backup-hourly.env").read_text()
    options = example.replace("\\\n", "").split("OPTIONS=")[1].splitlines()[0].split()
    # The options are valid, since only the password is missing.
    assert "backup.key" in run_program(root / "usr/bin/twinblk", "backup", "schedule", *options,
                                       expected_exit_code=1).stderr


def verify_mapping_units(root: Path) -> None:
    """reboot_mapped_guest.py runs them."""
    units = root / "lib/systemd/system"
    drop_in = (units / "twinblk@host.service.d/host-mappings.conf").read_text()
    assert "\nWants=twinblk-mappings.service\n" in drop_in
    assert "\nAfter=twinblk@host.service " in (units / "twinblk-mappings.service").read_text()
    assert not run_program("systemd-analyze", "verify", "--man=no", "--recursive-errors=no",
                           f"--root={root}", "twinblk-mappings.service",
                           "twinblk-map@vm1.service").stderr


def verify_examples(root: Path, directory: Path) -> None:
    def create_device(match: re.Match[str]) -> str:
        device_path = directory / Path(match[0]).name
        device_path.write_bytes(bytes(4096))
        return str(device_path)

    binary = root / "usr/bin/twinblk"
    run_program(binary, "certificate", "create-ca", cwd=directory)
    for role in ("etcd", "manager", "storage", "host"):
        path = Path(shutil.copy(root / f"usr/share/doc/twinblk/examples/{role}.toml", directory))
        run_program(binary, "certificate", "issue", tomllib.loads(path.read_text())["name"],
                    "--role", role, "--address", "192.0.2.10", cwd=directory)
        # An existing file replaces the example's device.
        path.write_text(re.sub(r"/dev/disk/by-id/nvme-example\d?", create_device, path.read_text()))
        run_program(binary, role, "--config", path, "--check")


# One test, so that only one worker builds the package.
def test_package_is_complete_and_serves_volumes(root: Path, scratch_directory: Path) -> None:
    verify_manual(root)
    assert complete_word(root, "vol") == ["volume"]
    assert complete_word(root, "volume", "att") == ["attach"]
    assert complete_word(root, "volume", "attach", "vm1", "--fo") == ["--force"]
    verify_unit(root, scratch_directory)
    verify_backup_unit(root, scratch_directory)
    verify_mapping_units(root)
    verify_examples(root, scratch_directory)
    assert sorted(os.listdir(root / "usr/share/twinblk/monitoring")) == [
        "alerts.yml", "dashboard.json"]

    binary, cluster = root / "usr/bin/twinblk", scratch_directory / "c"
    environment = os.environ | {"TWINBLK_CONFIG": str(cluster / "client.toml")}
    try:
        run_program(binary, "cluster", "up", cluster, "--cache-size", "128MiB", "--host-shards", 1)
        report = run_program(binary, "bench", "--duration", 1, "--warm-up", 0, "--rate-scale", 0.01,
                             "--working-set", "32MiB", "--json", env=environment)
        assert json.loads(report.stdout)["groups"][0]["write"]["count"] > 0
    finally:
        run_program(binary, "cluster", "down", cluster)
