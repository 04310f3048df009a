# Writes stopped after a long trim of partial chunks

An independent tester (a model) found it with the script `partial_trim_stops_writes`. On a saturated backend, the volume's writes stopped
because partial chunks counted neither towards the discard backlog nor towards the size of a round.
[They count again](waiting-discard-stalls-writes.md), which
`WriteSchedulerTest.OnlyOverlappingWritesWaitForADeferredDiscardOfAPartialChunk` checks.
