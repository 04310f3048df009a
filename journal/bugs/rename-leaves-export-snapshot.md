# A rename broke a running export or backup

An independent tester (a model; part: operator's tools) found it. Script: `rename_leaves_export_snapshot`. The export left its
temporary snapshot without a warning, and a long transfer failed.

**Cause.** The command named the snapshot by its volume's first name, and the deletion of an absent snapshot succeeds.

**Fix.** `TrackedVolume` checks after such a request that the name still has the volume's id. Otherwise it finds the new name in the
list of volumes and repeats the request.

**Test.** `test_export_follows_a_rename_of_its_volume`, in which another volume takes the old name. It failed before.

**Cost.** Three more listings of one volume for each command, and a listing of all volumes after a rename.

## An earlier attempt blocked an import

Another tester (a model) had read that an import fails while it cannot detach an earlier attempt whose two log hosts are down. The new
attempt does not need that volume, so it now warns and continues.
`test_import_passes_an_earlier_attempt_whose_hosts_are_down` failed before.
