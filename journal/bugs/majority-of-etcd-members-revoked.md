# Two commands could revoke a majority of etcd members

Known from the documents.

**Symptom.** `certificate revoke` succeeded for a second of three members while the first still ran with its revoked certificate. A majority of revoked members has no quorum,
and `certificate reinstate` needs one.

**Rejected.** A refusal by the count of revoked names: a member's replacement has the same name, so it would refuse a compromised member for good, once another had been revoked
and replaced. The same count with a flag that overrides it: after the first replacement an operator would always need the flag, which then protects nothing.

**Wrong guess.** "A manager does not know which serial number a member uses." It opens a new TLS connection to each member to report expiring certificates, and so sees it.

**Fix.** The revocation of a member's certificate fails unless a majority of the configured members answers with a certificate that the new record does not revoke. An unreachable
member does not count, since the quorum would need it at once. The record's conditional write orders concurrent revocations. A single member is exempt, as it never refuses itself.

**Tests.** `test_revocation_of_a_majority_of_etcd_members_is_refused` was the expected failure, and now also covers an unreachable member.
`test_certificate_of_an_etcd_member_can_be_revoked` revokes a second member after the first was replaced.

**Limit.** The check trusts the certificate that a member presents. A member whose file is exchanged for a revoked one afterwards is refused by the others.
