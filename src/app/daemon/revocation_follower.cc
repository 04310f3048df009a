#include "app/daemon/revocation_follower.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>

#include "app/daemon/threads/detached_thread.h"
#include "io/tls/peer_revocations.h"
#include "io/whole_file.h"
#include "metadata/manager_client.h"
#include "metadata/revocations.h"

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

// An emptied etcd has another cluster id too, but no record.
bool is_superseded(const proto::RevocationRecord& known, const proto::RevocationRecord& record) {
  return record.revision() > known.revision() ||
         (record.revision() != 0 && record.cluster_id() != known.cluster_id());
}

}  // namespace

std::optional<proto::RevocationRecord> load_revocations(
    const std::filesystem::path& state_directory) {
  const Result<std::string> contents = read_whole_file(state_directory / kFileName);
  proto::RevocationRecord record;
  if (!contents.is_ok() || !record.ParseFromString(*contents)) {
    return std::nullopt;
  }
  set_revoked_names(list_revoked_names(record));
  return record;
}

std::function<void(proto::RevocationRecord)> make_revocation_observer(
    std::filesystem::path state_directory, std::optional<proto::RevocationRecord> stored) {
  return [directory = std::move(state_directory),
          known = std::move(stored)](proto::RevocationRecord record) mutable {
    if (!known || is_superseded(*known, record)) {
      known = std::move(record);
      apply_revocations(directory, *known);
    }
  };
}

Future<> follow_revocations(UringEventLoop& loop, Network& network, std::vector<Endpoint> managers,
                            std::filesystem::path state_directory, std::int64_t revision) {
  RpcClient rpc_client(loop, network);
  ManagerClient client(loop, rpc_client, std::move(managers));
  proto::GetRevocationsRequest request;
  request.set_known_revision(revision);
  while (true) {
    const auto record = co_await client.call<proto::RevocationRecord>(request, kPollTimeout);
    if (record.is_ok() && record->revision() > request.known_revision()) {
      request.set_known_revision(record->revision());
      apply_revocations(state_directory, *record);
    }
    co_await loop.sleep_for(kPollInterval);
  }
}

}  // namespace twinblk
