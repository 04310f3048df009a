# A hung storage device was not noticed without writes

**Found by.** An independent tester (a model) whose part was "handoff". Script: `hung_storage_read_only`.

**Symptom.** Under a read-only load, health stayed `ok` and nothing was rebuilt.

**Cause.** A shard measured only its commit queue, and hosts report only late writes.

**Fix.** A shard whose device has outstanding reads and completes none for 5 s reports a device error
until one completes. It is then suspended and replaced. On an idle shard the scrub supplies the read.

**Cost.** One coroutine frame for each device read.

**Test.** `HungDeviceTest.NodeIsReplacedWithoutAnyWrite`.
