# The simulated operator repeated an attach on another host

**Found by** a model, when `RandomSnapshotTest` failed with seed 2: `volume own4 is attached to host3`. The test was wrong.

**Cause.** The injector had replaced host3's machine, which changes its socket paths. The operator then repeats the attach
to learn the new path, but it drew a new random host and passed no `force`. The manager rightly refused that.

**Fix.** It repeats the attach on the same host, as it already did for a snapshot. No limit, seed or check has changed.
With this change alone the failing run passes, and its write completes through the new path. Later changes of the
schedule keep seed 2 from reaching this step.
