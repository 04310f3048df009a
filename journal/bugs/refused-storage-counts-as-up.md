# A storage node whose registration was refused counted as up

**Found by.** An independent tester (a model) whose part was "operator's tools". Script:
`refused_storage_counts_as_up`.

**Symptom.** A node restarted with another `rack` was `up` and "catching up" indefinitely. Its groups
were not rebuilt, and each readmission stalled destage.

**Cause.** The shard answered polls before it had registered, and `status` took a ping for proof that it
serves.

**Fix.** A poll fails until the shard has registered, so it is suspended and replaced. `status` shows a
node that answers pings but no poll as `failed`.

**Tests.** `RecoveryProgressTest.NodeWhoseRegistrationIsRefusedIsReplaced` and
`test_node_whose_registration_is_refused_is_not_up`.
