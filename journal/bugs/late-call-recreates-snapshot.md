# A late call undid the deletion of a snapshot or export

**Found by** an independent tester (a model; part: drivers), with `late_call_recreates_deleted_snapshot`. A bound call
that was executed again recreated a deleted snapshot or a detached export, or took a snapshot of another volume that had
received the name.

**Cause.** The record knew only the commands that had created the last 16 removed objects. A command that found the
object present was not among them.

**Fix.** A binding holds the revision at which it was made. Each removal writes one of 4,096 fence keys, chosen by the
removed key, and a creation fails if its fence or its volume's name is newer than the binding. The fences are read only
if the volume's record has changed since.

Comparing the binding's `snapshot_id`, as the report suggested, covers neither groups nor a snapshot that the command
itself created.

**Cost.** One more key in each removal. A removal of another object in the same bucket can make a concurrent creation
bind again or fail.

**Test.** `LateSnapshotCallTest`.
