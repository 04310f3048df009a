#include "app/transfer/qcow2_check.h"

#include <algorithm>
#include <bit>

// The layout is that of docs/interop/qcow2.txt in QEMU's source.

namespace twinblk {
namespace {

constexpr std::uint64_t kOffsetMask = 0x00ff'ffff'ffff'fe00;
constexpr std::uint64_t kCompressedFlag = std::uint64_t{1} << 62;
constexpr std::uint64_t kZeroFlag = 1;
constexpr std::uint64_t kCorruptFeature = 2;
constexpr std::uint64_t kExtendedEntryFeature = 16;
constexpr std::uint64_t kSectorSize = 512;
constexpr std::uint64_t kSubclusterCount = 32;
constexpr std::uint64_t kMaxL1TableBytes = 32 * kMiB;

std::uint64_t read_big_endian(std::string_view bytes, std::size_t offset, std::size_t size_bytes) {
  std::uint64_t value = 0;
  for (const char byte : bytes.substr(offset, size_bytes)) {
    value = value << 8 | static_cast<unsigned char>(byte);
  }
  return value;
}

class Qcow2Checker {
 public:
  Qcow2Checker(DiskImage& file, const std::string& path) : file_(file), path_(path) {}

  Status check_image() {
    const Result<std::string> header = read_range(0, 80);
    RETURN_IF_ERROR(header);
    const bool has_features = read_big_endian(*header, 4, 4) >= 3;
    const std::uint64_t features = has_features ? read_big_endian(*header, 72, 8) : 0;
    cluster_bits_ = read_big_endian(*header, 20, 4);
    disk_bytes_ = read_big_endian(*header, 24, 8);
    entry_bytes_ = (features & kExtendedEntryFeature) != 0 ? 16 : 8;
    const std::uint64_t l1_bytes = 8 * read_big_endian(*header, 36, 4);
    if ((features & kCorruptFeature) != 0 || cluster_bits_ < 9 || cluster_bits_ > 21 ||
        l1_bytes > kMaxL1TableBytes) {
      return make_error(ErrorCode::kCorruption, "{} is a corrupt qcow2 image; see `qemu-img check`",
                        path_);
    }
    const Result<std::string> l1_table = read_range(read_big_endian(*header, 40, 8), l1_bytes);
    RETURN_IF_ERROR(l1_table);
    const std::uint64_t table_span_bytes = get_cluster_bytes() / entry_bytes_ << cluster_bits_;
    for (std::uint64_t index = 0; 8 * index < l1_bytes && index * table_span_bytes < disk_bytes_;
         ++index) {
      if (const std::uint64_t offset = read_big_endian(*l1_table, 8 * index, 8) & kOffsetMask) {
        RETURN_IF_ERROR(check_l2_table(offset, index * table_span_bytes));
      }
    }
    return {};
  }

 private:
  std::uint64_t get_cluster_bytes() const { return std::uint64_t{1} << cluster_bits_; }

  Status require_range(std::uint64_t offset, std::uint64_t size_bytes) const {
    const std::uint64_t file_bytes = file_.get_size_bytes();
    if (size_bytes > 0 && (offset > file_bytes || size_bytes > file_bytes - offset)) {
      return make_error(ErrorCode::kCorruption,
                        "{} is truncated: it has size_bytes={}, but its qcow2 tables name {} bytes "
                        "at offset={}",
                        path_, file_bytes, size_bytes, offset);
    }
    return {};
  }

  Result<std::string> read_range(std::uint64_t offset, std::uint64_t size_bytes) {
    RETURN_IF_ERROR(require_range(offset, size_bytes));
    std::string bytes(size_bytes, '\0');
    RETURN_IF_ERROR(file_.read_bytes(offset, bytes));
    return bytes;
  }

  Status check_l2_table(std::uint64_t table_offset, std::uint64_t disk_offset) {
    const Result<std::string> table = read_range(table_offset, get_cluster_bytes());
    RETURN_IF_ERROR(table);
    for (std::size_t offset = 0; offset < table->size() && disk_offset < disk_bytes_;
         offset += entry_bytes_, disk_offset += get_cluster_bytes()) {
      RETURN_IF_ERROR(check_cluster(std::string_view(*table).substr(offset, entry_bytes_),
                                    disk_bytes_ - disk_offset));
    }
    return {};
  }

  Status check_cluster(std::string_view entry, std::uint64_t remaining_bytes) const {
    const std::uint64_t descriptor = read_big_endian(entry, 0, 8);
    if ((descriptor & kCompressedFlag) != 0) {
      // The length is in sectors, and the file may end within the last one.
      const std::uint64_t offset_bits = 62 - (cluster_bits_ - 8);
      const std::uint64_t offset = descriptor & ((std::uint64_t{1} << offset_bits) - 1);
      const std::uint64_t later_sector_count = (descriptor & (kCompressedFlag - 1)) >> offset_bits;
      return require_range(
          std::max(offset, (offset / kSectorSize + later_sector_count) * kSectorSize), 1);
    }
    std::uint64_t data_bytes = (descriptor & kZeroFlag) != 0 ? 0 : get_cluster_bytes();
    if (entry_bytes_ > 8) {
      const auto subcluster_count = std::bit_width(read_big_endian(entry, 12, 4));
      data_bytes =
          static_cast<std::uint64_t>(subcluster_count) * (get_cluster_bytes() / kSubclusterCount);
    }
    const std::uint64_t offset = descriptor & kOffsetMask;
    return require_range(offset, offset == 0 ? 0 : std::min(data_bytes, remaining_bytes));
  }

  DiskImage& file_;
  const std::string& path_;
  std::uint64_t cluster_bits_ = 0;
  std::uint64_t disk_bytes_ = 0;
  std::uint64_t entry_bytes_ = 0;  // Of an L2 table.
};

}  // namespace

Status check_qcow2_extents(DiskImage& file, const std::string& path) {
  return Qcow2Checker(file, path).check_image();
}

}  // namespace twinblk
