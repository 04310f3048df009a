#pragma once

#include <memory>

#include "backend/api/server_context.h"
#include "backend/client/stripe_client.h"
#include "backend/client/unit_group.h"

namespace twinblk::stripe {

// A storage server's read-only store of one volume. It reads only the tails of the stripes in other
// servers' groups, through a member (I23). The arguments outlive it.
class TailStore final : public StripeStore {
 public:
  TailStore(ServerContext& context, StripeClient& client, VolumeId volume_id)
      : context_(context), store_(client.open_store(volume_id, Epoch{0})) {}

  Future<Result<std::vector<Buffer>>> read_pages(StripePointer stripe, std::vector<PageRun> runs,
                                                 Traffic traffic) override;

  Future<Result<StoredStripe>> write_stripe(StripeId id, std::vector<BlockData> pages,
                                            StripeWriteOptions options) override {
    return store_->write_stripe(id, std::move(pages), options);
  }
  Future<> delete_stripes(std::vector<StripePointer> stripes) override {
    return store_->delete_stripes(std::move(stripes));
  }
  StorePolicy get_policy() const override { return store_->get_policy(); }
  Future<Result<StripeHealth>> verify_stripe(StripePointer stripe) override {
    return store_->verify_stripe(stripe);
  }
  Future<Result<StripeListing>> list_stripes() override { return store_->list_stripes(); }

 private:
  Future<Result<Buffer>> read_run(StripePointer stripe, PageRun run, Traffic traffic);
  Future<Result<Buffer>> call_members(UnitGroup group, StripePointer stripe, PageRun run);
  Future<Result<Buffer>> call_member(DriveId drive_id, StripePointer stripe, PageRun run);

  ServerContext& context_;
  std::unique_ptr<StripeStore> store_;
};

}  // namespace twinblk::stripe
