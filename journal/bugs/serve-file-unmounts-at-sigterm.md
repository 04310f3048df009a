# After SIGTERM to `serve-file`, unstaging unmounted nothing

An independent tester (a model; part: drivers) found it. Script: `csi_unstage_leaves_mount_after_sigterm`.

`NodeUnstageVolume` succeeded, the staging path stayed mounted, and the node could not stage the volume again.

**Cause.** `fuse_main` unmounts lazily after a signal. The loop device's backing path then reads `/`, and devices are
found by that path.

**Fix.** `serve-file` installs no signal handler, so every signal ends it as SIGKILL does. Unstaging also removes a
device that a process of the earlier release has left in that state.

**Test.** `test_volume_is_unstaged_after_its_server_has_got_sigterm`.

**Cost.** None.
