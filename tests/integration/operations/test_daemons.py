"""The procedure of docs/guide/deployment.md, with one loopback address each."""

import grp
import json
import os
import random
import subprocess
from contextlib import ExitStack

import pytest

from local_cluster import BINARY, MIB, run_twinblk, wait_until
from nbd_client import verify_bytes, write_bytes

ROLES = {"host0": "host", "host1": "host", "storage0": "storage", "storage1": "storage",
         "storage2": "storage", "manager0": "manager", "etcd0": "etcd"}


def format_config(name: str, addresses: dict[str, str]) -> str:
    etcd, manager = addresses["etcd0"], addresses["manager0"]
    node_keys = f'name = "{name}"\nrack = "rack{name[-1]}"\n'
    node_keys += f'listen_address = "{addresses.get(name)}:7100"\n'
    managers = f'[[managers]]\nname = "manager0"\naddress = "{manager}:7100"\n'
    text = {
        "host": f'{node_keys}socket_directory = "{name}"\nshards = 2\npoll_duration = 0\n'
                f'socket_group = "{grp.getgrgid(os.getgid()).gr_name}"\n'
                f'[device]\npath = "{name}.device"\n{managers}',
        "storage": f'{node_keys}data_directory = "{name}"\n[device]\nsize = "1G"\n{managers}',
        "manager": f'{node_keys}admin_listen_address = "{manager}:7001"\n'
                   f'[[etcd]]\nname = "etcd0"\naddress = "{etcd}:7200"\n',
        "etcd": f'name = "etcd0"\ndata_directory = "etcd0"\n[[members]]\nname = "etcd0"\n'
                f'client_address = "{etcd}:7200"\npeer_address = "{etcd}:7201"\n',
        "admin": managers.replace(":7100", ":7001"),
    }[ROLES.get(name, "admin")]
    return (f'{text}[tls]\nca_certificate = "ca.crt"\n'
            f'certificate = "{name}.crt"\nprivate_key = "{name}.key"\n')


@pytest.mark.sanitize
def test_daemons_form_a_cluster_and_exit_cleanly(tmp_path_factory: pytest.TempPathFactory) -> None:
    directory = tmp_path_factory.mktemp("d")
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    addresses = {name: f"{network}.{index}" for index, name in enumerate(ROLES, 1)}
    run_twinblk("certificate", "create-ca", cwd=directory)
    run_twinblk("key", "generate", "master.key", cwd=directory)
    for name, role in (ROLES | {"admin": "admin"}).items():
        options = ["--address", addresses[name]] if role == "etcd" else []
        run_twinblk("certificate", "issue", name, "--role", role, *options, cwd=directory)
        (directory / f"{name}.toml").write_text(format_config(name, addresses))
    config = directory / "admin.toml"

    def is_healthy() -> bool:
        output = run_twinblk("status", "--json", config=config, expected_exit_code=None).stdout
        status = json.loads(output or "{}")
        return status.get("health") == "ok" and len(status["nodes"]) == len(ROLES) - 1

    with ExitStack() as stack:
        processes = {}
        for name, role in ROLES.items():
            if role == "host":
                device = directory / f"{name}.device"
                device.write_bytes(bytes(32 * MIB))
                stack.callback(device.unlink)
            command = [str(BINARY), role, "--config", f"{name}.toml"]
            processes[name] = stack.enter_context(subprocess.Popen(command, cwd=directory))
            stack.callback(processes[name].kill)
        wait_until(is_healthy, "the cluster is healthy")

        run_twinblk("volume", "create", "v", "--size", "1G", "--iops", 500, config=config)
        output = run_twinblk("volume", "attach", "v", "--host", "host1", "--json", config=config)
        nbd_uri = json.loads(output.stdout)["nbd_uri"]
        socket_paths = [directory / "host1", *(directory / "host1").glob("v.*")]
        assert [path.stat().st_mode & 0o777 for path in socket_paths] == [0o750, 0o660, 0o660]
        data = os.urandom(8 * MIB)
        write_bytes(nbd_uri, data)
        run_twinblk("volume", "destage", "v", config=config)
        verify_bytes(nbd_uri, data)

        for name in ("host1", "storage0", "manager0"):
            processes[name].terminate()
            assert processes[name].wait(60) == 0
