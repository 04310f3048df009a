"""The daemons, recorded clients and process faults of one machine; docs/design/testing.md."""

import dataclasses
import json
import os
import pathlib
import random
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from typing import Any

HEARTBEAT_PORT = 7300
MIN_SILENCE_SECONDS = 0.7
# A client keeps reconnecting for this long after its socket has been removed.
CLIENT_LINGER_SECONDS = 40
MEAN_FAULT_INTERVAL_SECONDS = {"host": 80, "storage": 150, "manager": 150, "etcd": 300}
# IOPS, queue depth, permille of large requests and longest write pause in ms, by volume number.
LOAD_PROFILES = [(8000, 32, 5, 0), (2000, 24, 100, 1500), (4000, 16, 30, 0), (1000, 8, 30, 1500)]


@dataclasses.dataclass(frozen=True)
class Machine:
    deployment: pathlib.Path
    output_directory: pathlib.Path
    address: str
    binary_directory: pathlib.Path
    volume_size_mib: int
    stop_event: threading.Event

    def read_inventory(self) -> list[list[str]]:
        return [line.split() for line in (self.deployment / "inventory").read_text().splitlines()]

    def get_local_roles(self) -> dict[str, str]:
        return {name: role for name, role, _, address in self.read_inventory()
                if address == self.address}

    def read_configuration(self, name: str) -> dict[str, Any]:
        return tomllib.loads((self.deployment / f"{name}.toml").read_text())

    def log_event(self, kind: str, begin_time: float, **fields: object) -> None:
        event = {"kind": kind, "begin_time": begin_time, "end_time": time.time(),
                 "address": self.address, **fields}
        with (self.output_directory / f"{self.address}.events").open("a") as events:
            events.write(json.dumps(event) + "\n")

    def start_process(self, name: str, arguments: list[object]) -> subprocess.Popen[bytes]:
        with (self.output_directory / f"{name}.log").open("a") as log:
            return subprocess.Popen([str(argument) for argument in arguments], stdout=log,
                                    stderr=log, stdin=subprocess.DEVNULL)

    def run_command(self, *arguments: str) -> Any:
        """Returns the JSON value of a twinblk command, or None after logging its failure."""
        begin_time = time.time()
        result = subprocess.run(
            [self.binary_directory / "twinblk", "--config", self.deployment, "--json", *arguments],
            capture_output=True, text=True, check=False)
        if result.returncode == 0:
            return json.loads(result.stdout)
        self.log_event("failed-command", begin_time, arguments=arguments, error=result.stderr)
        return None


def log_silent_peers(machine: Machine) -> None:
    """Logs each interval without heartbeats of another machine, which dates external faults."""
    peers = {address: (socket.gethostbyname(address), HEARTBEAT_PORT)
             for *_, address in machine.read_inventory() if address != machine.address}
    receive_times: dict[str, float] = {}
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("", HEARTBEAT_PORT))
        while not machine.stop_event.wait(0.1):
            for destination in peers.values():
                try:
                    endpoint.sendto(machine.address.encode(), destination)
                except OSError:
                    pass  # The peer logs the silence.
            while select.select([endpoint], [], [], 0)[0]:
                peer = endpoint.recv(256).decode()
                if time.time() - receive_times.get(peer, time.time()) > MIN_SILENCE_SECONDS:
                    machine.log_event("silence", receive_times[peer], peer=peer)
                receive_times[peer] = time.time()


def supervise_daemon(machine: Machine, name: str, role: str) -> None:
    """Restarts the daemon when it exits, and injects faults while the file `faults` exists."""
    # Emptying the device of one fixed storage node is always within the failure model.
    storage_names = [node[0] for node in machine.read_inventory() if node[1] == "storage"]
    kinds = ["pause"] + 2 * ["restart", "kill"] + 2 * ["empty"] * (name == storage_names[0])
    command: list[object] = [machine.binary_directory / "twinblk", role, "--config",
                             machine.deployment / f"{name}.toml"]
    process = machine.start_process(name, command)
    machine.log_event("start", time.time(), node=name)
    while not machine.stop_event.wait(0.1):
        begin_time = time.time()
        if process.poll() is not None:
            kind = "unexpected-exit"
        elif ((machine.output_directory / "faults").exists()
              and random.random() < 0.1 / MEAN_FAULT_INTERVAL_SECONDS[role]):
            kind = random.choice(kinds)
        else:
            continue
        if kind == "pause":
            process.send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.1, 4))
            process.send_signal(signal.SIGCONT)
            machine.log_event(kind, begin_time, node=name)
            continue
        process.send_signal(signal.SIGTERM if kind == "restart" else signal.SIGKILL)
        exit_code = process.wait()
        if kind == "empty":
            shutil.rmtree(machine.read_configuration(name)["data_directory"])
        time.sleep(2 if kind == "unexpected-exit" else random.choice([0, 0, 1, 3]))
        process = machine.start_process(name, command)
        machine.log_event(kind, begin_time, node=name, exit_code=exit_code)
    process.terminate()
    process.wait()


def run_daemons(machine: Machine) -> None:
    for name, role in machine.get_local_roles().items():
        threading.Thread(target=supervise_daemon, args=(machine, name, role)).start()
    log_silent_peers(machine)


def find_exports(machine: Machine) -> list[pathlib.Path]:
    """Returns the NBD sockets of the machine's host. Their stem names the export."""
    return [path for name, role in machine.get_local_roles().items() if role == "host"
            for path in pathlib.Path(machine.read_configuration(name)["socket_directory"]).glob(
                "v*.nbd")]


def start_recorder(machine: Machine, path: pathlib.Path, is_scan: bool) -> subprocess.Popen[bytes]:
    volume = path.name.split(".")[0]
    iops, depth, large_permille, pause_ms = LOAD_PROFILES[int(volume[1:]) % len(LOAD_PROFILES)]
    protocol, target = random.choice([
        ("nbd", f"--uri=nbd+unix:///{volume}?socket={path}"),
        ("vhost", f"--vhost-user-socket={path.with_suffix('.vhu')}")])
    name = f"{path.stem}.{machine.address}.{protocol}.{time.time_ns()}"
    # The checker's host is the export, which therefore stays fenced when the volume returns.
    return machine.start_process(name, [
        machine.binary_directory / "nbd_history", "record", target, "--volume", volume,
        "--host", path.stem, "--output", machine.output_directory / f"{name}.history",
        "--wall-clock", machine.address, "--size-mib", machine.volume_size_mib, "--iops", iops,
        "--queue-depth", depth, "--large-permille", large_permille,
        "--max-write-pause-ms", pause_ms, "--seed", int.from_bytes(os.urandom(4)),
        *(["--scan"] if is_scan else [])])


def run_clients(machine: Machine) -> None:
    """Runs one recorder for each export, also for a while after it has ended."""
    clients: dict[pathlib.Path, subprocess.Popen[bytes]] = {}
    last_seen_times: dict[pathlib.Path, float] = {}
    while not machine.stop_event.wait(0.2):
        for path in find_exports(machine):
            last_seen_times[path] = time.monotonic()
            if path not in clients:
                clients[path] = start_recorder(machine, path, is_scan=False)
        for path, client in list(clients.items()):
            if client.poll() is not None:
                machine.log_event("unexpected-exit", time.time(), node=path.stem,
                                  exit_code=client.returncode)
            elif time.monotonic() - last_seen_times[path] < CLIENT_LINGER_SECONDS:
                continue
            client.terminate()
            clients.pop(path).wait()
    for client in clients.values():
        client.terminate()
        client.wait()


def scan_exports(machine: Machine) -> bool:
    """Reads every block of the volumes that are attached to the machine's host."""
    sockets = {volume["vhost_user_socket"] for volume in machine.run_command("volume", "list")}
    recorders = [start_recorder(machine, path, is_scan=True) for path in find_exports(machine)
                 if str(path.with_suffix(".vhu")) in sockets]
    return not any([recorder.wait() for recorder in recorders])
