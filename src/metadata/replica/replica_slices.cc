#include "metadata/replica/replica_slices.h"

namespace twinblk {
namespace {

constexpr std::size_t kReleasedEntryCount = 4096;

}  // namespace

// A key that changes after its page appears on a later one again, or its deletion does.
Future<Revision> encode_replica_pages(EventLoop& loop, const MetadataReplica& replica,
                                      const std::uint64_t& replacement_count,
                                      FileFrameBuilder& frame) {
  std::uint64_t start_replacement_count = 0;
  Revision start_revision = 0;
  Revision revision = 0;
  while (true) {
    // No later page would show the keys that a replacement or a dropped deletion has removed.
    if (revision == 0 || replacement_count != start_replacement_count ||
        replica.get_dropped_revision() > start_revision) {
      start_replacement_count = replacement_count;
      start_revision = replica.get_last_revision();
      frame = FileFrameBuilder(replica.get_max_encoded_bytes());
      revision = 0;
    }
    proto::MetadataSnapshot page = replica.make_page(proto::MetadataPosition(), revision);
    if (page.next_revision() == 0) {
      co_return revision;
    }
    revision = page.next_revision();
    proto::JournalUpdate update;
    update.mutable_replica_changes()->mutable_entries()->Swap(page.mutable_entries());
    frame.append_message(update);
    co_await loop.yield();
  }
}

Future<> destroy_replica(EventLoop& loop, MetadataReplica replica) {
  while (replica.get_key_count() > kReleasedEntryCount) {
    replica.release_entries(kReleasedEntryCount);
    co_await loop.yield();
  }
}

}  // namespace twinblk
