#include "fleet/client/bulk_operator.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "fleet/client/wall_clock.h"
#include "manager/api/admin_client.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr Duration kCallTimeout = std::chrono::seconds(40);

Status call_manager(AdminClient& client, const BulkOperation& operation) {
  if (operation.type == "create") {
    api::CreateVolumeRequest request;
    request.set_name(operation.volume);
    request.set_size_bytes(operation.size_bytes);
    request.set_paid_iops(operation.paid_iops);
    request.set_image(operation.image);
    return client.call<api::Volume>(request, kCallTimeout).get_status();
  }
  if (operation.type == "attach") {
    api::AttachVolumeRequest request;
    request.set_name(operation.volume);
    request.set_host(operation.host);
    request.set_force(operation.is_forced);
    return client.call<api::AttachVolumeResponse>(request, kCallTimeout).get_status();
  }
  if (operation.type == "migrate") {
    api::MigrateVolumeRequest request;
    request.set_name(operation.volume);
    request.set_host(operation.host);
    return client.call<api::AttachVolumeResponse>(request, kCallTimeout).get_status();
  }
  if (operation.type == "commit") {
    api::CommitMigrationRequest request;
    request.set_name(operation.volume);
    return client.call<api::Volume>(request, kCallTimeout).get_status();
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown operation type={}", operation.type);
}

void run_client(AdminClient& client, std::int64_t start_ns, std::vector<BulkOperation>& operations,
                std::atomic<std::size_t>& next_index) {
  // Only opens the connection, so the result does not matter.
  static_cast<void>(client.call<api::Volume>(api::ShowVolumeRequest(), kCallTimeout));
  std::this_thread::sleep_for(std::chrono::nanoseconds(start_ns - get_wall_time_ns()));
  for (std::size_t index = next_index++; index < operations.size(); index = next_index++) {
    BulkOperation& operation = operations[index];
    operation.begin_ns = get_wall_time_ns();
    const Status status = call_manager(client, operation);
    operation.end_ns = get_wall_time_ns();
    operation.error = status.is_ok() ? "" : fmt::format("{}", status);
  }
}

}  // namespace

Status run_bulk_operations(const ClientConfig& config, std::size_t client_count,
                           std::int64_t start_ns, std::vector<BulkOperation>& operations) {
  std::vector<Endpoint> managers = config.managers;
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(client_count, operations.size())) {
    Result<AdminClient> client = AdminClient::create(managers, config.tls);
    RETURN_IF_ERROR(client);
    threads.emplace_back([&, owned_client = *std::move(client)]() mutable {
      run_client(owned_client, start_ns, operations, next_index);
    });
    std::ranges::rotate(managers, managers.begin() + 1);
  }
  return {};
}

}  // namespace twinblk
