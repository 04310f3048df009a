#pragma once

#include <map>
#include <string>
#include <vector>

#include "app/bench/benchmark.h"
#include "app/cli/output.h"
#include "manager/api/admin_client.h"

namespace twinblk {

// The temporary volumes of one benchmark run on a cluster.
class BenchmarkVolumes {
 public:
  // `timeout` applies to each call to the cluster.
  BenchmarkVolumes(AdminClient client, Duration timeout)
      : client_(std::move(client)), timeout_(timeout) {}

  // Creates and attaches options.volumes under unique names, and sets their URIs. An empty
  // `measured_host` selects the first host that is up.
  Status create_volumes(BenchmarkOptions& options, std::string measured_host);
  // Also call it after create_volumes() has failed.
  Status delete_volumes();

  // Call it at the start and at the end of the measured interval.
  void sample_counters();
  // Summarizes the change of the hosts' counters between the samples; null if one has failed.
  Json summarize_counters() const;

 private:
  Result<std::vector<std::string>> list_running_hosts();
  Status create_volume(BenchmarkVolume& volume, const std::string& host);

  AdminClient client_;
  Duration timeout_;
  std::string measured_host_;
  std::map<std::string, VolumeGroup> groups_;  // By volume name.
  std::vector<std::vector<admin::v1::Volume>> samples_;
};

}  // namespace twinblk
