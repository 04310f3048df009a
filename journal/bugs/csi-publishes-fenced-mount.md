# A pod on a recovered node got the fenced mount

An independent tester (a model; part: clients and connectors) found it. Script: `csi_publishes_fenced_mount`, which runs
kubelet and the sidecars.

After a node was fenced and returned, a new pod read overwritten data from the old mount's page cache, and could not
write.

**Cause.** kubelet skips `NodeStageVolume` while any pod keeps the volume, and passes the new attachment to
`NodePublishVolume`. The plugin's copy of the CSI messages lacked that field.

**Fix.** A publication with a context stages that export first. A mapping of an ended export is unmounted and replaced,
and the call fails while a pod still uses it.

**Test.** `test_publication_after_a_fence_never_gets_the_old_mount`.

**Cost.** A publication needs the running twinblk host.
