# A host could start at boot before its cache device was ready

Two leads of an independent tester (a model), without scripts. Such a host serves without its device until it restarts. Also, `--check` as root accepted
a key that the daemon's user cannot read.

**Fix.** The unit starts after `systemd-udev-settle.service`, and the install steps run `--check` as `twinblk`.

**Test.** None shows the race, because no test runs systemd. `test_package.py` only verifies the unit file.
