# A complete copy was refused because it had missed the drop of a tail

An independent tester (a model) found it by reading the changed tests. It has no script. After
`--accept-rollback-risk`, the dropped tail could also appear.

**Cause.** The trim point of a copy that was silent during a drop was ignored, because it could
[bring the tail back](trim-point-revives-dropped-tail.md). That rule stems from the chunk backend.

**Fix.** A trim point with an anchor counts. It follows a commit of the root, and no holder serves before it has fenced that
root and aligned its index with it. So every read since the drop has already seen the tail. Only a trim point of a release
before stripes, which has no anchor, is still ignored.

**Test.** `MissedDropTest.CopyThatMissedTheDropServesAfterTheLossOfTheOther`.
