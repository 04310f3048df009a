# `volume encrypt` kept waiting after the last block

Found by an independent tester (a model), whose part was snapshots. The script is
`volume_encrypt_waits_after_completion.py`. About one command in ten reported the last plaintext stripes until its
timeout.

## Cause

A commit announced its version before it had updated the stripe table, and the host counts once for each version.
`used_bytes` was sampled in the same window.

## Fix

A version is announced once its record is applied. A count that finds the map not yet loaded is repeated.

## What failed

A simulation of the whole command passed on 4020294 and was dropped.

## Test

`CommitAnnouncementTest.AnnouncedVersionIsReflectedByTheStripeTable`. It fails on 4020294.
