# Successors of the real-process tests of the chunk backend

Of 370 real-process tests outside images, rates and upgrades, 347 passed on stripes without a change to an assertion.
Seven more needed only salvage or images. The rest:

| Test on chunks | On stripes |
|---|---|
| `test_destage_resumes_and_lost_blocks_fail_after_abandon` | `test_volume_without_root_is_refused_and_new_volumes_work_after_abandon`. **The promise is weaker.** When every drive is destroyed, the root is too. The volume is then refused for good, and the writes in its log are not served. On chunks it stayed usable, with errors for all other blocks. Reads still fail rather than return zeroes |
| `test_salvage_lists_the_blocks_of_abandoned_groups` | The same test asserts that a salvage without a root fails. `test_salvage_lists_block_that_is_corrupt_everywhere` lists lost blocks |
| `test_interrupted_write_is_not_reported_as_corruption` | Deleted. No block is overwritten, and a unit counts only once its data is synced. `test_history_is_valid_across_power_losses` ends with `volume check` |
| `test_removal_of_lost_nodes_lets_restarted_last_replica_serve` | The first removal now returns, since no group waits for that node. The test asserts instead that the volume is unreadable until the second |
| `test_writes_during_the_absence_survive_the_return` | `status` says "check the mounts" instead of "empty or outdated device" |
| `test_discard_behind_held_writes_resumes_them` | Fullness stops admission, not destage, so the setup no longer waits for a full dirty budget |
| `test_discards_of_more_chunks_than_records_stop_no_write` | Renamed only |
| The cases with two storage shards | They have two drives, since a shard needs a whole one |
| The fuzz targets `storage` and `placement_map` | `storage` sends the stripe server's requests, tables and repair responses; `group_table` |

The port found that a drain hung if it left too few servers for the code ([group-retirement](group-retirement.md)), that a
drain did not name the stopped node with the only intact unit, and that two alerts and a volume's problem for a full
backend were missing.
