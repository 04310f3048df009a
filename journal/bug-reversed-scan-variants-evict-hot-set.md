# Other reversed scans evicted the hot set (fixed in part)

An independent tester (a model) found it, whose part was the latest fixes. The script is `reversed_scan_variants_evict_hot_set`.

| Scan | Cause | Fix |
|---|---|---|
| Backward, then forward | The second pass promoted the ghosts of the first | A descending stream leaves no ghosts |
| Misaligned and backward | Consecutive reads share a block, so no stream was detected | They may share one |
| Backward in steps of ascending requests | Each step counts as a new ascending stream | None was tried |
| A second, misaligned pair of scans | Unknown; perhaps the resident blocks that each reversal promotes add up | None was tried |

**Test.** `ReversedScanTest`, with expected failures for the last two.
