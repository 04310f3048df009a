#include "host/orphaned_guests.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

// Most exports have returned by the first query.
constexpr Duration kQueryInterval = std::chrono::seconds(1);

bool has_export_on_any_host(const proto::VolumeRecord& record, const std::string& instance) {
  const std::array hosts{record.attachment().host(), record.migration().source(),
                         record.migration().destination()};
  return std::ranges::any_of(hosts, [&](const std::string& host) {
    // The machine generation of another host is not known.
    const std::string prefix = format_export_instance(record.id(), get_export_id(record, host), 0);
    return !host.empty() && (instance + "-").starts_with(prefix + "-");
  });
}

// The read is linearizable, and an export that has ended never returns.
Future<bool> has_export_ended(ShardContext& context, const EarlierGuest& guest) {
  const std::string& instance = guest.instance;
  std::uint64_t volume_id = 0;
  std::from_chars(instance.data(), instance.data() + instance.size(), volume_id, 16);
  proto::GetVolumeRequest request;
  request.set_volume_id(volume_id);
  const auto view = co_await context.manager.call<proto::VolumeView>(request, kQueryInterval);
  if (!view.is_ok()) {
    co_return guest.is_host_known&& view.get_status().get_code() == ErrorCode::kNotFound;
  }
  if (!guest.is_host_known) {
    // Another cluster can share the directory, and may have the same volume ids.
    co_return guest.socket_path.ends_with(
        fmt::format("/{}.{}.vhu", view->volume().name(), instance)) &&
        !is_unverified(view->volume()) && !has_export_on_any_host(view->volume(), instance);
  }
  const std::uint64_t export_id = get_export_id(view->volume(), context.identity.host());
  co_return !is_unverified(view->volume()) &&
      (export_id == 0 ||
       instance != format_export_instance(volume_id, export_id, context.machine_generation));
}

Future<> fail_guest_if_orphaned(ShardContext& context, ExportFactory& factory, EarlierGuest guest) {
  while (true) {
    co_await context.loop.sleep_for(kQueryInterval);
    if (!factory.is_guest_waiting(guest)) {
      co_return;
    }
    const bool has_ended = co_await has_export_ended(context, guest);
    if (has_ended && factory.is_guest_waiting(guest)) {
      spdlog::warn("the export {} has ended; failing its guest's requests", guest.socket_path);
      co_await factory.fail_guest_requests(guest);
    }
  }
}

}  // namespace

Future<> fail_orphaned_guests(ShardContext& context, ExportFactory& factory) {
  std::vector<Future<>> tasks;
  for (EarlierGuest& guest : factory.list_earlier_guests()) {
    tasks.push_back(fail_guest_if_orphaned(context, factory, std::move(guest)));
  }
  for (Future<>& task : tasks) {
    co_await task;
  }
}

}  // namespace twinblk
