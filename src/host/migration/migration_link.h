#pragma once

#include <optional>
#include <string>
#include <vector>

#include "host/volume/volume_metadata.h"
#include "proto/migration.pb.h"

namespace twinblk {

// Calls the other host of a volume's migration. It has no state of its own.
class MigrationLink {
 public:
  // How long the attached host lets a forwarded read wait for the lease.
  static constexpr Duration kForwardTimeout = std::chrono::seconds(2);

  MigrationLink(ShardContext& context, VolumeMetadata& metadata)
      : context_(context), metadata_(metadata) {}

  const std::string& get_peer_host() const;

  // Sets the request's key.
  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call(Request request, CallOptions options) const {
    const proto::VolumeRecord& record = metadata_.get_record();
    request.mutable_key()->set_volume_id(record.id());
    request.mutable_key()->set_migration_id(record.migration().id());
    const std::optional<Endpoint> endpoint =
        context_.transport.directory.find_endpoint(get_peer_host(), record.shard_key());
    if (!endpoint) {
      return Future<Result<Message<Response>>>::make_ready(
          make_error(ErrorCode::kUnavailable, "host={} has no known address", get_peer_host()));
    }
    return context_.transport.rpc_client.call<Response>(*endpoint, request, options);
  }

  // True if this host exports the volume and the other one has the attachment.
  bool should_forward_reads() const;
  // These make one attempt, which the other host answers under its read lease (I6). They fail with
  // kUnavailable, after a delay, if the caller should decide again where to read. The results are
  // those of the blocks that cover `range`.
  Future<Result<BufferList>> read_blocks(ByteRange range) const;
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(ByteRange range) const;

 private:
  Future<Result<Message<proto::ForwardReadResponse>>> forward_read(ByteRange range,
                                                                   bool is_block_status) const;

  ShardContext& context_;
  VolumeMetadata& metadata_;
};

}  // namespace twinblk
