# Commands during a refusal deleted objects on the evidence of stale records

**Found by** an independent tester (a model; part: operator's tools), with `restore_deletes_refused_volume`. The
metadata backup showed a protected volume under the staging name of its import. During the refusal, a `backup restore`
to that name deleted it as a former attempt. By reading, `image create` replaced an intact image that the refusal had
marked incomplete, and a repeated salvage deleted a finished target.

**Cause.** Each cleanup trusted a state that only an unverified record showed.

**Fix.** A transfer neither deletes nor reuses a refused staging volume. `image create` does not replace a formerly
complete image while a lift is possible, and a salvage rejects an unverified target.

**Test.** `test_import_keeps_a_refused_staging_volume_of_its_name` and
`JournalLossTest.ImageThatARefusalMarksIncompleteIsNotReplaced`. The salvage's guard has none.
