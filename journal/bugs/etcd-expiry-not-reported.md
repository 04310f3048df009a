# `status` omitted the expiry of an etcd member's certificate

An independent tester (a model) found it. The script is `etcd_expiry_not_reported`.

**Cause.** Lifetimes were merged by name, which dropped a member that had a node's name. The manager also reads only the member's own
certificate, and not its authority's.

**Fix.** The shorter lifetime of a name counts. The manager builds the member's chain from what it sent and from the manager's own
authorities, as each node does for itself.

**Test.** `test_expiry_of_an_etcd_member_is_reported`.
