# A manager that was cut off from one rack reported its nodes as down

An independent tester (a model; part: operations) found it. Script: `partly_cut_off_manager_blames_nodes`.

`status` and `volume show` blamed running nodes, and `top` omitted their volumes.

**Cause.** A manager asked the others only about shards whose silence made the health critical.

**Fix.** It asks about every silent shard, and pings it again itself, so that a node that was merely busy does not
count. `top` does the same.

**Test.** `ManagerVisibilityTest.ManagerThatIsCutOffFromOneHostDoesNotBlameIt`. The script showed the failure; the test
uses a new field, so it could not run on the earlier code.

**Cost.** With several managers, these queries take up to 1.5 s longer while a node is silent. A manager that is cut off
from etcd alone still reports that a member does not vote.
