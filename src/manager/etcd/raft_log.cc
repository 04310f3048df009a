#include "manager/etcd/raft_log.h"

#include <array>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <set>
#include <span>
#include <string>

#include "base/checksum.h"
#include "base/types.h"
#include "io/file_descriptor.h"
#include "proto/etcd_startup.pb.h"

namespace twinblk {
namespace {

using etcd::v1::WalRecord;

constexpr std::uint64_t kMaxRecordBytes = 64 * kMiB;

// A frame is a little-endian 64-bit word and a record. The word's low 56 bits are the record's
// size, and bits 56 to 58 the size of the padding after it. A zero word ends the file.
bool read_record(std::istream& file, WalRecord& record) {
  std::array<unsigned char, 8> header{};
  file.read(reinterpret_cast<char*>(header.data()), header.size());
  const std::uint64_t word = boost::endian::load_little_u64(header.data());
  const std::uint64_t size_bytes = word & ((std::uint64_t{1} << 56) - 1);
  if (!file || size_bytes == 0 || size_bytes > kMaxRecordBytes) {
    return false;
  }
  std::string bytes(size_bytes + ((word >> 56) & 7), '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(bytes.size()));
  return file && record.ParseFromArray(bytes.data(), static_cast<int>(size_bytes));
}

// Returns false if the file has a damaged record.
bool scan_file(std::istream& file, RaftLogPosition& position) {
  std::uint32_t checksum = 0;
  WalRecord record;
  while (read_record(file, record)) {
    checksum = record.type() == WalRecord::CHECKSUM
                   ? record.checksum()
                   : compute_crc32c(std::as_bytes(std::span(record.data())), checksum);
    if (checksum != record.checksum()) {
      return false;
    }
    etcd::v1::WalEntry entry;
    etcd::v1::WalSnapshot snapshot;
    if (record.type() == WalRecord::ENTRY && entry.ParseFromString(record.data())) {
      position = {entry.term(), entry.index()};
    } else if (record.type() == WalRecord::SNAPSHOT && snapshot.ParseFromString(record.data())) {
      position = std::max(position, {snapshot.term(), snapshot.index()});
    }
  }
  return true;
}

}  // namespace

Result<RaftLogPosition> read_raft_log_position(const std::filesystem::path& etcd_directory) {
  const std::filesystem::path wal_directory = etcd_directory / "member" / "wal";
  std::error_code error;
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(wal_directory, error)) {
    if (entry.path().extension() == ".wal") {
      paths.insert(entry.path());
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_file_error("list", wal_directory.string(), error.value());
  }
  RaftLogPosition position;
  for (const std::filesystem::path& path : paths) {
    std::ifstream file(path, std::ios::binary);
    if (!file) {
      return make_file_error("open", path.string());
    }
    if (!scan_file(file, position)) {
      break;
    }
  }
  return position;
}

}  // namespace twinblk
