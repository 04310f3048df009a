# Four missing or misleading reports

**Found by.** Independent testers (models) of the operator's tools and of the core.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `drive remove` of a rack's only drive, with three racks, starts a drain that cannot end, and `status` said nothing | Only the command's timeout named the condition | `status` warns while fewer than three racks would keep a drive. The health stays `ok`, since no redundancy is missing | `StatusWarningTest.DrainOfTheOnlyDriveOfARackIsReported` |
| For a block that is corrupt on every replica, `volume check` advised returning missing drives | One advice for every cause | It also names what to do if none is missing | `test_stripe_volumes.py` |
| A transfer printed a negative `timeout_ms` | Its deadline can pass between the choice of a route and the call | The call's timeout is at least zero | None: it needs that race |
| No report names a host whose state directory is full or hangs | `NodeJournal` only logged a failed write, and `HostReport` had no field for it | `status` warns while the latest write has failed, or has been pending for 10 s. A failed write is repeated every 5 s, so the warning ends in an idle cluster too | `StateDirectoryWarningTest` |
