# The guide's libvirt script failed under `sh`

**Found by** an independent tester (a model) of the clients, who ran it with real `virsh` (`guide_virsh_script_fails_under_sh.md`).

It used a substitution of bash in a block marked `sh`, and exited with 0 after a failed migration. The block is now marked `bash`, fails after its abort, and says that it handles one disk.
The suite drives QEMU through QMP, so it has no test.
