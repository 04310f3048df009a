"""Moves volumes at random, and logs the export that each move leaves (see testing.md)."""

import pathlib
import random
import threading
import time
from typing import Any

from fault_machine import Machine

MEAN_OPERATION_INTERVAL_SECONDS = 15
PAID_IOPS = [20000, 3000, 500]


def retry_command(machine: Machine, *arguments: str) -> Any:
    while (result := machine.run_command(*arguments)) is None:
        time.sleep(0.3)
    return result


def migrate_volume(machine: Machine, volume: Any, destination: str) -> Any:
    """Returns the volume once the migration is either completed or aborted."""
    name = volume["name"]

    def find_completed_volume() -> Any:
        shown = retry_command(machine, "volume", "show", name)
        is_completed = (shown["migration_phase"] == "completed" and shown["epoch"] > volume["epoch"]
                        and shown["attached_host"] == destination and shown["vhost_user_socket"])
        return shown if is_completed else None

    while machine.run_command("volume", "migrate", name, "--to", destination) is None:
        if completed_volume := find_completed_volume():
            return completed_volume
        time.sleep(0.3)
    time.sleep(random.choice([0, 0.3, 1, 3]))
    if random.random() < 0.5:
        machine.run_command("volume", "migrate", name, "--commit")
        time.sleep(random.random())
    while not machine.run_command("volume", "migrate", name, "--abort"):
        if completed_volume := find_completed_volume():
            return completed_volume
        time.sleep(0.3)
    return volume


def move_volume(machine: Machine, volume: Any, operation: str) -> Any:
    name = volume["name"]
    destination = random.choice([node[0] for node in machine.read_inventory() if node[1] == "host"
                                 and (operation == "detach" or node[0] != volume["attached_host"])])
    begin_time = time.time()
    if operation == "migrate":
        volume = migrate_volume(machine, volume, destination)
    else:
        if operation in ("detach", "destage"):
            retry_command(machine, "volume", operation, name)
        export = retry_command(machine, "volume", "attach", name, "--host", destination, "--force")
        volume = {**volume, **export, "attached_host": destination}
    machine.log_event("operation", begin_time, operation=operation, volume=name,
                      host=volume["attached_host"],
                      export=pathlib.Path(volume["vhost_user_socket"]).stem)
    return volume


def create_volumes(machine: Machine, volume_count: int) -> None:
    for index in range(volume_count):
        move_volume(machine, retry_command(
            machine, "volume", "create", f"v{index}", "--size", f"{machine.volume_size_mib}MiB",
            "--iops", str(PAID_IOPS[index % len(PAID_IOPS)])), "attach")


def run_operator(machine: Machine) -> None:
    def move_until_stopped(volume: Any) -> None:
        while not machine.stop_event.wait(random.expovariate(1 / MEAN_OPERATION_INTERVAL_SECONDS)):
            volume = move_volume(machine, volume, random.choice(
                ["migrate"] * 4 + ["attach"] * 2 + ["detach", "destage"]))

    for volume in retry_command(machine, "volume", "list"):
        threading.Thread(target=move_until_stopped, args=(volume,)).start()
    while not machine.stop_event.wait(1):
        pass


def destage_volumes(machine: Machine) -> None:
    for volume in retry_command(machine, "volume", "list"):
        move_volume(machine, volume, "destage")
