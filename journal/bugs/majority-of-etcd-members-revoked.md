# Nothing stops the revocation of a majority of etcd members (open)

Known from the documents.

**Symptom.** `certificate revoke` succeeds for a second of three members while the first still runs with its revoked certificate. A majority of revoked members has no quorum.

**Not coded.** A member's replacement has the same name, and a manager does not know which serial number a member uses. A refusal by the count of revoked names would therefore
also refuse a compromised member for good, once another had been revoked and replaced.

**Test.** `test_revocation_of_a_majority_of_etcd_members_is_refused` is the expected failure. It checks the command's result, not the loss of the quorum.
