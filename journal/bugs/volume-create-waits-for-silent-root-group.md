# `volume create` kept a silent root group

**Found by** an independent tester (a model; part: leads), with `volume_create_waits_for_silent_root_group`.

**Symptom.** In the second after two storage nodes fell silent, up to 6 of 40 creations took until those were replaced.

**Cause.** The choice avoided only suspended drives, and it is stored before the root exists.

**Fix.** A creation, a clone and a salvage read from the chosen group first. If it has not answered after 0.1 s, they ask up to 31 more, and take
the first that answers. Changing the group later was rejected: a root that the first group has stored after all would mislead the sweep. A new
volume id would break the binding of a repeated command.

At first the command waited until some group answered. Nine tests that interrupt a creation with paused storage nodes then found no record, so after
0.6 s it goes on as before.

**Test.** `NewVolumesAvoidAGroupThatHasJustBecomeSilent` failed before.

**Cost and limit.** One more round trip. Two replicas that fail between that and the root's creation still delay it, as they delay any volume of
their group.
