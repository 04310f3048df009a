# `volume encrypt` succeeded with plaintext in the log

Found by an independent tester (a model), whose part was the write log. The script is
`encryption_reports_completion_after_restart.py`. After a host's restart, `plaintext_bytes` was zero with 8 MiB of dirty
plaintext.

## Cause

A lease knew only which of its own records were plaintext. The manager's destage before the key covered earlier writes,
but not those during that destage.

## Fix

A lease takes every recovered record for plaintext, and reports no count until those and its queued plaintext writes are
destaged. The manager therefore commits the key at once, and destages afterwards. The command also waits until the host
has the key, even with `--no-wait`, because it says that new writes are encrypted.

## What failed

The first three versions of the test did not show the bug: the simulated drives destaged the recovered log before
anything asked, or large writes left no dirty data.

## Test

`EncryptionCompletenessTest.PlaintextInARecoveredLogIsNotReportedAsEncrypted`. On 4020294 it shows the early report with
seeds 2 and 3; with seed 1 no write falls into the window there.

## Cost

`plaintext_bytes` is unknown for a while after each recovery.
