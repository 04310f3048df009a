# A mapping failed while a manager answered from an emptied etcd

**Found by** an independent tester (a model) of the clients: `emptied_etcd_fails_live_mapping.py`. A write got `EIO`, although the restore then served the same export.

**Cause.** While its host is down, a mapping asks a manager, and took an unknown volume for the export's end. An emptied etcd acts as a new cluster until two nodes run.

**Fix.** The mapping's server reads the metadata's generation and revision at its start, and believes no end while they are lower.

**Limit.** That needs a manager of this release at the start, and ends when the rolled-back etcd reaches that revision again.

**Cost.** One more call at a mapping's start, which takes 1 s if no manager answers. If the emptied etcd is kept as a new cluster, the requests wait until it has that revision or `volume serve-file` is killed.

**Test.** `test_mapping_waits_while_a_manager_answers_from_an_emptied_etcd`, which failed before.

## With a `read-only` certificate

A tester of this fix (a model) showed with `emptied_etcd_fails_csi_node_mapping.py` that it missed CSI nodes: their role could not call `BindCommand`, which turned the check off.
That role may now send the empty request, which changes nothing and returns only the version and counters. One with `ended_command_id` writes a fence, and stays denied.
The test's `read-only` case failed before.
