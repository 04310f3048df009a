# A host with a dead cache device exited

It was known from earlier testing by a model. The script is `dead_cache_device`. A device of size 0, or without a device
node, took the disks of all guests of the host.

**Cause.** Only an I/O error or corruption selected the start without a device.

**Fix.** A size of 0 and a missing path select it too. A device with another node's label, or one that a running process has
locked, is still refused.

**Test.** `test_unusable_cache.py::test_host_serves_without_an_unusable_device[size_zero]` and `[absent]`.

**Cost.** A mistyped `device.path` now gives a host that `status` shows as `failed`, instead of an exit.
