# The lease and recovery protocol: where it departs from the first design

The first design was checked only on paper. Each section is a hole or a simplification found while
turning it into code. None was measured against its alternative; the arguments are about correctness.

## No forwarding when the owner's device fails

The first design moved the lease to the mirror and had the attached host forward its guest's I/O, which
needs a second request protocol with duplicate suppression (I11). Instead the attached host keeps the
lease and opens a fragment with **two remote copies**. Reading dirty data remotely was already needed
for a forced attach, so this case adds no mechanism. It costs a second network send per write and the
loss of the read cache. As a consequence both copies grant the read lease, since fencing either one
must end it.

## The fence is checked again after the sync

First version of the rule: refuse appends that arrive after the fence. That loses a write: an append
arrives, the fence arrives and reports the log without it, the sync finishes, and the old owner
acknowledges a record beyond the seal. The options were to make the fence wait for pending syncs,
which lets a hung device block a failover, or to check again before replying. The second was chosen.

## Destage writes only the latest contents of a block

I13 lets a record be trimmed if it is superseded by one with two copies, which suggests writing the
older contents when the newer record has only one. That can serve stale data for good:

1. Holder A destages versions 1 and 2 of a block and records the trim point on one copy.
2. Holder B cannot reach that copy, starts from an older trim point, and writes version 1 at a higher
   epoch.
3. Holder C reaches the copy, adopts its trim point, and never writes version 2 again.

So when a newer record may not stand in for an older one, destage writes the newer contents early.
Replay is then idempotent from any trim point. Images will need an exact cut, and so a rule of their
own.

## Reads wait while records are sent again

An owner that lost its lease for a while resends its unacknowledged writes W1 and W2 to one block.
Recovery may have kept both, so a reader could see W2, then W1 when its second version commits, then
W2. Acknowledging the kept records instead would break I2 when the seal found only one copy. Holding
reads until the resent records commit costs one write latency.

## A fragment is sealed only after the old read lease is over

If a holder sealed first and waited afterwards, and crashed in between, its successor would find no
open fragment, wait for nothing, and write while the old owner still served reads. So "sealed" also
means that no lease is outstanding. The index is loaded during the wait.

## A trim point is evidence

A copy must not forget its trim point merely because it holds no records. With an outdated volume
record it would then report an empty open fragment, and recovery would reuse sequence numbers that the
other copy ignores. Conversely, after an operator gives up a host, that host's trim point may lie in
the abandoned part of the log. So only listed copies contribute a trim point, and a host whose trim
point is ahead of destage is not chosen as a copy.

## The read cache knows nothing about dirty data

The first plan invalidated cached blocks when a write committed. That puts work on the write path and
still misses read-ahead, which can fetch the old contents of a dirty block afterwards. Because the
dirty index is consulted first, the cache only has to be coherent with the backend, so it is a
write-through wrapper of the backend, updated by destage. It is dropped with the lease (I20).

## Refusal needs a grace period and a witness

Refusing as soon as copies are unreachable would fail guests whenever their own host is cut off, or
starts a second before its mirror. A volume is refused only after its copies were missing for 8 s
during which a manager kept answering.
