# `volume create` did not use new nodes while two racks were down

**Found by** a model's reading (K35).

**Symptom.** With two of three nodes down, no root group could commit. Nodes that were added helped only after `replacement_delay`.

**Cause.** The planner counted a group as usable until its members were overdue, so it created no other.

**Fix.** If no root group, or no replicated group, has working members in two racks, the planner creates one on the working drives. Without working drives in three racks,
`volume create` still waits, as the failure model says.

**Wrong guess.** Counting only in-sync members of unit groups made a needless group after each `node abandon`.

**Test.** `NewVolumeUsesNewServersBeforeThoseOfTwoFailedRacksAreReplaced` failed before.
