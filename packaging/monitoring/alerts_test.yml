# `promtool test rules alerts_test.yml`. Each case has series that must fire the alert and series
# that must not. Samples are a minute apart.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="twinblk",instance="bad"}', values: 0x60}
      - {series: 'up{job="twinblk",instance="good"}', values: 1x60}
      - {series: 'twinblk_unresponsive_shards{instance="good"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkNodeUnreachable
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: twinblk, instance: bad, severity: warning}
            exp_annotations: {summary: "The node or one of its shards does not answer scrapes."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_cluster_upgrade_finalized{instance="bad"}', values: 0x10100}
      - {series: 'twinblk_cluster_upgrade_finalized{instance="good"}', values: 1x100 0x10000}
    alert_rule_test:
      - alertname: TwinblkUpgradeNotFinalized
        eval_time: 10090m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "An upgrade began a week ago and is not finalized."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_cluster_refused_volumes{instance="bad"}', values: 1x60}
      - {series: 'twinblk_cluster_refused_volumes{instance="good"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkVolumeRefused
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "A volume has dirty data without a usable copy."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_cluster_health{instance="bad",health="critical"}', values: 1x60}
      - {series: 'twinblk_cluster_health{instance="good",health="critical"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkClusterCritical
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, health: critical, severity: critical}
            exp_annotations: {summary: "Some data cannot be read or written."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_cluster_health{instance="bad",health="degraded"}', values: 1x60}
      - {series: 'twinblk_cluster_health{instance="good",health="degraded"}', values: 0x40 1x20}
    alert_rule_test:
      - alertname: TwinblkClusterDegraded
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, health: degraded, severity: warning}
            exp_annotations: {summary: "Some data lacks a copy, or a node is down."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_cluster_metadata_available{instance="bad"}', values: 0x60}
      - {series: 'twinblk_cluster_metadata_available{instance="good"}', values: 1x60}
    alert_rule_test:
      - alertname: TwinblkMetadataUnavailable
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "A manager cannot use etcd, so it cannot fail over volumes."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_host_single_copy_bytes{instance="bad"}', values: 4096x60}
      - {series: 'twinblk_host_single_copy_bytes{instance="good"}', values: 0x49 4096 0x10}
    alert_rule_test:
      - alertname: TwinblkSingleCopyDirtyData
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "Acknowledged writes have one copy."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_volume_oldest_request_age_seconds{instance="bad",volume="db"}', values: 0+30x60}
      - {series: 'twinblk_volume_oldest_request_age_seconds{instance="good",volume="db"}', values: 2x60}
    alert_rule_test:
      - alertname: TwinblkRequestStuck
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, volume: db, severity: critical}
            exp_annotations: {summary: "A guest request has waited for more than 10 s."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_volume_ios_total{volume="starved"}', values: 0+48000x60}
      - {series: 'twinblk_volume_paid_iops{volume="starved"}', values: 1000x60}
      - {series: 'twinblk_volume_throttled{volume="starved"}', values: 1x60}
      - {series: 'twinblk_volume_ios_total{volume="idle"}', values: 0+60x60}
      - {series: 'twinblk_volume_paid_iops{volume="idle"}', values: 1000x60}
      - {series: 'twinblk_volume_throttled{volume="idle"}', values: 0x60}
      - {series: 'twinblk_volume_ios_total{volume="served"}', values: 0+57000x60}
      - {series: 'twinblk_volume_paid_iops{volume="served"}', values: 1000x60}
      - {series: 'twinblk_volume_throttled{volume="served"}', values: 1x60}
    alert_rule_test:
      - alertname: TwinblkBelowPaidRate
        eval_time: 50m
        exp_alerts:
          - exp_labels: {volume: starved, severity: warning}
            exp_annotations: {summary: "A throttled volume gets less than 90% of its paid rate."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_volume_oldest_dirty_age_seconds{instance="bad",volume="db"}', values: 0+60x60}
      - {series: 'twinblk_volume_oldest_dirty_age_seconds{instance="good",volume="db"}', values: 30x60}
    alert_rule_test:
      - alertname: TwinblkDestageStalled
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, volume: db, severity: warning}
            exp_annotations: {summary: "A write has waited for more than 10 minutes to reach the backend."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_host_log_bytes{instance="bad"}', values: 0+15x60}
      - {series: 'twinblk_host_log_limit_bytes{instance="bad"}', values: 1000x60}
      - {series: 'twinblk_host_log_bytes{instance="good"}', values: 750x60}
      - {series: 'twinblk_host_log_limit_bytes{instance="good"}', values: 1000x60}
      - {series: 'twinblk_volume_dirty_fill_ratio{instance="bad",volume="db"}', values: 0+0.012x60}
      - {series: 'twinblk_volume_dirty_fill_ratio{instance="good",volume="db"}', values: 0.72x60}
    alert_rule_test:
      - alertname: TwinblkCachePredictedFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "The write log or a dirty budget will limit writes within 30 minutes."}
          - exp_labels: {instance: bad, volume: db, severity: warning}
            exp_annotations: {summary: "The write log or a dirty budget will limit writes within 30 minutes."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_host_lease_recovery_seconds_sum{instance="bad"}', values: 0x45 8x15}
      - {series: 'twinblk_host_lease_recovery_seconds_count{instance="bad"}', values: 0x45 1x15}
      - {series: 'twinblk_host_lease_recovery_seconds_sum{instance="good"}', values: 0+1x60}
      - {series: 'twinblk_host_lease_recovery_seconds_count{instance="good"}', values: 0+1x60}
      - {series: 'twinblk_host_lease_recovery_seconds_sum{instance="restarted"}', values: 0.07x45 0.14x15}
      - {series: 'twinblk_host_lease_recovery_seconds_count{instance="restarted"}', values: 2x60}
      - {series: 'twinblk_host_lease_recovery_seconds_sum{instance="grown"}', values: 9x45 8x15}
      - {series: 'twinblk_host_lease_recovery_seconds_count{instance="grown"}', values: 30x45 31x15}
      - {series: 'twinblk_host_lease_recovery_seconds_sum{instance="slow restart"}', values: 20x45 16x15}
      - {series: 'twinblk_host_lease_recovery_seconds_count{instance="slow restart"}', values: 2x60}
    alert_rule_test:
      - alertname: TwinblkSlowHandoff
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "Lease handoffs took more than 5 s on average."}
          - exp_labels: {instance: slow restart, severity: warning}
            exp_annotations: {summary: "Lease handoffs took more than 5 s on average."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_checksum_errors_total{instance="bad"}', values: 0x20 1x40}
      - {series: 'twinblk_checksum_errors_total{instance="good"}', values: 3x60}
    alert_rule_test:
      - alertname: TwinblkChecksumErrors
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "Stored data failed verification in the last hour."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_device_failed_shards{instance="bad"}', values: 1x60}
      - {series: 'twinblk_device_failed_shards{instance="good"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkDeviceFailed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "The node has stopped using its device."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_storage_allocated_bytes{instance="bad"}', values: 85x60}
      - {series: 'twinblk_storage_size_bytes{instance="bad"}', values: 100x60}
      - {series: 'twinblk_storage_allocated_bytes{instance="good"}', values: 75x60}
      - {series: 'twinblk_storage_size_bytes{instance="good"}', values: 100x60}
    alert_rule_test:
      - alertname: TwinblkBackendNearlyFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A storage node is more than 80% full."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_storage_filling_shards{instance="bad"}', values: 1x60}
      - {series: 'twinblk_storage_filling_shards{instance="good"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkBackendNearlyFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A storage node is more than 80% full."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_storage_full_shards{instance="bad"}', values: 1x60}
      - {series: 'twinblk_storage_full_shards{instance="good"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkBackendFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "Writes wait for space on the storage nodes."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_host_throttled_volumes{reason="backend_full", instance="bad"}', values: 1x60}
      - {series: 'twinblk_host_throttled_volumes{reason="backend_full", instance="good"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkBackendFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "Writes wait for space on the storage nodes."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_cluster_oversubscribed{instance="bad"}', values: 1x60}
      - {series: 'twinblk_cluster_oversubscribed{instance="good"}', values: 0x45 1x15}
    alert_rule_test:
      - alertname: TwinblkBackendOversubscribed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "The paid rates in use exceed the capacity of a storage node."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_certificate_remaining_seconds{instance="bad"}', values: 2500000x60}
      - {series: 'twinblk_certificate_remaining_seconds{instance="good"}', values: 2700000x60}
    alert_rule_test:
      - alertname: TwinblkCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A certificate expires within 30 days."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_host_cache_written_bytes_total{instance="bad"}', values: 0+11x1500}
      - {series: 'twinblk_host_cache_written_bytes_total{instance="good"}', values: 0+9x1500}
      - {series: 'twinblk_host_cache_endurance_bytes{instance="bad"}', values: 15768000x1500}
      - {series: 'twinblk_host_cache_endurance_bytes{instance="good"}', values: 15768000x1500}
    alert_rule_test:
      - alertname: TwinblkCacheWearHigh
        eval_time: 25h
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "At the last day's write rate, the cache device wears out in under three years."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_backup_interval_seconds{instance="hourly"}', values: 3600x60}
      - {series: 'twinblk_backup_interval_seconds{instance="daily"}', values: 86400x60}
      - {series: 'twinblk_backup_age_seconds{instance="hourly",volume="old"}', values: 7000+60x60}
      - {series: 'twinblk_backup_age_seconds{instance="hourly",volume="none"}', values: Inf+0x60}
      - {series: 'twinblk_backup_age_seconds{instance="hourly",volume="good"}', values: 0+60x60}
      - {series: 'twinblk_backup_age_seconds{instance="daily",volume="old"}', values: 7000+60x60}
    alert_rule_test:
      - alertname: TwinblkBackupOverdue
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: hourly, volume: old, severity: warning}
            exp_annotations: {summary: "The volume has no backup from the last two intervals of its schedule."}
          - exp_labels: {instance: hourly, volume: none, severity: warning}
            exp_annotations: {summary: "The volume has no backup from the last two intervals of its schedule."}
  - interval: 1m
    input_series:
      - {series: 'twinblk_backup_failed{instance="good",volume="bad"}', values: 1x60}
      - {series: 'twinblk_backup_failed{instance="good",volume="good"}', values: 0x40 1x20}
      - {series: 'twinblk_backup_volumes{instance="good"}', values: 2x60}
      - {series: 'twinblk_backup_volumes{instance="bad"}', values: 0x60}
    alert_rule_test:
      - alertname: TwinblkBackupFailing
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: good, volume: bad, severity: warning}
            exp_annotations: {summary: "A backup schedule cannot back up or prune a volume, or selects none."}
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A backup schedule cannot back up or prune a volume, or selects none."}
