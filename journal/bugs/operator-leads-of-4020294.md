# Leads about the operator's commands

Independent testers (models) listed these without scripts, for the operator's tools and for the review of their fixes.

| Lead | Result | Test |
|---|---|---|
| `snapshot create` succeeded for a detached volume whose log hosts were both dead | Reproduced. It now waits while no host of the log answers. A first fix always surveyed the hosts, which took a second with one dead host | `RefusedSnapshotTest.DetachedVolumeGetsNoSnapshotWhileItsLogIsLost` |
| `node drain` said that the only manager can be switched off | Reproduced. It now fails | `VolumeCommandsTest.OnlyManagerIsNotDrained` |
| A stale replica wins after a restore before the freeze | [Reproduced and fixed](evicted-replica-wins-after-restore.md) | |
| A hidden volume's detached export is served again | [Fixed](lift-undoes-drive-and-name-commands.md) | |
| `snapshot create` succeeds for an incomplete salvage | By reading, `require_finished_salvage` already refuses it | |
| `image create` replaces an image that a refusal has marked incomplete | By reading, `try_create_image` already refuses that | |
| A repeated salvage deletes a finished target | By reading, `check_existing_target` already refuses an unverified one | |
| The rotation does not wait for `log_key`; `volume encrypt` is refused after `image delete` | [Already fixed](key-and-backup-fix-review.md) | |
| The salvage of a plaintext volume has no key | True, and `volume show` says so. It keeps its source's mode, so that it needs no master key | |
| A clone that fails for a missing master key stays listed | True, as for any interrupted creation. The command has failed, and a repetition or a deletion ends it | |
| A host of 4020294 ignores `pending_key_id` | Not examined further. The upgrade procedure defers `volume encrypt` and `key rotate` until the hosts are upgraded | |
