# A block publication reached another volume, and two hangs of the CSI node

An independent tester (a model; part: clients) found them. Each test failed before its fix.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `csi_block_target_reaches_another_volume`: a target read and overwrote the next volume that was staged | A bind mount of a device node does not hold the device open, so a broken mapping's loop device was freed | `volume map` and `unmap` treat such a mount as use, and so does the plugin for its read-only device | `test_device_of_a_block_publication_is_not_freed_for_another_volume` |
| `csi_fenced_xfs_mount_is_never_replaced` | `stat` of an XFS that has shut down fails | The mount table's device then counts | `test_publication_after_a_fence_never_gets_the_old_mount[xfs]` |
| `stalled_mapping_blocks_xfs_staging` | All ten threads of libfuse waited for one volume, so `stat` of its file blocked `xfs_growfs` | The server may have more threads than the kernel has requests | `test_stalled_mapping_answers_stat` |

**Limit.** `volume map` sees only the mounts of its own namespace, which for the plugin is kubelet's.

## Earlier leads

Models listed these by reading. None loses data.

| Lead | Finding |
|---|---|
| A staging mount that a failed call or a dead kubelet leaves blocks the node, and so does a read-only device | The next staging [replaces both](csi-publishes-fenced-mount.md); the first two tests above cover that |
| A publication runs `resize2fs`; Cinder deletes an operator's `upload-*` snapshot | Both were fixed since: only staging grows, and the name must end in a UUID |
| A container's private copy of a staging mount keeps the device busy | Not run. Unstaging then fails with `is in use` until that container ends, which is correct |
| Nova's device metadata has the volume's id as the serial | Nova finds the entry by that field at a detach, so it stays. The guide says that the disk's serial differs |
| A Cinder group above 32 volumes has no snapshot | It fails with that limit in the error. The guide now names it |
| Nova's hot plug fails during a host's restart; the first deletion of an attachment times out beside a dead host | Not run. Each was an error that a repetition removed |
| `status` omits a QEMU that a holder has blocked after an invalid message | Not run. QEMU sends no such message |
