# `status` omitted the expiry of an etcd member's certificate (fixed in part)

An independent tester (a model) found it. The script is `etcd_expiry_not_reported`.

**Cause.** Lifetimes were merged by name, which dropped a member that had a node's name. The manager also reads only the member's own
certificate, and not its authority's.

**Fix.** The shorter lifetime of a name counts. No fix was tried for the authority, which is still reported through any other node
that it has signed.

**Test.** `test_expiry_of_an_etcd_member_is_reported`, whose case of the authority is an expected failure.
