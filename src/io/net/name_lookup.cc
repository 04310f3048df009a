#include "io/net/name_lookup.h"

#include <netdb.h>

#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

namespace twinblk {
namespace {

// A lookup keeps its thread until the name server replies or times out.
constexpr int kMaxThreadCount = 256;

struct LookupTable {
  std::mutex mutex;
  int thread_count = 0;
  std::map<HostAndPort, NameLookup> lookups;  // Bounded by the addresses of the cluster.
};

}  // namespace

Result<AddressList> look_up_addresses(const HostAndPort& target, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int error = getaddrinfo(target.host.c_str(), target.port.c_str(), &hints, &entries);
  if (error != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", target.host,
                      gai_strerror(error));
  }
  AddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
    address.size_bytes = entry->ai_addrlen;
  }
  freeaddrinfo(entries);
  return addresses;
}

NameLookup start_name_lookup(const HostAndPort& target) {
  // The threads may outlive main().
  static LookupTable& table = *new LookupTable;
  const std::scoped_lock lock(table.mutex);
  NameLookup& lookup = table.lookups[target];
  if (lookup.result.valid() && !lookup.is_complete()) {
    return lookup;
  }
  const auto promise = std::make_shared<std::promise<Result<AddressList>>>();
  lookup.result = promise->get_future();
  if (table.thread_count >= kMaxThreadCount) {
    promise->set_value(make_error(ErrorCode::kUnavailable,
                                  "cannot resolve {}: {} lookups are in progress", target.host,
                                  kMaxThreadCount));
    return lookup;
  }
  try {
    std::thread([target, promise, &lookup] {
      Result<AddressList> addresses = look_up_addresses(target, 0);
      const std::scoped_lock result_lock(table.mutex);
      --table.thread_count;
      if (addresses.is_ok()) {
        lookup.previous_addresses = *addresses;
      }
      promise->set_value(std::move(addresses));
    }).detach();
    ++table.thread_count;
  } catch (const std::system_error& error) {
    promise->set_value(make_error(ErrorCode::kUnavailable,
                                  "cannot resolve {}: cannot create a thread: {}", target.host,
                                  error.what()));
  }
  return lookup;
}

}  // namespace twinblk
