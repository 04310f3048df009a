# The schedules of unavailable volumes delayed all others

**Found by** an independent tester (a model) of the operator's tools, with `dead_volumes_delay_schedules.py`. With 70 scheduled volumes on two dead hosts, a healthy volume got 3 of 45 snapshots.

**Cause.** A run kept one of a manager's 32 slots for the 15 s of its failing command, and was due again after 30 s.

**Fix.** A command gives up its slot after 1 s. The schedules whose last run has failed have 32 slots and a loop of their own.

**Test.** `SchedulesThatWaitForTheirHostsDelayNoOther`.

**Cost.** The first failure of each 32 schedules still delays the others by 1 s. A slow manager can have several hundred scheduled commands in progress.
