# A write to a truncated tmpfs cache could succeed

It was known from earlier testing by a model. A unit test had failed in 5 of 900 runs.

**Cause.** The device relied on SIGBUS, which a store to a huge page that the kernel could not split does not raise. Commit
e06d5a4 removed the product's own use of such a page. Its second reader (a model) found the change right and its test as
strict as the original, but the detection incomplete: any other reference to the page has the same effect, and writes below
the new end went on although earlier ones were gone.

**Fix.** Each synced write and each sync of a mapped device checks the file's size.

**Test.** `LoopTest.TruncationFailsDurableWritesWhoseStoresDoNotFault`.

**What failed.** Pinning the page in a pipe did not reproduce the original case, so the test writes below the new end.

**Cost.** One `fstat` for each commit of a log on tmpfs. Disks are not affected.
