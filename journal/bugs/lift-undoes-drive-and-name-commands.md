# A lift undid commands about drives and revoked names

Found by reading, and listed with expected failures.

| Symptom | Cause | Fix |
|---|---|---|
| A reinstated name was revoked again | The lift united both lists | Each command in an unverified generation writes a key under `refusal/updates/`. A name without one takes its former state |
| A drained or removed drive got data again, and an undrained one stayed draining | The lift kept the refusal's drive records | The same rule. A removed drive that has groups again is only draining, since nothing waits for a removed one |
| A deleted volume's detached export was served during the refusal | A hidden volume is never refused | A refusal marks every export as unverified, and the lift clears or ends it |

A refusal of an earlier release has no such keys, so `Refusal.has_marked_commands` selects the earlier rules for it. Without
that, its lift would reinstate a name that was revoked during the refusal.

Ending the exports at the refusal was rejected: an export may be the last reference to a deleted volume's snapshot.

**Cost.** After `--abandon-refusals`, such an export is never served again, and can only be detached.

**Tests.** `RefusalLimitsTest`.
