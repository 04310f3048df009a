"""Maps Cinder's connections to attachments and migrations.

Only the removal of a host's own connection fences that host. Nova's evacuation removes it, and a
live migration adds the destination's connection first.
"""

from collections.abc import Collection

from twinblk.client import Client, Command, ignore_not_found
from twinblk.protocol import Message

OPEN_PHASES = ("prepared", "moved", "returning")


def connect_host(client: Client, name: str, host: str, source_hosts: Collection[str]) -> Message:
    """Returns the export. Fails if the volume is on another host that is not in source_hosts."""
    def choose_command(volume: Message) -> Command:
        is_migration = volume.attached_host != host and volume.attached_host in source_hosts
        return "MigrateVolume" if is_migration else "AttachVolume", {"host": host}

    return client.change_volume(name, choose_command)


def has_export(client: Client, name: str, host: str) -> bool:
    volume = client.call_method("ShowVolume", name=name)
    return host == volume.attached_host or (
        volume.migration_phase in OPEN_PHASES
        and host in (volume.migration_source, volume.migration_destination))


def disconnect_host(client: Client, name: str, host: str, unused_host: str | None = None) -> None:
    """Ends the export on `host`, and leaves the volume with the other host of a migration.

    That other host loses the volume too if it is `unused_host`.
    """
    def choose_command(volume: Message) -> Command | None:
        if volume.migration_phase in OPEN_PHASES and host == volume.migration_destination:
            return "AbortMigration", {"force": True}
        if volume.migration_phase in OPEN_PHASES and host == volume.migration_source:
            if volume.migration_destination == unused_host:
                return "DetachVolume", {}
            # After a commit, a write of the source could take the volume back.
            return "AttachVolume", {"host": volume.migration_destination, "force": True,
                                    "keep_migration_export": True}
        # An interrupted call has changed attached_host, but may not have fenced `host` yet.
        if volume.attached_host in (host, ""):
            return "DetachVolume", {}
        # A mirror that holds the lease only to destage has no open fragment, and serves nobody.
        if volume.lease_holder == host and host in volume.open_fragment_hosts:
            return "AttachVolume", {"host": volume.attached_host}
        return None

    with ignore_not_found():
        client.change_volume(name, choose_command)
