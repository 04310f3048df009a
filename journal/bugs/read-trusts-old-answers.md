# A read trusted old answers of a stripe's drives

**Found by** an independent tester (a model; part: the core), by reading. There was no script.

**Symptom.** A host with an old group table, slow links and no manager reported moved units as lost. A read that waited for a silent drive kept waiting
after repair had supplied the unit elsewhere.

**Cause.** A loss was final after 2 s without a newer table, whether or not anybody had answered. A drive that had once lacked a unit was not asked again.

**Fix.** Without a manager, a loss is final only after a drive that lacks the unit has sent its table. A waiting read asks such drives again, unless its
request may only be queued at a working drive.

**Tests.** `HostWithAnOldTableOnSlowLinksFindsMovedUnits` and `WaitingReadUsesAUnitThatRepairHasSupplied` failed before.
