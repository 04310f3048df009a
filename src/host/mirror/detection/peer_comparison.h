#pragma once

// Decides whether a peer that lags is slow, by sending it and other partners the same probes at the
// same time. A queue in this host delays all of them, and the records' own backlog none.

#include <optional>
#include <string>
#include <vector>

#include "host/mirror/detection/peer.h"

namespace twinblk {

// The probes of one peer. Each is sent shortly after the response to the previous one.
struct PeerMeasurement {
  void record_probe(Duration round_trip, const PeerState& state, TimePoint now);
  // The mean round trip, weighted by time, so that a stall counts as it would for a steady writer.
  Duration compute_link_delay() const;
  Duration compute_device_latency() const;
  bool has_slow_link() const;

  std::string host;
  bool is_local = false;
  bool has_failed = false;
  Duration total_duration{};
  // These two are of the probes with a long round trip.
  Duration late_duration{};
  int late_probe_count = 0;
  double squared_round_trip_sum_s = 0;
  Duration write_latency_sum{};
  int probe_count = 0;
  Duration peak_scheduling_delay{};
  int backlog_probe_count = 0;  // Those that found the device working on a backlog.
  std::optional<std::uint32_t> first_overtaken_write_count;
  std::uint32_t overtaken_write_count = 0;  // Since the first probe.
};

struct Comparison {
  PeerMeasurement suspect;
  // The other copy of a volume that waited for the suspect. Its device stores the same records, so
  // it shows what an idle candidate's device would take under that load.
  PeerMeasurement other_copy;
  std::vector<PeerMeasurement> candidates;
};

struct ComparisonVerdict {
  std::optional<Slowness> slowness;  // Without its time.
  // False if a load may explain the slowness, or the difference is small. Only a full measurement
  // then counts.
  bool is_conclusive = true;
};

// It performs no I/O.
ComparisonVerdict judge_comparison(const Comparison& comparison, const std::string& local_host);

// Takes one to four seconds, on connections of its own. The peers outlive the result.
Future<std::optional<Slowness>> compare_peers(PeerContext& context, Peer& suspect, Peer& other_copy,
                                              std::vector<Peer*> candidates);

}  // namespace twinblk
