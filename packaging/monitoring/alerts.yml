# Prometheus alert rules for a scrape job named twinblk. docs/guide/monitoring.md has the runbook.
groups:
  - name: twinblk
    rules:
      - alert: TwinblkNodeUnreachable
        expr: up{job="twinblk"} == 0 or twinblk_unresponsive_shards > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The node or one of its shards does not answer scrapes."}
      - alert: TwinblkVolumeRefused
        expr: twinblk_cluster_refused_volumes > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A volume has dirty data without a usable copy."}
      - alert: TwinblkClusterCritical
        expr: twinblk_cluster_health{health="critical"} == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Some data cannot be read or written."}
      - alert: TwinblkClusterDegraded
        expr: twinblk_cluster_health{health="degraded"} == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Some data lacks a copy, or a node is down."}
      - alert: TwinblkMetadataUnavailable
        expr: twinblk_cluster_metadata_available == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A manager cannot use etcd, so it cannot fail over volumes."}
      - alert: TwinblkSingleCopyDirtyData
        expr: twinblk_host_single_copy_bytes > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Acknowledged writes have one copy."}
      - alert: TwinblkRequestStuck
        expr: twinblk_volume_oldest_request_age_seconds > 10
        labels: {severity: critical}
        annotations: {summary: "A guest request has waited for more than 10 s."}
      - alert: TwinblkBelowPaidRate
        expr: rate(twinblk_volume_ios_total[5m]) < 0.9 * twinblk_volume_paid_iops
          and avg_over_time(twinblk_volume_throttled[5m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A throttled volume gets less than 90% of its paid rate."}
      - alert: TwinblkDestageStalled
        expr: twinblk_volume_oldest_dirty_age_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A write has waited for more than 10 minutes to reach the backend."}
      - alert: TwinblkCachePredictedFull
        # A writer that is paced to its destage rate stays near 0.7.
        expr: >-
          predict_linear(twinblk_host_log_bytes[15m], 1800) > twinblk_host_log_limit_bytes
          or predict_linear(twinblk_volume_dirty_fill_ratio[15m], 1800) > 0.75
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The write log or a dirty budget will limit writes within 30 minutes."}
      - alert: TwinblkCacheWearHigh
        expr: >-
          increase(twinblk_host_cache_written_bytes_total[1d]) * 3 * 365
          > twinblk_host_cache_endurance_bytes
        labels: {severity: warning}
        annotations: {summary: "At the last day's write rate, the cache device wears out in under three years."}
      - alert: TwinblkSlowHandoff
        # A restart may bring the count back to its former value, so that only the sum shows the reset.
        expr: >-
          increase(twinblk_host_lease_recovery_seconds_sum[15m])
          / (increase(twinblk_host_lease_recovery_seconds_count[15m]) > 0) > 5
          unless resets(twinblk_host_lease_recovery_seconds_sum[15m]) > 0
          or twinblk_host_lease_recovery_seconds_sum / twinblk_host_lease_recovery_seconds_count > 5
          and resets(twinblk_host_lease_recovery_seconds_sum[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Lease handoffs took more than 5 s on average."}
      - alert: TwinblkChecksumErrors
        expr: increase(twinblk_checksum_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Stored data failed verification in the last hour."}
      - alert: TwinblkDeviceFailed
        expr: twinblk_device_failed_shards > 0
        labels: {severity: critical}
        annotations: {summary: "The node has stopped using its device."}
      - alert: TwinblkBackendNearlyFull
        expr: >-
          twinblk_storage_allocated_bytes / twinblk_storage_size_bytes > 0.8
          or twinblk_storage_filling_shards > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A storage node is more than 80% full."}
      - alert: TwinblkBackendFull
        expr: >-
          twinblk_storage_full_shards > 0
          or max without (reason) (twinblk_host_throttled_volumes{reason="backend_full"}) > 0
        labels: {severity: critical}
        annotations: {summary: "Writes wait for space on the storage nodes."}
      - alert: TwinblkBackendOversubscribed
        expr: twinblk_cluster_oversubscribed == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The paid rates in use exceed the capacity of a storage node."}
      - alert: TwinblkUpgradeNotFinalized
        expr: twinblk_cluster_upgrade_finalized == 0
        for: 7d
        labels: {severity: warning}
        annotations: {summary: "An upgrade began a week ago and is not finalized."}
      - alert: TwinblkCertificateExpiring
        expr: twinblk_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within 30 days."}
      - alert: TwinblkBackupOverdue
        expr: twinblk_backup_age_seconds > ignoring (volume) group_left 2 * twinblk_backup_interval_seconds
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The volume has no backup from the last two intervals of its schedule."}
      - alert: TwinblkBackupFailing
        expr: twinblk_backup_failed == 1 or twinblk_backup_volumes == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A backup schedule cannot back up or prune a volume, or selects none."}
