# An object with bit rot stalled every command that read it

**Found by** the first test that changed a byte in one of MinIO's own files.

**Symptom.** `backup prune` ran until its timeout of a day, as `verify` and the reread of a creation would. So the damage was neither reported
nor repaired.

**Cause.** MinIO notices the damage and answers 503 `SlowDownRead` with `Retry-After`, or ends the response early. Both are also how it answers
under overload, so the client repeated the request.

**Fix.** After such a failure for a data object, the client reads `config`. If that fails too, it waits for the outage to end. Seven failures
beside a readable `config` count as damage. My first version still obeyed `Retry-After`, and took minutes for each object.

A partial outage can look the same. That costs a false report or a pack that is stored again. Deletions keep waiting instead, because they treat
some damaged records as absent. So a deletion still waits until its timeout for an index or manifest with bit rot.

**Tests.** `test_unchanged_backup_reads_no_pack_and_prune_verifies_first[s3]` hung before. `DataObjectIsDamagedOnlyIfItAloneKeepsFailing`.
