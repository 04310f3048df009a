# The retry of a failed CSI clone confirmed a volume that then vanished

An independent tester (a model; part: drivers) found it. Script: `csi_clone_retry_confirms_missing_volume`, also with
`--lineage`.

`CreateVolume` returned OK, and every publication then failed with `NOT_FOUND`.

**Cause.** The drivers took a clone whose temporary snapshot was gone for complete, and the API showed an incomplete
clone as `detached`.

**Fix.** The drivers confirm only a volume whose state is not `incomplete`. A failed call deletes its incomplete clones
before their snapshots.

**Test.** `test_retry_of_a_failed_clone_confirms_no_incomplete_volume`.

**Cost.** None.
