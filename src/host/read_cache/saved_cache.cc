#include "host/read_cache/saved_cache.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <string>
#include <utility>

#include "base/checksum.h"
#include "base/probe.h"
#include "proto/saved_cache.pb.h"

namespace twinblk {
namespace {

using LittleUint32 = boost::endian::little_uint32_buf_t;
using Page = proto::SavedCachePage;

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::uint64_t kSetsPerPage = 512;
constexpr std::uint64_t kMaxPageBytes = 4 * kMiB;
// Upper bounds on the encodings.
constexpr std::uint64_t kSetOverheadBytes = 4;
constexpr std::uint64_t kTenantBytes = 80;
constexpr std::uint64_t kPageOverheadBytes = 128;

struct PageHeader {
  LittleUint32 checksum;  // Of the payload.
  LittleUint32 payload_size;
};

struct SavedEntry {
  LittleUint32 tag;
  LittleUint32 checksum;
  std::uint8_t way;
  std::uint8_t state;
};
static_assert(sizeof(SavedEntry) == 10);

std::uint64_t get_root_offset(const Device& device) {
  return (device.get_size_bytes() / kBlockSize - 1) * kBlockSize;
}

Buffer encode_page(const Page& page) {
  const std::string payload = page.SerializeAsString();
  const PageHeader header{LittleUint32(compute_crc32c(std::as_bytes(std::span(payload)))),
                          LittleUint32(static_cast<std::uint32_t>(payload.size()))};
  Buffer bytes = Buffer::allocate_zeroed(
      divide_rounding_up(sizeof(header) + payload.size(), kBlockSize) * kBlockSize);
  std::memcpy(bytes.get_mutable_bytes().data(), &header, sizeof(header));
  std::memcpy(bytes.get_mutable_bytes().data() + sizeof(header), payload.data(), payload.size());
  return bytes;
}

// Fails with kNotFound if the space holds something else.
Future<Result<Page>> read_page(Device& device, std::uint64_t offset, std::uint64_t size_bytes,
                               std::uint64_t format_id) {
  const Result<Buffer> bytes = co_await device.read(offset, size_bytes);
  CO_RETURN_IF_ERROR(bytes);
  PageHeader header{};
  std::memcpy(static_cast<void*>(&header), bytes->get_bytes().data(), sizeof(header));
  const auto payload = bytes->get_bytes().subspan(
      sizeof(header),
      std::min<std::uint64_t>(header.payload_size.value(), size_bytes - sizeof(header)));
  Page page;
  if (compute_crc32c(payload) != header.checksum.value() ||
      !page.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      page.format_id() != format_id) {
    co_return make_error(ErrorCode::kNotFound, "offset={} holds no page of a saved index", offset);
  }
  if (page.format_version() != kFormatVersion) {
    co_return make_error(ErrorCode::kUnsupported, "the index has format_version={}, expected {}",
                         page.format_version(), kFormatVersion);
  }
  co_return std::move(page);
}

Future<Status> write_buffer(Device& device, std::uint64_t offset, Buffer bytes,
                            Durability durability) {
  BufferList buffers;
  buffers.push_back(std::move(bytes));
  return device.write(offset, std::move(buffers), durability);
}

// Writes pages at ascending offsets. Each names the one before it, so they are read in reverse.
class PageWriter {
 public:
  PageWriter(Device& device, std::uint64_t offset, std::uint64_t format_id, std::uint64_t save_id)
      : device_(device), offset_(offset) {
    links_.set_format_version(kFormatVersion);
    links_.set_format_id(format_id);
    links_.set_save_id(save_id);
  }

  Future<Status> append_page(Page page) {
    page.MergeFrom(links_);
    Buffer bytes = encode_page(page);
    links_.set_next_offset(offset_);
    links_.set_next_size_bytes(static_cast<std::uint32_t>(bytes.get_size()));
    offset_ += bytes.get_size();
    return write_buffer(device_, links_.next_offset(), std::move(bytes), Durability::kVolatile);
  }

  // The sync also covers the cached blocks.
  Future<Status> write_root(Page root) {
    const Status status = co_await device_.sync();
    CO_RETURN_IF_ERROR(status);
    root.MergeFrom(links_);
    auto write =
        write_buffer(device_, get_root_offset(device_), encode_page(root), Durability::kSynced);
    co_return co_await write;
  }

 private:
  Device& device_;
  std::uint64_t offset_;
  Page links_;
};

Page encode_sets(const CacheState& cache, std::uint64_t first_set_index, std::uint64_t root_slot) {
  Page page;
  page.set_first_set_index(first_set_index);
  const std::uint64_t end = std::min(first_set_index + kSetsPerPage, cache.index.get_set_count());
  for (std::uint64_t set_index = first_set_index; set_index < end; ++set_index) {
    std::string& bytes = *page.add_sets();
    cache.index.visit_set(
        set_index, [&](TenantId tenant_id, std::uint64_t slot, const CacheSet::Entry& entry) {
          if (slot != root_slot && cache.kept_tenants.contains(tenant_id)) {
            const SavedEntry saved{LittleUint32(entry.tag), LittleUint32(entry.checksum),
                                   static_cast<std::uint8_t>(entry.way), entry.state};
            bytes.append(reinterpret_cast<const char*>(&saved), sizeof(saved));
          }
        });
  }
  return page;
}

Page encode_tenants(const CacheState& cache) {
  Page page;
  for (const auto& [tenant_id, kept] : cache.kept_tenants) {
    proto::SavedTenant& tenant = *page.add_tenants();
    tenant.set_tenant_id(to_integer(tenant_id));
    tenant.set_block_count(kept.volume_range.count);
    tenant.set_object_id(kept.stamp.object_id);
    tenant.set_partition_index(kept.stamp.partition_index);
    tenant.set_version(kept.stamp.version);
    tenant.set_sequence(to_integer(kept.stamp.sequence));
    tenant.set_weight(cache.index.get_shared_weight(tenant_id));
    if (const auto keys = cache.tenant_keys.find(tenant_id); keys != cache.tenant_keys.end()) {
      const std::span<const std::uint32_t> key_ids = keys->second.get_common_ids();
      tenant.mutable_key_ids()->Add(key_ids.begin(), key_ids.end());
    }
  }
  return page;
}

void restore_page(CacheState& cache, const Page& page) {
  for (const proto::SavedTenant& tenant : page.tenants()) {
    const TenantId tenant_id{tenant.tenant_id()};
    if (cache.index.restore_tenant(tenant_id)) {
      // A volume adopts its blocks when it opens, but an image only at a clone's first read.
      cache.index.set_saved_weight(tenant_id, tenant.weight());
      cache.index.record_activity(tenant_id, cache.loop.get_time());
      for (const std::uint32_t key_id : tenant.key_ids()) {
        cache.tenant_keys[tenant_id].add_common_id(key_id);
      }
      if (tenant.key_ids().empty()) {
        cache.tenant_keys[tenant_id].add_common_id(0);
      }
      cache.kept_tenants[tenant_id] = {
          {tenant.object_id(), tenant.partition_index(), tenant.version(),
           Sequence{tenant.sequence()}},
          {0, std::min(tenant.block_count(), kMaxVolumeSizeBytes / kBlockSize)}};
    }
  }
  std::uint64_t set_index = page.first_set_index();
  for (const std::string& bytes : page.sets()) {
    for (std::size_t offset = 0; offset + sizeof(SavedEntry) <= bytes.size();
         offset += sizeof(SavedEntry)) {
      SavedEntry saved{};
      std::memcpy(static_cast<void*>(&saved), bytes.data() + offset, sizeof(saved));
      cache.index.restore_entry(
          set_index, {saved.way, saved.tag.value(), saved.checksum.value(), saved.state});
    }
    ++set_index;
  }
}

}  // namespace

Future<Status> save_cache_index(CacheState& cache, Device& device, std::uint64_t format_id) {
  CacheIndex& index = cache.index;
  std::uint64_t entry_count = 0;
  for (auto& [tenant_id, kept] : cache.kept_tenants) {
    for (const BlockRange& range : std::exchange(kept.stale_ranges, {})) {
      co_await remove_tenant_blocks(cache, tenant_id, range);
    }
    entry_count += index.get_entry_count(tenant_id);
  }
  if (entry_count == 0) {
    co_return Status();
  }
  const std::uint64_t page_count = divide_rounding_up(index.get_set_count(), kSetsPerPage) + 1;
  const std::uint64_t offset = index.get_start_offset();
  const std::uint64_t end_offset =
      offset + entry_count * sizeof(SavedEntry) + index.get_set_count() * kSetOverheadBytes +
      cache.kept_tenants.size() * kTenantBytes + page_count * (kPageOverheadBytes + kBlockSize);
  if (end_offset > get_root_offset(device)) {
    co_return Status(ErrorCode::kNoSpace, "the cache is too small to hold its index");
  }
  while (!index.move_start_offset(end_offset)) {
    co_await cache.loop.yield();
  }
  co_await cache.store.complete_writes();
  if (cache.store.is_failed()) {
    co_return Status(ErrorCode::kIoError, "a write to the cache has failed");
  }
  PageWriter writer(device, offset, format_id, cache.loop.generate_random());
  for (std::uint64_t page = 0; page < page_count; ++page) {
    auto write =
        writer.append_page(page + 1 < page_count ? encode_sets(cache, page * kSetsPerPage,
                                                               get_root_offset(device) / kBlockSize)
                                                 : encode_tenants(cache));
    const Status status = co_await write;
    CO_RETURN_IF_ERROR(status);
  }
  Page root;
  root.set_set_count(index.get_set_count());
  root.set_start_offset(index.get_start_offset());
  COUNT_PROBE("cache.index_saved");
  co_return co_await writer.write_root(std::move(root));
}

Future<Status> load_cache_index(CacheState& cache, Device& device, std::uint64_t format_id) {
  const std::uint64_t root_offset = get_root_offset(device);
  Result<Page> page = co_await read_page(device, root_offset, kBlockSize, format_id);
  if (page.get_status().get_code() == ErrorCode::kNotFound) {
    co_return Status();
  }
  // I20: the slots are about to change, so no later start may find this index.
  auto erasure =
      write_buffer(device, root_offset, Buffer::allocate_zeroed(kBlockSize), Durability::kSynced);
  const Status status = co_await erasure;
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(page);
  if (page->set_count() != cache.index.get_set_count()) {
    co_return Status(ErrorCode::kUnsupported, "the index was saved with another geometry");
  }
  cache.index.move_start_offset(page->start_offset());
  const std::uint64_t save_id = page->save_id();
  for (std::uint64_t end_offset = root_offset; page->next_size_bytes() != 0;) {
    const std::uint64_t offset = page->next_offset();
    const std::uint64_t size_bytes = page->next_size_bytes();
    if ((offset | size_bytes) % kBlockSize != 0 || size_bytes > kMaxPageBytes ||
        offset > end_offset || size_bytes > end_offset - offset) {
      co_return make_error(ErrorCode::kCorruption, "a page has next_offset={}", offset);
    }
    end_offset = offset;
    page = co_await read_page(device, offset, size_bytes, format_id);
    CO_RETURN_IF_ERROR(page);
    if (page->save_id() != save_id) {
      co_return make_error(ErrorCode::kCorruption, "offset={} holds an earlier save", offset);
    }
    restore_page(cache, *page);
  }
  COUNT_PROBE("cache.index_loaded");
  co_return Status();
}

}  // namespace twinblk
