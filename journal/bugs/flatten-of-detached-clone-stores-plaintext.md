# Flattening stored plaintext in an encrypted volume

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`flatten_of_detached_clone_stores_plaintext.py`. All 4,096 blocks of a detached clone stayed in plaintext after its
image was deleted.

## Cause

The copy kept each block's key id, also zero. Only an attached host rewrote such blocks, afterwards.

## Fix

The copy encrypts a plaintext block with the root's key before it writes it. A lease holder that flattens gets that one
key, and asks for it only when it meets plaintext. Blocks that an earlier release copied are rewritten at the next
attach.

## Test

`EncryptionCompletenessTest.FlattenOfADetachedCloneStoresNoPlaintext`. It fails on 4020294.

## Cost

A host that flattens a detached clone can obtain the clone's own key, which before only exporting hosts could. The
managers cannot restrict that to clones with plaintext: an ancestor that has a key may still have plaintext stripes.
Such a flatten needs the master key.
