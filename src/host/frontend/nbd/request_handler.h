#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/frontend/block_volume.h"
#include "host/frontend/nbd/handshake.h"
#include "host/frontend/nbd/protocol.h"
#include "host/frontend/overwrite_tracker.h"
#include "io/net/network.h"

namespace twinblk::nbd {

struct Request {
  bool is_modification() const {
    return header.type == kCommandWrite || header.type == kCommandTrim ||
           header.type == kCommandWriteZeroes;
  }
  ByteRange get_accessed_range() const {
    return validation.is_ok() && header.type != kCommandFlush
               ? ByteRange{header.offset, header.length}
               : ByteRange();
  }

  RequestHeader header;
  Status validation;  // If it is an error, the request is only answered with it.
  Buffer data;        // The payload of a valid write.
  // Both are held until the reply has left the process or is part of a small backlog.
  Semaphore::Permit connection_permit;
  Semaphore::Permit volume_permit;
};

// How block status is answered for one metadata context.
struct MetaContext {
  std::uint32_t id = 0;
  Future<Result<std::vector<ByteRange>>> (BlockVolume::*find_ranges)(ByteRange) = nullptr;
  std::uint32_t range_flags = 0;
  std::uint32_t gap_flags = 0;
};

// Validates, executes and answers the requests of one connection in the transmission phase.
class RequestHandler {
 public:
  // The arguments must outlive the handler.
  RequestHandler(Stream& stream, BlockVolume& volume, OverwriteTracker& overwrites,
                 const std::string& export_name, SessionOptions options,
                 std::function<void()> on_modification_end)
      : stream_(stream),
        volume_(volume),
        overwrites_(overwrites),
        export_name_(export_name),
        options_(options),
        on_modification_end_(std::move(on_modification_end)) {}
  RequestHandler(const RequestHandler&) = delete;
  RequestHandler& operator=(const RequestHandler&) = delete;
  ~RequestHandler();

  // Returns kNoSpace for a write past the end of the volume, kUnsupported for one to a read-only
  // volume, and kInvalidArgument for other faults.
  Status validate_request(const RequestHeader& header, std::uint64_t size_bytes) const;

  // The memory that a valid request's payload or reply can occupy.
  static std::uint64_t get_buffer_bytes(const RequestHeader& header);

  // Submits the request to the volume before it returns. Destroying the handler cancels the reply.
  void start_request(Request&& request);

  // Answers a valid read with at most `part_bytes` of it in memory until `volume_permit` is ready.
  // No other request may be in progress. An error means that the reply is incomplete, so the
  // connection must be closed.
  Future<Status> send_read_in_parts(Request request, std::uint64_t part_bytes,
                                    Future<Semaphore::Permit> volume_permit);

  // True while the volume has not completed a submitted modification.
  bool is_modifying() const { return !modifications_.empty(); }
  // Completes when is_modifying() next becomes false.
  Future<> wait_for_modifications() { return modifications_finished_.wait(); }
  // Drops what the volume has not admitted of the modifications that overlap `range`. Returns true
  // while one of those has not completed.
  bool cancel_modifications(ByteRange range);
  // Returns to the volume's budget what the requests with unsent replies hold.
  void release_volume_permits();

 private:
  using ExtentResult = Result<std::vector<ExtentDescriptor>>;

  static constexpr std::uint64_t kMinStatusSliceBytes = 64 * kMiB;

  struct UnsentReply : internal::ListHook {
    Request request;
  };

  // A write, trim or zero request that the volume has not completed. It needs no coroutine.
  struct Modification final : Continuation, Pooled {
    Modification(RequestHandler& owner, Request&& submitted);
    void resume() override;

    RequestHandler& handler;
    Request request;
    Future<Status> result;
    bool is_cancelled = false;
    boost::intrusive::list_member_hook<> hook;
  };

  void finish_modification(Modification& modification);
  Future<> execute_query(Request request);
  // Keeps the permits while the connection has a large backlog.
  void release_request(Request&& request);
  Future<> hold_until_sent(Request request);
  Future<ExtentResult> find_first_extent(MetaContext context, ByteRange range);
  Future<ExtentResult> find_extents(MetaContext context, ByteRange range);
  Future<Status> report_block_status(RequestHeader header);
  void send_read_header(const RequestHeader& header);
  void send_read_data(ByteRange range, BufferList data);
  void send_error(const RequestHeader& header, const Status& error);

  Stream& stream_;
  BlockVolume& volume_;
  OverwriteTracker& overwrites_;
  const std::string& export_name_;
  const SessionOptions options_;
  const bool is_read_only_ = volume_.is_read_only();
  const std::function<void()> on_modification_end_;
  std::uint64_t error_count_ = 0;
  std::uint64_t status_slice_bytes_ = kMinStatusSliceBytes;
  boost::intrusive::list<
      Modification, boost::intrusive::member_hook<
                        Modification, boost::intrusive::list_member_hook<>, &Modification::hook>>
      modifications_;  // Owns them.
  Condition modifications_finished_;
  internal::IntrusiveList<UnsentReply> unsent_replies_;
  TaskSet tasks_;
};

}  // namespace twinblk::nbd
