# A TLS handshake outlasted a partition, and the volume was refused

An independent tester (a model) found it, whose part was the latest fixes. The script is `handshake_outlives_partition.py`. A partition of 7 s began during
a restarted owner's handshake with its mirror. The guest got I/O errors from 2 to 6 s after its end.

**Cause.** The server's hello waited in TCP's exponential backoff. [The keepalives](handshake-outlives-reboot.md) allowed 30 s of silence, so the attempt continued.

**Fix.** A client's handshake ends after 3 s without an acknowledgement from the server's kernel, which is also the silence that ends an established connection. The next attempt has no backoff.

**Test.** `PendingHandshakeTest.FailsSoonInPartition`.

**Cost.** A client also reconnects if the server's accept queue is full for 3 s. The server has done no TLS work for it by then.
