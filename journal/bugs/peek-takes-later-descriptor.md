# A guest with poll queues lost its vhost-user disk

An independent tester (a model; part: frontends) found it. Script: `poll_queues_close_connection`.

With `virtio_blk poll_queues=1`, every restart of the host closed the connection with `file_descriptor_count=1, expected
0`. With two poll queues it needed no fault.

**Cause.** Messages are read with `MSG_PEEK`. Linux continues a peek through the queue until it finds a segment with
descriptors, and returns those although it copies none of that segment's bytes. A poll queue's `SET_VRING_CALL` has no
descriptor, so it got the next message's. The handover used the same reader.

**Fix.** A peek never passes a segment that has descriptors. So after a message with descriptors, the reader peeks one
byte more than the message. If that byte arrives, the descriptors belong to a later message.

**What failed.** The first idea was to decide by the message's type whether it has descriptors. A message that lacks a
required one would then still borrow it, and the handover's messages have no fixed count.

**Test.** `ConnectionFailureTest.MessageWithoutADescriptorDoesNotGetTheNextOne` and
`MessageThatLacksItsDescriptorDoesNotBorrowTheNextOne`.

**Cost.** Three system calls for each message with descriptors. A frontend that sends two messages and descriptors in
one `sendmsg` is rejected; QEMU does not do that.
