#pragma once

// Conversions between log records and the messages of the mirror protocol.

#include "base/status.h"
#include "host/log/format/record.h"
#include "proto/mirror.pb.h"
#include "rpc/message.h"

namespace twinblk {

template <typename Request>
void set_record_key(Request& request, const RecordKey& key) {
  request.set_volume_id(to_integer(key.volume_id));
  request.set_epoch(to_integer(key.epoch));
  request.set_sequence(to_integer(key.sequence));
}

template <typename Request>
RecordKey get_record_key(const Request& request) {
  return {VolumeId{request.volume_id()}, Epoch{request.epoch()}, Sequence{request.sequence()}};
}

// Checks the limits of a header that came from the network.
Status validate_record_header(const RecordHeader& header);

// Validates the answer to a request for up to `max_record_count` records.
Result<std::vector<RecordHeader>> decode_record_list(const proto::ListRecordsResponse& body,
                                                     std::uint64_t max_record_count);

Message<proto::RepairRecordRequest> encode_record(const Record& record, Epoch lease_epoch);

// Validates the header and verifies the checksums.
Result<Record> decode_record(const Message<proto::RepairRecordRequest>& message);

// Verifies that the payload has `block_count` blocks with these checksums.
Result<BlockData> decode_block_data(const google::protobuf::RepeatedField<std::uint32_t>& checksums,
                                    const BufferList& payload, std::uint64_t block_count,
                                    std::uint32_t key_id);

}  // namespace twinblk
