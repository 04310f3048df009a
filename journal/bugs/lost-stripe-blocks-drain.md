# A lost stripe blocked every drain in its group

**Found by** a model's review of the tests that the stripe backend had dropped (K34). An independent tester (a model; part: record) found another symptom, with `status_repeats_abandon_advice`.

**Symptoms.** With one undecodable stripe, a drain waited until its blocks were overwritten. After `node abandon`, `status` kept advising that command, with no node.

**Cause.** A member with a lost unit never reported that it had caught up. So no outgoing member was released, and no joining one was promoted, which kept the group "unreadable".

**Fix.** A member reports when it has listed all others and lacks only what none can supply. That suffices for a promotion and a release. A damaged unit may still have the only right
page of a block, so the replacement first compares each readable page of the outgoing member with its own. `status` blames unreachable drives only if a member is silent.

**Found on the way.** With one redundant page, the repair by rows took an arbitrary one of two differing pages. It now keeps the page of the unit that it replaces. `node abandon` now counts
a group with lost units as waiting for its silent members; before, it did so only because that group had never been promoted.

**Tests.** `LostBlockIsCriticalAndDelaysNoDrain`, `DrainKeepsTheOnlyRightPageOfADamagedStripe` and `SurvivingUnitsOfLostStripesMoveAndTheHealthNamesTheLoss` failed before.

**Cost.** One protocol field, and two reads for each page of a damaged unit that moves.

**A corrupt page.** An independent tester (a model; part: the core) showed with `corrupt_page_blocks_drain_without_reason` that the drive stayed if the other members outvoted one of its pages.
Releasing it by that vote would be unsafe, since a repair by rows may have copied a wrong page from one to another. The replacement now copies the outgoing unit's readable pages as they are, so no page
is lost, and readers verify them as before. `CorruptPageOfALostStripeDelaysNoDrain` failed before.

**Limits.** The drive stays if its replacement was rebuilt while it was down and a page differs (`CorruptPageOfADriveThatReturnsAfter*`, an expected failure), or if its wholly unreadable unit is the last sign of the loss.
A lost stripe still blocks a drain that narrows the code.
Marking its unreadable blocks as lost would end that drain. It was rejected on paper: the drain would then erase pages that a later read may return, without the operator's consent.
