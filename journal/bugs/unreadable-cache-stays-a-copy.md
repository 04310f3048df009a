# A cache device that completed no read stayed a verified copy

Found by an independent tester (a model). The script is `unreadable_cache_stays_a_copy.py`. Health stayed `ok`,
and the other host's loss then made acknowledged writes unreadable.

## Cause

A device's health depended only on its writes. After a read error the record was rewritten on the same device,
which cleared its damage.

## Fix

A device on which every read has been pending or has failed for 10 s is reported as failed and renews no lease,
so its fragments are sealed and copied. After a read error the log probes its two checkpoints until one is
readable. A bad sector therefore does not fail the device, and a device that recovers counts again.

## Tests

`LogLivenessTest.BacklogOnUnreadableMirrorDeviceIsCopied` and `BacklogOnIdleMirrorWithHungReadIsCopied`.

## Cost

An idle mirror is read only by the scrub, so detection takes up to 70 s. With two hosts, such a device now
stops the volume, as one that fails writes does.
