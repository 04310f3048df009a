# Several kinds of unparsable record were not reported, and one counted as deleted

An independent tester (a model) found it in its part `operations`. The script is `unparsable_records_are_not_reported`.
Health was `ok`, and a host ended the export whose record did not parse.

**Cause.** The managers' cache parsed only the records that it keeps, and the list of a host's exports omitted the others.

**Fix.** The cache validates the other families too. A host is told the names of the exports whose own or volume's record is
unreadable, and keeps them. An unparsable `keepers` record was taken as absent and overwritten; it now stays, and a quorum needs
every selected node.

**Test.** `DrainDependentsTest.UnparsableRecordsAreCriticalAndEndNoExport`.

**Cost.** Until `keepers` is restored or deleted, one silent storage node stops commands and failovers.
