# A TLS handshake outlasted its server's reboot, and the volume was refused

An independent tester (a model) found it in random fault runs. The script is `handshake_outlives_reboot.py`. A mirror lost power during the handshake of
its restarted owner, and was back after 2 s. The guest got I/O errors from 7 to 14 s after that.

**Cause.** The client's hello was acknowledged, so it had nothing to retransmit and got no reset. Its attempt lasted until the keepalive at 15 s, which is longer than a refusal takes.

**Fix.** A client sends a TCP keepalive every second during its handshake. In the script, the first read now completes 0.6 s after the mirror's return.

**Rejected.** A shorter timeout, which would queue more handshakes on [an overloaded server](../decisions/fleet-runs.md). Its kernel answers the keepalives.

**Test.** `PendingHandshakeTest.FailsSoonAfterRebootOfServer`, which needs root.

**Cost.** Seven system calls for each outgoing connection.
