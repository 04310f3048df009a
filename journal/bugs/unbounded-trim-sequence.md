# A mirror accepted any trim sequence

An independent tester (a model) read this in the code. It has no script. A trim to 2^64 - 1 was stored, after
which the next sequence wraps around to zero.

The log now applies the limit of a record's sequence to trims too. A tighter one is not possible, because a
copy of the open fragment is trimmed through records of earlier fragments that it never had. Only the lease
holder can send a trim, and it can overwrite its volume anyway.

The test is `LogSpaceTest.TrimBeyondLargestSequenceIsRejectedAndFreesNothing`.
