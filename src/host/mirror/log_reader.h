#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "host/log/format/record.h"
#include "host/mirror/copy_client.h"
#include "proto/metadata.pb.h"

namespace twinblk {

namespace qos {
class LinkMonitor;
}

// Reads a volume's records from whichever copy has them, preferring the local one and those that
// have not failed recently. Each method tries every copy once. It fails with kCorruption if every
// copy reports a device error or corruption, and with kUnavailable otherwise. Calls wait
// in the shard's CopyCallWindows, where only a stall of the copy times them out.
class LogReader {
 public:
  // A silent copy costs a read this long when there is another copy to try.
  static constexpr Duration kFailoverTimeout = std::chrono::milliseconds(200);

  // `record` is consulted at each call and outlives the reader.
  LogReader(const CopyClient& client, const proto::VolumeRecord& record)
      : client_(client), record_(record) {}

  // Returns the headers of a non-empty prefix of `sequences`.
  Future<Result<std::vector<RecordHeader>>> list_records(SequenceRange sequences);
  // `range` is in volume blocks and inside the data record.
  Future<Result<BlockData>> read_blocks(Sequence sequence, BlockRange range);
  // The same for a backlog, whose reads must not delay guests. It fails with kIoError instead of
  // kCorruption if a copy reports a device error, which may be transient.
  Future<Result<BlockData>> read_blocks_in_background(Sequence sequence, BlockRange range) {
    return read_blocks(sequence, range, CopyCallKind::kBackground);
  }
  // Copies these records of one fragment to `host`, newest first, because destage removes the
  // oldest meanwhile. Records at or below `trim_sequence`, which may rise, are skipped.
  // With `link`, it keeps to the share of re-mirroring while that link is saturated.
  Future<Status> copy_records(Epoch epoch, SequenceSet sequences, std::string host,
                              const Sequence& trim_sequence, qos::LinkMonitor* link = nullptr);
  // The data that copy_records() has stored since the previous call.
  std::uint64_t take_copied_bytes() { return std::exchange(copied_bytes_, 0); }

  // Nothing unless this host has a copy of the record's fragment and has not failed recently.
  std::optional<RecordKey> find_local_key(Sequence sequence) const;
  // Applies WriteLog::read_records() to such keys. Returns no element if the local copy is late.
  Future<std::vector<BlockData>> read_local_records(std::vector<RecordKey> keys,
                                                    std::uint64_t paid_io_count);

  // `host` is tried last for a while.
  void record_failure(const std::string& host);
  // Those of `hosts` that have no report are tried last for a while.
  void record_silent_hosts(const std::set<std::string>& hosts, const CopyReports& reports);

 private:
  std::vector<std::string> order_copies(const proto::Fragment& fragment, Sequence sequence) const;
  // `request` and `call` outlive the Future.
  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call_copy(const std::string& host,
                                              const Message<Request>& request, CopyCallKind kind,
                                              CopyCallWindow::Call& call);
  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call_any_copy(Sequence sequence, Message<Request> request,
                                                  CopyCallKind kind, std::uint64_t paid_io_count);
  Future<Result<BlockData>> read_blocks(Sequence sequence, BlockRange range, CopyCallKind kind);
  Future<Result<BlockData>> read_from_any_copy(Sequence sequence, BlockRange range);
  Future<Result<BlockData>> wait_for_local_read(Sequence sequence, BlockRange range,
                                                Future<Result<BlockData>> read,
                                                Semaphore::Permit permit);
  Future<Status> copy_range(Epoch epoch, SequenceRange range, const std::string& host,
                            qos::LinkMonitor* link);
  Future<Status> copy_record(RecordKey key, RecordHeader header, const std::string& host);

  const CopyClient& client_;
  const proto::VolumeRecord& record_;
  std::map<std::string, TimePoint> failure_times_;
  std::uint64_t copied_bytes_ = 0;
  // Bounds this volume's reads that another volume's can wait behind.
  Semaphore guest_paid_ios_{CopyCallWindow::get_max_paid_io_count(CopyCallKind::kGuestRead)};
};

}  // namespace twinblk
