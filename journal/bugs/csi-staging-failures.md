# Stagings of the CSI plugin that failed for good, or left a mapping

**Found by** an independent tester (a model) of the clients, who made the calls that the source of kubelet and the attacher makes. Those programs did not run.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `csi_expanded_ext4_with_errors_is_never_staged.py` | After one I/O error the kernel refuses to grow an ext4 until `e2fsck` has run, and the failed growth failed every staging | Staging runs `e2fsck -p`, and only logs a failed growth | `test_staging_repairs_an_ext4_that_had_an_error` |
| `csi_failed_staging_leaks_mapping.py` | kubelet does not unstage after a final error | Such a staging removes the mapping that it made | `test_failed_staging_leaves_no_mapping` |
| The same | `mkfs.xfs` refuses less than 300 MiB | A new XFS volume gets that size | `test_small_xfs_claim_gets_a_size_that_can_be_formatted` |
| `csi_changed_machine_never_stages.py` | The stored `publish_context` has the socket of the former machine generation | Staging takes the volume's current URI if it has the same export id | `test_staging_follows_its_export_to_a_new_path_but_not_to_a_later_export` |

Each test failed before. The first script needs `CAP_SYS_RESOURCE`, so it runs only in a guest, and the growth after the repair has no test in the suite.

**Rejected.** Taking any current URI of this node's host: a fenced node would regain a volume that was attached there again for another user.

**Cost and limit.** The first staging after an error checks the whole file system. A socket path that is hashed for its length shows no export id, so that VolumeAttachment must still be deleted.
