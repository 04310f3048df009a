# Five wrong answers to operators

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A snapshot whose name had a future time stopped its schedule, and health stayed `ok` | A snapshot was due only if its name sorted last | A schedule ignores names after its clock's time, also in the retention | `test_snapshot_with_a_future_time_*` |
| `certificate revoke etcd0` succeeded without effect | Only managers were refused, and etcd members have no node record | The names of the configured members are refused too | `test_revocation_of_an_etcd_member_is_refused` |
| A killed `volume export` left a snapshot and a file for good. After a late kill, its repetition failed with "already exists" | Their names were random, and the image appeared before the snapshot's deletion | The names have a prefix that follows from the destination, and each attempt removes those of earlier ones. The image appears last | `test_repeated_export_removes_*` |
| `snapshot attach` called a renamed volume's export "a deleted snapshot" | It inferred a deletion from another id under the same name | It names the renamed volume | `test_snapshot_export_of_a_renamed_volume_*` |
| `snapshot detach` by a volume's new name succeeded, and the export went on | An export keeps its first name | It fails, and prints the command with that name | The same |

A manager cannot tell whether its clock is behind or another was ahead. The earlier rule assumed the first, so that it never recreated a snapshot
that the retention had deleted. Now a manager that is behind by the whole retention creates one surplus snapshot in each interval, which the others delete.
That costs less than a stopped schedule. Ordering by etcd revisions was rejected, because a restore assigns new ones.

One fixed snapshot name for each destination was rejected too: of two concurrent exports, each would delete the other's.
