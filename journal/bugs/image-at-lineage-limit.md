# An image at the limit of its lineage could never be read

**Found by** an independent tester (a model; part: snapshots), with `image_at_chain_limit_is_unusable`. The 17th
generation of a golden image was `ready`, but each clone failed and asked for a flatten of a deleted volume. With a
flatten in each generation, the 48th failed at the limit of keys. A second tester (a model; part: operator's tools)
showed with `salvage_fails_at_key_limit` that a volume with 48 keys could not be salvaged either.

**Cause.** Both limits were checked only when a clone was created, and only a clone can read an image or salvage a
volume.

**Fix.** The creation of a clone flattens a deleted parent that is at the chain limit, and waits for that. A root now
has room for 64 keys, while the limit for users stays at 48: `image create` and a clone of a snapshot are refused there,
before any record is stored. A salvage, and a clone of an image that an earlier release made at the limit, use the spare
room.

A deletion still cancels a running flatten, because the next clone restarts it if it is needed. Sharing the parent's key
at the limit was rejected: sibling clones could then decrypt each other's blocks.

**Cost.** That one `volume create` takes as long as a flatten, and a clone of an encrypted snapshot reads one more root.
Earlier releases cannot change a root with over 48 keys.

**Test.** `ImageLineageTest`. The clone of an existing image with 48 keys has no test, since this version cannot create
such an image.
