# `key rotate` missed a running `volume encrypt`

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`key_rotation_misses_running_encryption.py`. The rotation succeeded, and the volume then got a key that only the deleted
master key unwrapped.

## Cause

The wrapped key waited in a request on the host, and neither the root nor the record showed it. A salvage and a clone's
late parent keys also wrapped with a cached active key, and a rotation asked no other manager for its key.

## Fix

One rule: etcd shows that a volume may get a key before a manager reads the master keys for it. A rotation then either
sees the volume, or began before that read.

`volume encrypt` stores the key's id in the record, and the lease holder accepts only that key. A rotation replaces the
id, commits the root and then reads it, so each earlier request has taken effect or never will. It waits for incomplete
clones too.

Checking the active key after the commit would miss a manager that dies in between.

## What failed

The first build took the text `ok` of a successful status for a load error, so every rotation failed and the health
stayed `degraded`.

## Test

`EncryptionCompletenessTest.RotationCoversAnEncryptionWhoseRequestIsInFlight` and
`SalvageWrapsItsKeysWithThePresentActiveKey`. They fail on 4020294.

## Cost

A new field in the volume's record. A creation reads the key source two or three times, and the salvage of an encrypted
volume needs a readable source. An upgraded host refuses the `volume encrypt` of an older manager.
