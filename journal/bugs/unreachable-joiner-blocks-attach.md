# An unreachable joining replica blocks attaches

**Found by** an independent tester (a model) who read the fix of [two broken links](two-bad-links-stop-destage.md), with
`unreachable_joiner_blocks_attach`. The code before that fix has it too.

**Symptom.** One storage node is cut off from all but the manager, and one host lacks its link to a second. A host that reaches both in-sync replicas of a
root then cannot attach, for as long as the faults last.

**Cause**, by the tester's reading. The cut-off member rejoins, and a fence needs it. The reports name two racks, so only the rack of the longest report is
suspended. That rule assumes that an eviction ends a report, but one of the last two in-sync members is never evicted.

**Fix.** The host reaches the in-sync member [through the other one](two-bad-links-stop-destage.md), and so stops reporting it. Only the joining member's reports remain, and it is evicted.

**Test.** `UnreachableJoiningMemberIsEvictedDespiteAnotherBrokenLink` failed before.
