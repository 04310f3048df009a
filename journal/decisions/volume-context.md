# The parts of an open volume

`VolumeContext` had 37 public fields, which 17 modules read and wrote. The rule of deletion (B7) was spread over the
reader, the checkpointer, the loader and the deleter, each with its own arithmetic on the same counters.

| Part | Has | Access |
|---|---|---|
| `CommitLog` | The root, the failure, the records since the checkpoint, stripe ids, ordinals and the watermark | Private. Only `publish_root()` changes the root |
| `DeletionQueue` | The anchor, the reads in progress, and the retired stripes and checkpoints | Private, without I/O. One `Barrier` states what must precede any deletion |
| `MapLayers` | The overlays, and the immutable tree and catalog | Public fields |

The context now has 18 fields, and the three operations that change several parts together.

The change had to keep every behaviour, so it adds no suspension point: the failure went into `CommitLog` rather than into a wrapper around it.
24 seeds of the cluster's random scenarios ran the same 4,519,970 events before and after.

Not done: the modules still receive the whole context, and a reader of a snapshot still has a `CommitLog` that it never writes.
