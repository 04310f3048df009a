# The reproducers of earlier bugs, on stripes

## Problem

Independent testers (models) wrote 123 scripts that each showed a bug of commit 200f777 on real processes. None had run since stripes
replaced the chunk backend. Group D is lost data and wrong answers, H is hangs and crashes, and M is other missed promises.

A model that wrote no product code ran them on dd9ebd6b, before encryption became the default. Three ran at a time on two busy cores, for at most 300 s each.
A pass is one run of the default variant, without its control. No port ran on 200f777, and none had a second reader.

| Passes | Ported and passes | Obsolete | Fails | Not judged | Not run |
|---|---|---|---|---|---|
| 86 | 19 | 5 | 4 | 9 | 0 |

## Fails

| Group | Script | Finding |
|---|---|---|
| D4 | `unreadable_sector_blocks_rebuild` | **A regression.** The port adds the `node abandon` that two emptied drives now need. One block is then unreadable, as it must be, but its stripe is never copied, because repair needs every row of a unit. After the third drive's replacement 192 blocks are lost instead of 1. Health is `critical` meanwhile. The control, which flips a byte, fails too. It is a known issue |
| D7 | `salvage_rejected_after_abandon` | **A regression.** The port omits `--chunk-size`. The abandoned groups held a stripe of the map, so the whole volume was lost, as documented. But `volume salvage` gave no answer in 130 s, while the host logged `cannot load the map`. No run lost only data stripes |
| H7 | `k13_drained_last_mirror` | [By design](../bugs/k13-drained-last-mirror.md) |
| M4 | `unreadable_block_is_only_degraded` | With its earlier port (`--accept-rollback-risk`), health was `degraded` just after the failed read, in two of two runs. In the second it was sampled again, and was `critical` 0.5 s later. The original bug lasted indefinitely |

## Not judged

These need idle cores or a further port. They are not passes.

| Group | Script | Observation |
|---|---|---|
| D5 | `replica_sync_livelock` | Stopped after 300 s |
| D9 | `former_volumes_fail_cache_at_restart` | 400 concurrent API calls exceeded their deadline in the setup |
| H5 | `clones_make_restore_impossible` | Its setup did not finish in 300 s |
| M1 | `large_reader_starves_neighbour` | The volume got 3,194 of 7,200 IOPS even alone |
| M2 | `wide_random_writes_miss_rate` | Its setup requires dirty budgets of 10 s, and one had 9 s |
| M2 | `misaligned_requests_cost_more` | The writer's worst window had 410 of 500 |
| M3 | `k14_small_budget_storage_failure` | The worst window had 292 of 500, with a budget of 1.7 s. Small budgets have known issues |
| M3 | `k15_saturated_cache_seals` | 7 seals: 3 at the first burst, which is a known issue, and 4 in one instant when a host was silent for 2 s |
| M5 | `deletion_waits_for_volume_scan` | Stopped after 300 s |

## Obsolete

| Group | Script | Reason |
|---|---|---|
| D10 | `aborted_destination_keeps_access` | It sends the chunk protocol. `DestinationOfAnAbortedMigrationHasNoAccess` has the rule |
| D10 | `volume_zero_needs_no_capability` | Likewise: `VolumeIdZeroNeedsACapability*` |
| D10 | `former_holder_epoch_fences_successors` | Likewise: `HolderCannotUseTheEpochOfALaterLease`. These three successors are simulations, and were not run here |
| H6 | `detached_image_fills_storage` | An image copies nothing. Not run |
| H7 | `fragment_limit_deadlock` | It migrates 128 times while every storage node is paused. A migration now needs them, so its write waits |

## Ported and passes

| Group | Script | Port |
|---|---|---|
| D3 | `second_vm_wins_after_restart` | Unported it fails: its first VM closes a connection that `twinblk-holder` has kept, which releases the disk. One variant kills the holder before the same reconnections, and one keeps the connections. Both pass |
| D4 | `drain_discards_only_intact_replica` | No `--chunk-size` |
| D4 | `full_group_drops_intact_replica` | No `groups`. It drains both corrupt replicas and one more node, which need not be their replacement, so it is **narrower** |
| D4 | `old_map_erases_groups` | Added nodes did not all get data, so it also drains and undrains each original node |
| D5 | `restore_ignores_replicas` | Likewise |
| D6 | `rolled_back_record_discards_log` | It pauses the storage nodes, and advances etcd's revision with `etcdctl`, since `volume create` needs them |
| D8 | `eviction_delay_widens_rollback_window` | The refusal now comes from `volume attach`, before the read |
| H2 | `attach_stops_neighbour_writes` | Drives of 500 IOPS for 1,500, so that the writer is paced |
| H5 | `silent_learner_blocks_rejoin` | It also pauses etcd itself, which is now the wrapper's child. Unported it fails |
| H6 | `full_storage_restart_blocks_reads` | A small write no longer allocates a chunk, so it writes 192 KiB at each offset, on smaller drives. It waits for the new report of fullness |
| H6 | `full_backend_never_catches_up` | It writes 64 KiB at each offset, and its writers stay connected |
| H6 | `full_file_system_deadlock` | The neighbour's write now waits while the backend is full. It and its destage share the same 45 s after the deletion |
| H6 | `restart_leaks_freed_space` | A node counts as having released the volume below 16 MiB instead of at 0 |
| H6 | `evicted_full_node_misses_discards` | No `groups`; writes of 64 KiB and a smaller drive. The chunk listing that caused the bug is gone |
| H6 | `full_record_pool_refuses_discard` | The same requests, but there is no record pool to fill |
| H7 | `remove_never_accepts_risk` | It adds `--accept-metadata-loss`, as the error advises |
| H7 | `rebuild_blocks_reads_after_restart` | No `groups` or `chunk_size`. The bug depended on chance, and nothing asserts that a rebuild was still running |
| H7 | `flapping_mirror_stops_guest` | Drives of 10 IOPS for 60, so that the backlog lasts |
| H8 | `map_change_without_manager` | `node undrain` and the attach may time out, and it asserts that the undrain took effect |

## Passes unchanged

`sealed_tail_refused_forever` depends on chance, so its pass proves little. In `hung_mirror_backlog_not_copied` and
`remirror_picks_hung_host`, the backlog may have been destaged instead of copied.

| Group | Scripts |
|---|---|
| D1 | `one_loss_refuses_forever`, `sealed_tail_refused_forever` |
| D2 | `abandoned_delete_hits_new_volume`, `image_create_livelock` |
| D3 | `closed_nbd_overwrites_vhost`, `closed_nbd_overwrites_open_nbd` |
| D5 | `repeated_restore_refuses_all`, `healthy_restore_undoes_resize`, `shared_state_directory`, `reinstalled_hosts_serve_stale`, `replaced_host_exits_after_restore`, `unmounted_etcd_poisons_restore`, `destage_succeeds_on_unproven_volume` |
| D6 | `restore_undoes_adopted_resize`, `restore_revives_aborted_export`, `rolled_back_etcd_overwrites_volume` |
| D7 | `salvage_returns_old_copy`, `salvage_absent_group`, `salvage_overwrites_attached_target`, `hot_block_never_destaged` |
| D8 | `corrupt_middle_record_drops_later_writes`, `corrupt_log_tail`, `old_disks_evict_current_replica`, `joint_log_rollback` |
| D9 | `planned_stop_misses_seal`, `paused_stop_skips_seal` |
| D11 | `growth_during_migration`, `growth_lost_in_paused_migration`, `drain_advice_ends_running_guest`, `create_ca_overwrites_key` |
| H1 | `read_retry_livelock`, `read_congestion_collapse`, `hedged_reads_collapse`, `log_read_livelock`, `dirty_read_retry_livelock`, `takeover_destage_livelock`, `forwarded_read_livelock` |
| H2 | `discard_makes_unbounded_round` |
| H3 | `vm_exit_stalls_shard`, `stalled_cache_file_blocks_shard`, `stalled_log_reader_blocks_host`, `blocked_manager_captures_commands`, `call_eventfd_blocks_shard` |
| H4 | `dead_cache_device`, `missing_cache_mount_stops_host`, `hung_cache_blocks_restart`, `failed_cache_with_changed_shards`, `hung_mirror_backlog_not_copied`, `remirror_picks_hung_host`, `migration_polls_hide_hung_mirror`, `hung_storage_read_only`, `unreadable_metadata_sector` |
| H5 | `restore_freezes_placement`, `concurrent_restores_livelock`, `stale_manager_false_rollback`, `replaced_etcd_member_stays_voter`, `etcd_no_space` |
| H6 | `drain_overfills_file_system` |
| H7 | `stopped_host_keeps_lease`, `abort_hangs_on_cut_destination`, `k13_slow_disk_during_rebuild` |
| H8 | `host_name_blocks_connections`, `trim_waits_for_silent_manager`, `planned_stop_waits_for_call_window`, `rotation_needs_manager`, `manager_link_evicts_storage`, `chained_manager_certificate_stops_io` |
| H9 | `frontend_exhausts_address_space`, `empty_certificate_aborts_manager`, `thread_limit_aborts_host`, `admin_port_dead_after_descriptor_limit` |
| H10 | `k9_paused_vm_host_restart`, `stopped_nbdcopy_blocks_volume` |
| M1 | `clone_starves_sibling`, `fstrim_starves_neighbours`, `k15_clone_reads_escape_isolation`, `k15_clone_gets_rate_twice`, `long_chains_starve_neighbour` |
| M2 | `read_ahead_consumes_paid_rate`, `discard_blocks_own_writes` |
| M4 | `stuck_reads_report_no_problem`, `removed_socket_reported_as_served` |
| M5 | `discards_lengthen_migration_pause`, `update_exceeds_destination_capacity`, `zero_eviction_delay_stops_placement`, `socket_group_cannot_traverse_parent` |
