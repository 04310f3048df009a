#include "backend/volume/maintenance/stripe_deleter.h"

#include <utility>

namespace twinblk::stripe {
namespace {

StripePointer get_anchored_pointer(const VolumeContext& context) {
  return decode_stripe_pointer(context.commits.get_root().anchored_checkpoint());
}

}  // namespace

Future<> delete_retired_stripes(VolumeContext& context) {
  while (context.commits.get_failure().is_ok()) {
    const DeletionQueue::RetiredStripes* retired = context.deletions.find_deletable_stripes();
    if (!context.map.tree || retired == nullptr) {
      co_await context.changed.wait();
      continue;
    }
    co_await context.root_register.wait_for_readers(retired->barrier.version);
    std::vector<StripePointer> pointers;
    for (const StripeDescriptor& stripe : retired->stripes) {
      context.stripes.remove_pointer(stripe.ordinal);
      pointers.push_back(stripe.stored.pointer);
    }
    co_await context.store.delete_stripes(std::move(pointers));
    context.deletions.remove_first_stripes();
    context.changed.notify_all();
  }
}

Future<> delete_uncommitted_stripes(VolumeContext& context, std::unique_ptr<StripeBatch> batch) {
  const DeletionQueue::Barrier barrier = context.deletions.create_barrier(RootVersion());
  co_await batch->wait_for_writes();
  // An earlier read may still use the buffer of an open stripe.
  while (!context.deletions.has_passed(barrier)) {
    co_await context.changed.wait();
  }
  if (!batch->get_written_stripes().empty()) {
    context.deletions.add_stripes({barrier, batch->get_written_stripes()});
  }
}

Future<> publish_anchored_checkpoints(VolumeContext& context) {
  while (context.commits.get_failure().is_ok()) {
    const DeletionQueue::CommittedCheckpoint* checkpoint =
        context.deletions.find_anchored_checkpoint();
    if (checkpoint == nullptr || checkpoint->pointer == get_anchored_pointer(context)) {
      co_await context.changed.wait();
      continue;
    }
    // The storage nodes delete every stripe that the published checkpoint excludes.
    co_await context.root_register.wait_for_readers(checkpoint->barrier.version);
    const Semaphore::Permit permit = co_await context.commits.acquire_mutex();
    proto::Root root = context.commits.get_root();
    encode_stripe_pointer(checkpoint->pointer, *root.mutable_anchored_checkpoint());
    const Status status = co_await context.commits.publish_root(std::move(root));
    if (status.is_ok()) {
      context.deletions.retire_checkpoints_before(checkpoint->pointer,
                                                  context.commits.get_version());
    }
    context.changed.notify_all();
  }
}

bool is_deletion_complete(const VolumeContext& context) {
  return context.deletions.is_drained(get_anchored_pointer(context));
}

}  // namespace twinblk::stripe
