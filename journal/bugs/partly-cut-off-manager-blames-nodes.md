# A manager that was cut off from one rack reported its nodes as down

An independent tester (a model; part: operations) found it. Script: `partly_cut_off_manager_blames_nodes`.

`status` and `volume show` blamed running nodes, and `top` omitted their volumes.

**Cause.** A manager asked the others only about shards whose silence made the health critical.

**Fix.** It asks about every silent shard, and pings it again itself, so that a node that was merely busy does not
count. `top` does the same.

**What failed.** The first version probed after the survey, which took `status` from 1.9 to 2.9 s after a rack's loss,
against a limit of 2 s; it now probes during the survey. It also probed inside every attach and detach, which added a
second and changed the outcome of four failover simulations. Only queries and a salvage probe now.

**Test.** `ManagerVisibilityTest.ManagerThatIsCutOffFromOneHostDoesNotBlameIt`. The script showed the failure; the test
uses a new field, so it could not run on the earlier code.

**Cost.** With several managers, these queries take up to 1.5 s longer while a node is silent. A manager that is cut off
from etcd alone still reports that a member does not vote.
