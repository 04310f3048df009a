# Other reversed scans evicted the hot set

An independent tester (a model) found it, whose part was the latest fixes. The script is `reversed_scan_variants_evict_hot_set`.

| Scan | Cause | Fix |
|---|---|---|
| Backward, then forward | The second pass promoted the ghosts of the first | A descending stream leaves no ghosts |
| Misaligned and backward | Consecutive reads share a block, so no stream was detected | They may share one |
| Backward in steps of ascending requests | Each step counts as a new ascending stream | A stream that begins one step length below the previous one continues its descent |
| A second, misaligned pair of scans | Each reversal promoted the scan's resident blocks, which later scans then hit | A descending read does not count for a block that an ascending stream has read once |

**Test.** `ReversedScanTest`.

**Cost.** The traces' miss ratios changed by at most 0.0014. Steps of unequal lengths still count as files that are read again.
