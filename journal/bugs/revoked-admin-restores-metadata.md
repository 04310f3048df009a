# A restore forgot revocations

Two independent testers (models) found these: `revoked_admin_restores_metadata.py` in a review of the fixes, and
`refusal_forgets_revocations.py` in the operator's tools. The third was known from the documents.

| Symptom | Cause | Fix |
|---|---|---|
| A revoked administrator restored the metadata through a manager that was down during the revocation | The call was checked against that manager's stored list | While etcd needs a restore, shard 0 of each node sends the newer of its stored list and its replica's, with each report and after each refused request. The restore checks its callers before it writes a plan, and drops the backup of a revoked one |
| A refusal reinstated every name that was revoked since the backup | The backup's record got a new revision, and replaced the nodes' lists | A restore adds the newest list that the manager or a node has |
| After that fix, a lift dropped a name that was revoked during the refusal, if etcd was lost again (`lift_drops_revocation_of_refusal.py`) | The command's mark was lost with etcd | The names of a list that follows an open refusal are marked again |
| A restarted node served with its stored list until its first poll | The poll ran beside the start | The response to its registration has the list |

**Wrong guess.** The list seemed to need a manager's signature, since one node could lock out every administrator. But a
restore already takes every key from one node's replica, and the lists count only while a restore is needed.

A check once a second, as for other calls, was rejected: a report can arrive just before the plan is written.

**Cost.** Up to 700 kB in each of those requests, at the limit of 10,000 names. A name that was reinstated since the
backup stays revoked until the lift, and for good if etcd is lost again before it. A lift drops a name that a manager of an
earlier release revoked during a refusal of this one. If every node that knows of a revocation is silent, `--lost-node` gives it up.

**Tests.** `test_manager_that_missed_a_revocation_refuses_the_name_on_an_emptied_etcd`,
`test_refusal_keeps_a_revocation_that_one_node_has_stored` and
`ControlServiceTest.RegistrationDeliversTheRevocationsThatTheNodeHasMissed`.
