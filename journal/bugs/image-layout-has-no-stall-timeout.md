# `image create` had no timeout before its cut

An independent tester (a model) found it. The script is `image_layout_has_no_stall_timeout`. With an unreachable backend, the command
waited for its whole timeout and left an incomplete image.

**Cause.** Progress was checked only during the copy. Before it, the choice of the stripe widths queried each 256 MiB in turn. For a detached
volume these queries were also unpaced.

**Fix.** That pass ends after 5 s and leaves the remaining regions unstriped, which is as correct. A check of its progress would not have
worked, because an unanswered query succeeds with "may hold data". The command now fails after 25 s. A manager sets the rate before the pass.

**Test.** `ImageLayoutTest.SlowOrHungQueriesLeaveLaterRegionsUnstriped`. The order of the manager's two calls has no test.

**Cost.** The later regions of an image that is built on a slow backend spread their reads over fewer storage nodes.

**A lead that did not repeat.** An image of a fragmented volume was said to take 33 s instead of 3.6 since queries are paced. With one block in each
chunk of 200 GiB, it took 6.0 s instead of 5.0 on tmpfs, and 10.2 instead of 7.4 on devices modelled at 20,000 IOPS, before this fix. Disks were not measured.
