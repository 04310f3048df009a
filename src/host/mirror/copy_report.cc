#include "host/mirror/copy_report.h"

namespace twinblk {

SequenceSet make_sequence_set(SequenceRange range) {
  SequenceSet sequences;
  if (!range.is_empty()) {
    sequences.add(
        SequenceSet::interval_type::closed(to_integer(range.first), to_integer(range.last)));
  }
  return sequences;
}

Sequence find_prefix_end(const SequenceSet& sequences, Sequence start) {
  const auto interval = sequences.find(to_integer(start) + 1);
  return interval == sequences.end() ? start : Sequence{boost::icl::last(*interval)};
}

SequenceSet CopyReport::get_stored_records(Epoch epoch) const {
  SequenceSet sequences;
  for (const auto& fragment : body.fragments()) {
    if (Epoch{fragment.epoch()} == epoch) {
      for (const auto& range : fragment.ranges()) {
        sequences += make_sequence_set({Sequence{range.first()}, Sequence{range.last()}});
      }
    }
  }
  return sequences;
}

SequenceSet CopyReport::get_intact_records(Epoch epoch) const {
  SequenceSet sequences = get_stored_records(epoch);
  for (const auto& fragment : body.fragments()) {
    if (Epoch{fragment.epoch()} == epoch) {
      for (const std::uint64_t sequence : fragment.damaged()) {
        sequences.subtract(sequence);
      }
    }
  }
  return sequences;
}

Sequence CopyReport::get_committed_sequence(Epoch epoch) const {
  for (const auto& fragment : body.fragments()) {
    if (Epoch{fragment.epoch()} == epoch) {
      return Sequence{fragment.committed_sequence()};
    }
  }
  return {};
}

}  // namespace twinblk
