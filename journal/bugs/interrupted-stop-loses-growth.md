# A guest whose ring stop the holder had finished missed growth after a migration

An independent tester (a model) found it. The script is `interrupted_stop_loses_growth`. `status` also advised restarting that paused VM.

**Cause.** The frontend record still said that the rings were started, and the size of such a record was ignored because it could be outdated.

**Fix.** The record is stored whenever the guest reads a new size, and always counts. The warning first advises resuming the VM. A second VM
still waits until the first resumes or exits, which is right while that one has unfinished requests.

**Test.** `VhostUserSessionTest.RestartedServerKnowsTheSizeThatARunningGuestHasRead`.
