"""Configuration files as an operator writes them for separate machines."""

from pathlib import Path

import pytest

from local_cluster import run_twinblk

pytestmark = pytest.mark.sanitize

HOST_CONFIG = """\
name = "alpha"
rack = "r1"
listen_address = "127.0.0.1:7000"
data_directory = "data"
shards = 2

[device]
size = "64 MiB"

[tls]
ca_certificate = "pki/ca.crt"
certificate = "pki/alpha.crt"
private_key = "pki/alpha.key"

[[managers]]
name = "manager0"
address = "127.0.0.1:7100"
"""


@pytest.fixture
def config_path(tmp_path: Path) -> Path:
    run_twinblk("certificate", "create-ca", "--directory", tmp_path / "pki")
    run_twinblk("certificate", "issue", "alpha", "--role", "host", "--directory", tmp_path / "pki")
    return tmp_path / "host.toml"


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(HOST_CONFIG, id="clean"),
        pytest.param("\ufeff" + HOST_CONFIG.replace("\n", "\r\n"), id="bom-crlf"),
        pytest.param(HOST_CONFIG.rstrip(), id="no-final-newline"),
        pytest.param(HOST_CONFIG.replace('"64 MiB"', "67_108_864"), id="integer-size"),
        pytest.param(HOST_CONFIG.replace('"64 MiB"', "'100mb'"), id="decimal-size"),
    ],
)
def test_valid_file_is_accepted_from_any_directory(config_path: Path, text: str) -> None:
    config_path.write_bytes(text.encode())
    result = run_twinblk("host", "--config", config_path, "--check", cwd="/")
    assert result.stdout + result.stderr == ""
    assert not (config_path.parent / "data").exists()


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ('rack = "r1"', 'rak = "r1"', ":2: rak: unknown key"),
        ('"data"', '"host.toml"', "device.path: this machine has no"),
        ("shards = 2", 'cpus = "1023"', "cpus=1023"),
        ('data_directory = "data"\nshards = 2\n\n[device]\nsize = "64 MiB"',
         '[device]\npath = "absent"', "device.path: this machine has no"),
        ('rack = "r1"', "", ":1: rack: this key is required"),
        ('rack = "r1"', "rack = 1", ":2: rack: expected a quoted string"),
        ('rack = "r1"', "rack = r1", ":2: invalid UTF-8 TOML"),
        ("shards = 2", "shards = 0", ":5: shards: '0' is not an integer from 1 to 64"),
        ("shards = 2", "back_threads = 0", ":5: back_threads: '0' is not an integer from 1 to 64"),
        ("shards = 2", "shards = true", ":5: shards: expected a number"),
        ("shards = 2", "destage_delay = 200", ":5: destage_delay: '200' is not a duration"),
        ("shards = 2", 'max_destage_delay = "5s"', ":5: max_destage_delay: it must be at least"),
        ("shards = 2", 'leaf_cache_size = "4KiB"', ":5: leaf_cache_size: '4KiB' is not a size"),
        ("shards = 2", f'socket_directory = "/{"d" * 90}"', ":5: socket_directory: "),
        ('data_directory = "data"', "", "exactly one of this key and device.path"),
        ("64 MiB", "64 apples", ":8: device.size: '64 apples' is not a size"),
        ("64 MiB", "20 MiB", ":8: device.size: '20 MiB' is not a size from 32 MiB"),
        ("127.0.0.1:7000", "0.0.0.0:7000", "advertised_address: other nodes cannot connect"),
        ("127.0.0.1:7000", "127.0.0.1:65535", "exceed 65535"),
        ("127.0.0.1:7100", "127.0.0.1", ":17: managers[0].address: '127.0.0.1' is not an address"),
        ('name = "manager0"', 'host = "manager0"', ":16: managers[0].host: unknown key"),
        ("[[managers]]", "[managers]", ":15: managers: expected at least one [[managers]] table"),
        ("alpha.key", "missing.key", ":13: tls.private_key: cannot read"),
        ('name = "alpha"', 'name = "beta"', ":12: tls.certificate: it has name=alpha"),
    ],
)
def test_invalid_file_is_rejected_with_line_and_key(
    config_path: Path, old: str, new: str, expected_message: str
) -> None:
    config_path.write_text(HOST_CONFIG.replace(old, new))
    result = run_twinblk("host", "--config", config_path, "--check", expected_exit_code=2)
    assert f"{config_path}:" in result.stderr
    assert expected_message in result.stderr


@pytest.mark.parametrize("command", ["host", "storage", "manager", "etcd", "status"])
@pytest.mark.parametrize("contents", [b"", bytes(range(256)), HOST_CONFIG.encode("utf-16")],
                         ids=["empty", "binary", "utf-16"])
def test_unusable_file_is_rejected(tmp_path: Path, command: str, contents: bytes) -> None:
    path = tmp_path / "node.toml"
    path.write_bytes(contents)
    assert str(path) in run_twinblk(command, "--config", path, expected_exit_code=2).stderr


def test_zero_eviction_delay_is_rejected(config_path: Path) -> None:
    config_path.write_text(HOST_CONFIG + '[placement]\neviction_delay = "0s"\n')
    result = run_twinblk("manager", "--config", config_path, "--check", expected_exit_code=2)
    assert "placement.eviction_delay: expected at least 100ms" in result.stderr


def test_device_with_foreign_data_is_not_overwritten(config_path: Path) -> None:
    device = config_path.with_name("device")
    contents = b"foreign!" * (8 << 20)
    device.write_bytes(contents)
    config_path.write_text(
        HOST_CONFIG.replace('data_directory = "data"', 'socket_directory = "/tmp"')
        .replace('size = "64 MiB"', 'path = "device"')
    )
    assert str(device) in run_twinblk("host", "--config", config_path, expected_exit_code=1).stderr
    is_unchanged = device.read_bytes() == contents
    device.unlink()
    assert is_unchanged


def test_repeated_create_ca_keeps_the_authority(config_path: Path) -> None:
    key_path = config_path.parent / "pki/ca.key"
    key = key_path.read_bytes()
    run_twinblk("certificate", "create-ca", "--directory", key_path.parent)
    assert key_path.read_bytes() == key
    assert key_path.stat().st_mode & 0o077 == 0
