#include "app/daemon/revocation_follower.h"

#include <spdlog/spdlog.h>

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

// Each call has a thread of its own, because the disk may hang. The highest revision remains.
void store_revocations(const std::filesystem::path& path, const proto::RevocationRecord& record) {
  static std::mutex mutex;
  static std::int64_t stored_revision = 0;
  const std::lock_guard lock(mutex);
  if (record.revision() <= stored_revision) {
    return;
  }
  stored_revision = record.revision();
  if (const Status status = replace_file(path, record.SerializeAsString()); !status.is_ok()) {
    spdlog::warn("the next start will know the revocations only once a manager answers: {}",
                 status);
  }
}

}  // namespace

std::int64_t load_revocations(const std::filesystem::path& state_directory) {
  const Result<std::string> contents = read_whole_file(state_directory / kFileName);
  proto::RevocationRecord record;
  if (!contents.is_ok() || !record.ParseFromString(*contents)) {
    return 0;
  }
  set_revoked_names(list_revoked_names(record));
  return record.revision();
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
      set_revoked_names(list_revoked_names(*record));
      start_detached_thread(
          std::bind_front(store_revocations, state_directory / kFileName, *record));
    }
    co_await loop.sleep_for(kPollInterval);
  }
}

}  // namespace twinblk
