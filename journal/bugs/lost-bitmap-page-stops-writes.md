# One lost bitmap page stopped a volume's writes for good

An independent tester (a model) found it in its part `leads`. The script is `lost_bitmap_page_stops_writes`.
All blocks were readable, but writes stalled after 79 MiB on every host.

**Cause.** The load repeated the read of the page for ever, so no checkpoint ran, and commits waited at their limit.

**Fix.** The bitmaps are rebuilt from the leaves, and the next checkpoint writes them again.

A lost map stripe usually takes leaves with it. Treating unknown pages as live looks safe, but is not: collection trusts
the bitmap, and would relocate a dead page over the block's newer version. So a stripe with a page that no readable leaf
refers to is not collected, and the root records `has_inexact_bitmaps`, which makes each later holder rebuild again.

**Test.** `DamagedMapTest.LostBitmapPageIsRebuiltFromTheLeaves` and `StripeIsNotCollectedWhileItsBitmapAndALeafAreLost`.

**Cost.** A rebuild reads all leaves before the first checkpoint. While a leaf is lost too, the garbage in those stripes
stays, and the root has feature bit 16.
