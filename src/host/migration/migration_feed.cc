#include "host/migration/migration_feed.h"

#include <algorithm>
#include <utility>

#include "base/paid_io.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kMaxHeadersPerResponse = 8192;
constexpr std::uint64_t kMaxHotBytesPerResponse = 256 * kKiB;
// A destination that falls further behind, and behind the trim point, starts again.
constexpr std::size_t kMaxRetainedHeaders = 1 << 18;

}  // namespace

MigrationFeed::MigrationFeed(LeaseScope& scope, VolumeContents& contents, HotSet hot_set,
                             std::uint64_t stream_id)
    : scope_(scope),
      index_(contents.get_index()),
      stream_id_(stream_id),
      last_transfer_time_(scope.context.loop.get_time()),
      sender_(scope.context.loop, contents, hot_set,
              scope.metadata.get_record().parent().block_count()) {}

Sequence MigrationFeed::get_first_retained_sequence() const {
  return index_.get_committed_sequence() + 1 - retained_headers_.size();
}

void MigrationFeed::record_commit(const RecordHeader& header) {
  sender_.record_write(header.range);
  retained_headers_.push_back(header);
  if (retained_headers_.size() > kMaxRetainedHeaders) {
    retained_headers_.pop_front();
  }
}

bool MigrationFeed::fill_response(const proto::PullChangesRequest& request,
                                  Message<proto::PullChangesResponse>& response) {
  const Sequence committed = index_.get_committed_sequence();
  const Sequence applied{request.applied_sequence()};
  while (!retained_headers_.empty() && get_first_retained_sequence() <= applied) {
    retained_headers_.pop_front();
  }
  const Sequence first_retained = get_first_retained_sequence();
  const Sequence first_untrimmed = index_.get_trim_sequence() + 1;
  const bool can_continue =
      applied <= committed && applied + 1 >= std::min(first_retained, first_untrimmed);
  const Sequence first = can_continue ? applied + 1 : first_untrimmed;
  const Sequence last = std::min(committed, first + kMaxHeadersPerResponse - 1);

  proto::PullChangesResponse& body = response.body;
  body.set_trim_sequence(to_integer(index_.get_trim_sequence()));
  encode_root_anchor(scope_.metadata.get_root_anchor(), body);
  body.set_destaged_sequence(to_integer(index_.get_destaged_sequence()));
  body.set_committed_sequence(to_integer(committed));
  body.set_first_sequence(to_integer(first));
  for (Sequence sequence = first; sequence <= last; ++sequence) {
    const RecordHeader header = sequence >= first_retained
                                    ? retained_headers_[sequence - first_retained]
                                    : index_.get_header(sequence);
    body.add_first_blocks(header.range.first);
    body.add_block_counts(header.range.count);
    body.add_zero_flags(header.is_zero);
  }
  sender_.add_image_blocks(body);
  if (last == committed && !request.should_release() && sender_.has_ready_blocks()) {
    add_hot_blocks(request.window_bytes(), response);
  }
  body.set_is_hot_set_complete(sender_.is_complete());
  return last == committed;
}

// One response is in flight at a time. It is limited like the writes of a volume above its paid
// rate: by the windows of both shards, but never below that rate.
void MigrationFeed::add_hot_blocks(std::uint64_t destination_window_bytes,
                                   Message<proto::PullChangesResponse>& response) {
  const VolumeRate rate = scope_.metadata.get_rate();
  std::uint64_t window_bytes = kMaxHotBytesPerResponse;
  const std::uint64_t source_window_bytes =
      scope_.context.transport.local_service.claim_transfer_window(scope_.metadata.get_id(),
                                                                   rate.weight);
  for (const std::uint64_t limit_bytes : {source_window_bytes, destination_window_bytes}) {
    window_bytes = limit_bytes == 0 ? window_bytes : std::min(window_bytes, limit_bytes);
  }
  const TimePoint now = scope_.context.loop.get_time();
  const Duration interval = now - std::exchange(last_transfer_time_, now);
  const double paid_bytes = std::chrono::duration<double>(interval).count() *
                            static_cast<double>(rate.paid_iops * kPaidIoBytes);
  const double min_bytes = std::min<double>(paid_bytes, kMaxHotBytesPerResponse);
  sender_.add_blocks(response, std::max(window_bytes, static_cast<std::uint64_t>(min_bytes)));
}

}  // namespace twinblk
