#include "app/daemon/revocation_follower.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>

#include "io/detached_thread.h"
#include "io/tls/peer_revocations.h"
#include "io/whole_file.h"
#include "metadata/manager_client.h"

namespace twinblk {
namespace {

constexpr const char* kFileName = "revocations.pb";
constexpr Duration kPollInterval = std::chrono::seconds(3);
constexpr Duration kPollTimeout = std::chrono::seconds(2);

// Each call has a thread of its own, because the disk may hang. The highest `change_number`
// remains.
void store_revocations(const std::filesystem::path& path, const proto::RevocationRecord& record,
                       std::uint64_t change_number) {
  static std::mutex mutex;
  static std::uint64_t stored_number = 0;
  const std::lock_guard lock(mutex);
  if (change_number < stored_number) {
    return;
  }
  stored_number = change_number;
  std::error_code ignored_error;
  std::filesystem::create_directories(path.parent_path(), ignored_error);
  if (const Status status = replace_file(path, record.SerializeAsString()); !status.is_ok()) {
    spdlog::warn("the next start will not know the revocations; check state_directory: {}", status);
  }
}

void apply_revocations(const std::filesystem::path& state_directory,
                       const proto::RevocationRecord& record) {
  static std::atomic<std::uint64_t> change_count = 0;
  set_revoked_names(list_revoked_names(record));
  start_detached_thread(
      std::bind_front(store_revocations, state_directory / kFileName, record, ++change_count));
}

Future<> poll_manager(UringEventLoop& loop, RpcClient& rpc_client, Endpoint manager,
                      RevocationStore& store) {
  ManagerClient client(loop, rpc_client, {std::move(manager)});
  while (true) {
    proto::GetRevocationsRequest request;
    request.set_known_revision(store.get_revision());
    const auto record = co_await client.call<proto::RevocationRecord>(request, kPollTimeout);
    if (record.is_ok() && record->revision() != 0) {
      store.update_record(*record);
    }
    co_await loop.sleep_for(kPollInterval);
  }
}

}  // namespace

std::shared_ptr<RevocationStore> load_revocations(const std::filesystem::path& state_directory) {
  const Result<std::string> contents = read_whole_file(state_directory / kFileName);
  std::optional<proto::RevocationRecord> record(std::in_place);
  if (contents.is_ok() && record->ParseFromString(*contents)) {
    set_revoked_names(list_revoked_names(*record));
  } else {
    record.reset();
  }
  return std::make_shared<RevocationStore>(std::move(record),
                                           std::bind_front(apply_revocations, state_directory));
}

Future<> follow_revocations(UringEventLoop& loop, Network& network, std::vector<Endpoint> managers,
                            RevocationStore& store) {
  RpcClient rpc_client(loop, network);
  // A revoked manager would not report its own revocation.
  std::vector<Future<>> polls;
  polls.reserve(managers.size());
  for (const Endpoint& manager : managers) {
    polls.push_back(poll_manager(loop, rpc_client, manager, store));
  }
  for (Future<>& poll : polls) {
    co_await poll;
  }
}

}  // namespace twinblk
