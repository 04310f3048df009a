#include "host/mirror/record_messages.h"

namespace twinblk {

Status validate_record_header(const RecordHeader& header) {
  constexpr std::uint64_t kMaxBlockCount = kMaxVolumeSizeBytes / kBlockSize;
  const std::uint64_t limit = header.is_zero ? kMaxRecordZeroBlocks : kMaxRecordDataBlocks;
  if (header.range.count == 0 || header.range.count > limit ||
      header.range.first > kMaxBlockCount - header.range.count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a record cannot have first_block={} and block_count={}", header.range.first,
                      header.range.count);
  }
  return {};
}

Message<proto::RepairRecordRequest> encode_record(const Record& record, Epoch lease_epoch) {
  Message<proto::RepairRecordRequest> message;
  set_record_key(message.body, record.key);
  message.body.set_lease_epoch(to_integer(lease_epoch));
  message.body.set_first_block(record.header.range.first);
  message.body.set_block_count(record.header.range.count);
  message.body.set_is_zero(record.header.is_zero);
  message.body.set_key_id(record.header.key_id);
  if (!record.header.is_zero) {
    message.body.mutable_checksums()->Add(record.data.checksums.begin(),
                                          record.data.checksums.end());
    message.payload.push_back(record.data.bytes);
  }
  return message;
}

Result<Record> decode_record(const Message<proto::RepairRecordRequest>& message) {
  const proto::RepairRecordRequest& body = message.body;
  const RecordHeader header{
      {body.first_block(), body.block_count()}, body.is_zero(), body.key_id()};
  RETURN_IF_ERROR(validate_record_header(header));
  Result<BlockData> data = decode_block_data(
      body.checksums(), message.payload, header.is_zero ? 0 : header.range.count, header.key_id);
  RETURN_IF_ERROR(data);
  return Record{get_record_key(body), header, std::move(*data)};
}

Result<std::vector<RecordHeader>> decode_record_list(const proto::ListRecordsResponse& body,
                                                     std::uint64_t max_record_count) {
  const int count = body.first_blocks_size();
  if (count == 0 || static_cast<std::uint64_t>(count) > max_record_count ||
      body.block_counts_size() != count || body.zero_flags_size() != count ||
      body.key_ids_size() != count) {
    return make_error(ErrorCode::kInvalidArgument, "malformed list of record_count={}", count);
  }
  std::vector<RecordHeader> headers;
  headers.reserve(static_cast<std::size_t>(count));
  for (int index = 0; index < count; ++index) {
    headers.push_back({{body.first_blocks(index), body.block_counts(index)},
                       body.zero_flags(index),
                       body.key_ids(index)});
    RETURN_IF_ERROR(validate_record_header(headers.back()));
  }
  return headers;
}

Result<BlockData> decode_block_data(const google::protobuf::RepeatedField<std::uint32_t>& checksums,
                                    const BufferList& payload, std::uint64_t block_count,
                                    std::uint32_t key_id) {
  BlockData data{concatenate_buffers(payload), {checksums.begin(), checksums.end()}, key_id};
  if (data.checksums.size() != block_count) {
    return make_error(ErrorCode::kInvalidArgument, "checksum_count={} differs from block_count={}",
                      data.checksums.size(), block_count);
  }
  RETURN_IF_ERROR(data.verify_checksums());
  return data;
}

}  // namespace twinblk
