# The lift of a refusal served the copy of an interrupted salvage

**Found by** an independent tester (a model) of the operator's tools, with `lift_publishes_incomplete_salvage.py`. The copy could be attached, and read zeroes for the blocks that it lacked.

**Cause.** A copy counts as complete once its attachment generation is not zero. The lift raised the generation of every volume to end its exports.

**Fix.** The lift, and the renaming of a displaced volume in a restore, keep the generation of an incomplete copy, which has no export. A refusal still raises it, since its record may precede the completion.

**Test.** `IncompleteCopyIsNotAttachedAfterTheLiftOfARefusal` failed before.

**The same mistake elsewhere.** The tester read that a salvage accepts an incomplete copy as its source, and after an abandonment would not list the missing blocks. It now refuses; `IncompleteCopyIsNotSalvaged` checks only that.

**Limit.** A copy that an earlier lift has marked stays complete: nothing tells it from one that was attached. After a lift, an incomplete clone whose snapshot is deleted must be deleted by hand.
