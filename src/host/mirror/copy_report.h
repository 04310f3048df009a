#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <string>

#include "base/types.h"
#include "proto/mirror.pb.h"

namespace twinblk {

using SequenceSet = boost::icl::interval_set<std::uint64_t>;

SequenceSet make_sequence_set(SequenceRange range);

// The highest sequence S such that `sequences` has everything above `start` through S.
Sequence find_prefix_end(const SequenceSet& sequences, Sequence start);

// One host's answer to an InspectCopyRequest.
struct CopyReport {
  proto::CopyReport body;
  TimePoint receive_time;

  // The fragment's durable records, including damaged ones.
  SequenceSet get_stored_records(Epoch epoch) const;
  SequenceSet get_intact_records(Epoch epoch) const;
  // The host has evidence that the fragment's records through this one were committed.
  Sequence get_committed_sequence(Epoch epoch) const;
};

using CopyReports = std::map<std::string, CopyReport>;  // By host.

}  // namespace twinblk
