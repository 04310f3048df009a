# A corrupt last record reverted a write

The documents already had this limit. The script is `corrupt_log_tail.py`. A write that was acknowledged 25 s
earlier reverted.

## Cause and fix

See [bug-corrupt-middle-record-drops-later-writes.md](bug-corrupt-middle-record-drops-later-writes.md).

## What remains

A record that commits in the last 250 ms before both hosts crash has no mark. If it is then corrupt on both,
the devices equal those after a power loss that tore it on both, when the volume must serve without it. Only a
second synced write before each acknowledgement could tell them apart.

| Possible evidence | Why it shows nothing |
|---|---|
| An intact batch header on both copies | Header and data are one write, of which a power loss keeps any subset of sectors |
| The same bad bytes on both | Both may have lost the same sectors of a page that was zero |
| Checksums for each sector | They locate the damage. A lost or zeroed sector still equals one that was never written |
| A later batch, or a later record of the volume | Two batches are in flight. Records beyond the limit of uncommitted ones already count |
| The backend, etcd or the guest | The first two may not have seen the write, and neither protocol reports past replies |

So take a run in which the power fails during the write, and each device keeps all but one data sector. In another run the
write is acknowledged, the power fails, and that sector returns to its earlier contents on both. All machines then have the
same bytes in both runs. The first must serve the old block (G1), and so the second does.

The first row was tried as a rule: a record with a header and bad data on both copies fails its reads. Within 1,500 random
seeds, a power loss of the whole cluster then made a block unreadable that had no corruption. That trades a double corruption
for an ordinary fault, so it was not kept. Searching for single changed bytes, or combining the two copies' intact sectors,
would recover some special cases. Neither was built.

## Test

`LogCorruptionTest.CorruptLastRecordFailsItsReadsUntilItIsOverwritten`.
