# One lost host refused a volume for good

Found by an independent tester (a model), whose part was "history". The script is
`one_loss_refuses_forever.py`. A forced attach during a partition of 0.5 s fenced only the owner, which was
then lost. The mirror had every acknowledged write, but the volume stayed refused.

## Cause

The seal included unacknowledged records that only the fenced copy had. Their second copy counted only when
the whole backlog had been copied.

## Fix

Recovery stores the tail on a second host before the seal, and the seal lists the tail's two hosts. Renewals
carry the committed sequence, so the tail is empty for an idle volume and at most about 4.5 MiB otherwise.

If no second host answers, the seal still commits, because destage, a detach and a planned stop need it. No
read can see that tail before a fragment opens, which needs a second host, so the copy is tried again then. If
the only copy is lost first, an owner that still has the records queued drops them and sends them again.

A lead in the same code was real: an owner with two remote copies trimmed the unfenced one before it noticed
the fence on the other. It now checks the second copy's fence first.

## Test

`SealedTailTest` covers a forced attach, a migration's fence, a takeover, a cluster of two hosts and the lead.
All failed before. The random injector now loses a host right after a seal, and no longer skips the loss
during a planned restart when a lease has changed.

## Costs and wrong guesses

A recovery of a busy volume with one silent copy copies the tail and takes one more etcd commit. If every
candidate's log is full or fails for 10 s, a fragment still opens with one copy of the tail (I12).

Splitting the fragment into two with one epoch was simpler, but a host of the previous release would have
discarded the second one's records.

The first version let a tail name a drained host, which seed 1945 found. It also copied the tail and the
backlog to different hosts, and an empty record corrupted the dirty index.

[A later fix](lost-pending-tail-needs-operator.md) replaced the handling of a tail that no second host takes.
