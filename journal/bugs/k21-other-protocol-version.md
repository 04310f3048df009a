# A mirror with another protocol version counted as lost

It was known from earlier testing by a model. An upgrade from 0.1.0 one node at a time gave guests I/O errors.

**Cause.** A node closes a connection whose first frame has another version. The lease holder could not tell that from a dead
host, and refused the volume after 8 s.

**Fix.** A peer that authenticates and then closes the connection without an answer is running. While a host of the volume
does so, the grace period does not count.

**Test.** `UnreachablePeerTest.VolumeWaitsForMirrorWithOtherProtocolVersion`, against a model of that behaviour. No mixed
cluster with the 0.1.0 binary was run.
