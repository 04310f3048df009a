# One corrupt record dropped all later writes

Found by an independent tester (a model), whose part was "hostcore". The script is
`corrupt_middle_record_drops_later_writes.py`. One bit changed on both crashed hosts, and 410 acknowledged
writes read as zeroes.

## Cause

Replay took any bad record in a segment without a summary for a torn write, and recovery sealed at the first
gap.

## Fix

Each renewal leaves a commit mark in the log. Replay lists a covered record with bad data as damaged, so only
its blocks fail, until they are overwritten. If its header is corrupt too, its blocks are unknown, and the
volume is refused. So it is if more data follows a gap than an owner may have uncommitted. Checkpoints repeat
the marks, or a second restart would forget them.

Early discards on a full backend ignored the limit of uncommitted records, and now respect it.

## Test

`LogCorruptionTest`. The random injector corrupts committed records on all hosts during a power loss.

## Costs and rejected options

A volume with dirty data logs up to four more entries a second on each copy. Later batches are no evidence,
because two are in flight and can complete in any order. The managers' high-water mark is a maximum for the
same reason. A record that is torn on both copies is plausible after a power loss, so bad data on both proves
nothing either.
