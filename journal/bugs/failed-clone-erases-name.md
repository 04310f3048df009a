# A failing clone command erased the name of another volume

**Found by** an independent tester (a model; part: snapshots), with `failed_clone_deletes_name_of_other_volume`. While a
creation waited, its clone was deleted, a protected volume was renamed to that name, and the snapshot was deleted. The
creation's cleanup then erased the name.

**Cause.** `complete_clone` deleted the clone again although its record was already hidden, and a hidden record keeps
its former name.

**Fix.** `complete_clone` fails for a hidden record, and `delete_volume_record` does nothing for one. For any other
record, the comparison of its revision shows that it still owns the name. A restore's `erase_name` compares the id. The
fix does not return a name that is already lost.

**Test.** `IncompleteCloneTest.FailingCreationKeepsTheVolumeThatHasTakenItsName`. The script's setup gives the clone a
reference through an export, which now waits, so the test sets `may_have_references` in the record.
