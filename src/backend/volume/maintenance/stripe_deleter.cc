#include "backend/volume/maintenance/stripe_deleter.h"

#include <algorithm>

namespace twinblk::stripe {
namespace {

// True if the commit is anchored, and the reads that began before it are complete.
bool allows_deletion(const VolumeContext& context, RootVersion version,
                     std::uint64_t min_read_generation) {
  return context.anchor.satisfies_anchor(version) &&
         (context.read_counts.empty() || context.read_counts.begin()->first >= min_read_generation);
}

bool is_named_by_root(const VolumeContext& context, const CommittedCheckpoint& checkpoint) {
  return checkpoint.pointer == decode_stripe_pointer(context.root.anchored_checkpoint());
}

std::size_t count_anchored_checkpoints(const VolumeContext& context) {
  return static_cast<std::size_t>(
      std::ranges::count_if(context.checkpoints, [&context](const CommittedCheckpoint& checkpoint) {
        return allows_deletion(context, checkpoint.version, checkpoint.min_read_generation);
      }));
}

}  // namespace

Future<> delete_retired_stripes(VolumeContext& context) {
  while (context.failure.is_ok()) {
    if (!context.tree || context.retired.empty() ||
        !allows_deletion(context, context.retired.front().version,
                         context.retired.front().min_read_generation)) {
      co_await context.changed.wait();
      continue;
    }
    co_await context.root_register.wait_for_readers(context.retired.front().version);
    std::vector<StripePointer> pointers;
    for (const StripeDescriptor& stripe : context.retired.front().stripes) {
      context.stripes.remove_pointer(stripe.ordinal);
      pointers.push_back(stripe.stored.pointer);
    }
    co_await context.store.delete_stripes(std::move(pointers));
    context.retired.pop_front();
    context.changed.notify_all();
  }
}

Future<> delete_uncommitted_stripes(VolumeContext& context, std::unique_ptr<StripeBatch> batch) {
  RetiredStripes entry{.min_read_generation = ++context.read_generation};
  co_await batch->wait_for_writes();
  // An earlier read may still use the buffer of an open stripe.
  while (!allows_deletion(context, entry.version, entry.min_read_generation)) {
    co_await context.changed.wait();
  }
  entry.stripes = batch->get_written_stripes();
  if (!entry.stripes.empty()) {
    context.retired.push_back(std::move(entry));
    context.changed.notify_all();
  }
}

Future<> publish_anchored_checkpoints(VolumeContext& context) {
  while (context.failure.is_ok()) {
    std::size_t count = count_anchored_checkpoints(context);
    if (count == 0 || is_named_by_root(context, context.checkpoints[count - 1])) {
      co_await context.changed.wait();
      continue;
    }
    // The storage nodes delete every stripe that the published checkpoint excludes.
    co_await context.root_register.wait_for_readers(context.checkpoints[count - 1].version);
    const Semaphore::Permit permit = co_await context.commit_mutex.acquire();
    proto::Root root = context.root;
    encode_stripe_pointer(context.checkpoints[count - 1].pointer,
                          *root.mutable_anchored_checkpoint());
    const Status status = co_await context.publish_root(std::move(root));
    for (; status.is_ok() && count > 1; --count) {
      context.retire_stripes({}, context.checkpoints.front().stripes);
      context.checkpoints.pop_front();
    }
    context.changed.notify_all();
  }
}

bool is_deletion_complete(const VolumeContext& context) {
  return context.retired.empty() && context.checkpoints.size() == 1 &&
         is_named_by_root(context, context.checkpoints.front());
}

}  // namespace twinblk::stripe
