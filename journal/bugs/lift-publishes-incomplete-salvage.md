# The lift of a refusal served the copy of an interrupted salvage

**Found by** an independent tester (a model) of the operator's tools, with `lift_publishes_incomplete_salvage.py`. The copy could be attached, and read zeroes for the blocks that it lacked.

**Cause.** A copy counts as complete once its attachment generation is not zero. The lift raised the generation of every volume to end its exports.

**Fix.** The lift, and the renaming of a displaced volume in a restore, keep the generation of an incomplete copy, which has no export. A refusal still raises it, since its record may precede the completion.

**Test.** `IncompleteCopyIsNotAttachedAfterTheLiftOfARefusal` failed before.

**The same mistake elsewhere.** The tester read that a salvage accepts an incomplete copy as its source, and after an abandonment would not list the missing blocks. It now refuses; `IncompleteCopyIsNotSalvaged` checks only that.

**Limit.** A copy that an earlier lift has marked stays complete: nothing tells it from one that was attached. After a lift, an incomplete clone whose snapshot is deleted must be deleted by hand.

## The salvage of a refused, incomplete copy

**Found by** a tester of that fix (a model), with `salvage_of_refused_incomplete_copy.py`. The salvage that the refusal advises returned zeroes for the missing blocks, and listed none.

**Cause.** The refusal's higher generation hid the incomplete salvage from the check of the source.

**Fix.** The first salvage may have ended after the record was stored, so the command still succeeds, but lists every block and sets `has_outdated_blocks`.
`SalvageOfARefusedIncompleteCopyListsEveryBlock` failed before. The script compares the contents without the list, so it still fails, with the whole volume listed.

**Limit.** The list is stored after the copy is complete. If the command fails between the two, its repetition stores it.
