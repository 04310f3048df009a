#include "host/migration/migration_link.h"

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(20);

}  // namespace

const std::string& MigrationLink::get_peer_host() const {
  const proto::Migration& migration = metadata_.get_record().migration();
  return migration.source() == context_.identity.host() ? migration.destination()
                                                        : migration.source();
}

bool MigrationLink::should_forward_reads() const {
  return metadata_.get_local_generation() == 0 && metadata_.get_local_export_id() != 0;
}

Future<Result<Message<proto::ForwardReadResponse>>> MigrationLink::forward_read(
    ByteRange range, bool is_block_status) const {
  const BlockRange blocks = get_covering_blocks(range);
  proto::ForwardReadRequest request;
  request.set_first_block(blocks.first);
  request.set_block_count(blocks.count);
  request.set_head_padding_bytes(static_cast<std::uint32_t>(range.offset % kBlockSize));
  request.set_tail_padding_bytes(static_cast<std::uint32_t>(
      blocks.get_size_bytes() - range.size_bytes - request.head_padding_bytes()));
  request.set_is_block_status(is_block_status);
  const CallOptions options{.timeout = kForwardTimeout,
                            .channel = Channel::kSmallWrites,
                            .waits_while_peer_answers = true};
  auto response = call<proto::ForwardReadResponse>(std::move(request), options);
  while (!response.is_ready() && should_forward_reads()) {
    Future<> changed = metadata_.wait_for_change();
    co_await wait_for_any(response, changed);
  }
  if (response.is_ready()) {
    const ErrorCode code = response.get_value().get_status().get_code();
    // The source can still take the volume back from a destination that cannot reach the copies.
    const bool is_refused = code == ErrorCode::kRefused &&
                            get_peer_host() == metadata_.get_record().migration().source();
    if (code == ErrorCode::kOk || is_refused || code == ErrorCode::kCorruption) {
      COUNT_PROBE("migration.read_forwarded");
      co_return response.take_value();
    }
    const std::uint64_t epoch = metadata_.get_record().epoch();
    // A migration completes without a new epoch, and the read must fail before its export ends.
    Future<> timer = context_.loop.sleep_for(kRetryInterval);
    while (!timer.is_ready() && metadata_.get_record().epoch() == epoch && should_forward_reads()) {
      Future<> changed = metadata_.wait_for_change();
      co_await wait_for_any(timer, changed);
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "host={} did not serve the read", get_peer_host());
}

Future<Result<BufferList>> MigrationLink::read_blocks(ByteRange range) const {
  const BlockRange blocks = get_covering_blocks(range);
  auto response = co_await forward_read(range, /*is_block_status=*/false);
  CO_RETURN_IF_ERROR(response);
  if (get_total_size(response->payload) != blocks.get_size_bytes()) {
    co_return make_error(ErrorCode::kCorruption,
                         "host={} returned size_bytes={} for block_count={}", get_peer_host(),
                         get_total_size(response->payload), blocks.count);
  }
  co_return std::move(response->payload);
}

Future<Result<std::vector<BlockRange>>> MigrationLink::find_allocated_ranges(
    ByteRange range) const {
  const BlockRange blocks = get_covering_blocks(range);
  const auto response = co_await forward_read(range, /*is_block_status=*/true);
  CO_RETURN_IF_ERROR(response);
  const proto::ForwardReadResponse& body = response->body;
  std::vector<BlockRange> ranges;
  std::uint64_t previous_end = blocks.first;
  for (int index = 0; index < body.first_blocks_size(); ++index) {
    const BlockRange part{body.first_blocks(index),
                          index < body.block_counts_size() ? body.block_counts(index) : 0};
    if (part.first < previous_end || part.first >= blocks.get_end() || part.count == 0 ||
        part.count > blocks.get_end() - part.first) {
      co_return make_error(ErrorCode::kCorruption, "host={} returned a malformed block status",
                           get_peer_host());
    }
    previous_end = part.get_end();
    ranges.push_back(part);
  }
  co_return ranges;
}

}  // namespace twinblk
