#include "backend/node/common/access_version_poller.h"

#include <chrono>
#include <tuple>

namespace twinblk::storage {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kCallTimeout = std::chrono::seconds(5);

}  // namespace

Future<Status> AccessVersionPoller::load_versions() {
  const auto list = co_await manager_client_.call<proto::AccessVersionList>(request_, kCallTimeout);
  CO_RETURN_IF_ERROR(list);
  table_.apply_versions(*list);
  request_.set_known_revision(table_.get_listed_revision());
  co_return Status();
}

Future<> AccessVersionPoller::start_polling() {
  while (true) {
    const Status status = co_await load_versions();
    if (status.get_code() != ErrorCode::kUnavailable && status.get_code() != ErrorCode::kTimeout) {
      break;
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
  poll_task_ = poll_continuously();
}

Future<> AccessVersionPoller::poll_continuously() {
  while (true) {
    co_await loop_.sleep_for(kPollInterval);
    std::ignore = co_await load_versions();
  }
}

}  // namespace twinblk::storage
