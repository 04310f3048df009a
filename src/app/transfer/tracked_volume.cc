#include "app/transfer/tracked_volume.h"

#include "app/transfer/transfer_client.h"

namespace twinblk {

namespace api = admin::v1;

// The name is also checked after a success, since the deletion of an absent snapshot succeeds.
Status TrackedVolume::run_request(const std::function<Status(const std::string& name)>& request) {
  std::unique_lock lock(mutex_);
  while (true) {
    const std::string name = name_;
    lock.unlock();
    Status status = request(name);
    if (status.get_code() == ErrorCode::kTimeout) {
      return status;
    }
    const Result<std::string> current_name = find_name(name);
    if (!current_name.is_ok() || *current_name == name) {
      return status;
    }
    lock.lock();
    name_ = *current_name;
  }
}

Result<std::string> TrackedVolume::find_name(const std::string& last_name) const {
  constexpr Duration kPageTimeout = std::chrono::seconds(10);
  // The first request returns only the volume that has the last name.
  api::ListVolumesRequest request;
  request.set_name_prefix(last_name);
  request.set_page_size(1);
  for (bool is_first = true;; is_first = false) {
    const auto page = session_.call_manager<api::ListVolumesResponse>(request, kPageTimeout);
    RETURN_IF_ERROR(page);
    for (const api::Volume& volume : page->volumes()) {
      if (volume.id() == id_) {
        return volume.name();
      }
    }
    if (!is_first && page->next_page_token().empty()) {
      return last_name;
    }
    request.Clear();
    request.set_page_token(is_first ? "" : page->next_page_token());
  }
}

std::string replace_volume_name(const std::string& snapshot_name, const std::string& name) {
  return snapshot_name.empty() ? "" : name + snapshot_name.substr(snapshot_name.find('@'));
}

}  // namespace twinblk
