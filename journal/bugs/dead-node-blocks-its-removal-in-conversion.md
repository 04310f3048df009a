# The advice for a node that died during the conversion never ended the wait

**Found by** an independent tester (a model; part: core), with `dead_node_blocks_its_removal_in_conversion`.

**Symptom.** Reads of blocks of release 0.1.0 waited for a dead storage node, and the `node remove` that `status` advised waited for the conversion.

**Cause.** Those blocks [wait for every node that is not removed](stale-block-with-old-checksum.md), and only `--accept-rollback-risk` marks a node as removed before its drain ends.

**Fix.** The health and the drain's wait reason name that option. A plain removal must not imply it, since the node may have the only right copy of such a block.

**Test.** `test_removal_of_a_lost_node_names_the_option_that_ends_its_wait`.

**The script passes only because the error names the option.** Its plain `node remove` still times out after 75 s, and a read still waits at its end. It does not run the removal with the option.
`status` also still advises `drive remove` for that node's drives, which is refused during the conversion.

**Not changed.** If the removed machine sends no TCP reset, such a read takes 1 to 2 s until its block is converted. That call also reaches a removed node that still runs, whose copy can show a stale block.
`RemovedSourceTest.ReadsDoNotWaitForANodeThatSendsNoTcpReset` is its expected failure: 2.0 s, against 0.25 s if the node refuses connections. No fix was coded.
