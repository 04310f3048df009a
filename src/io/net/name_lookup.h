#pragma once

#include <future>
#include <string>
#include <vector>

#include "io/net/socket.h"

namespace twinblk {

using AddressList = std::vector<SocketAddress>;

struct HostAndPort {
  std::string host;
  std::string port;

  auto operator<=>(const HostAndPort&) const = default;
};

// Calls getaddrinfo(), which blocks unless `flags` has AI_NUMERICHOST.
Result<AddressList> look_up_addresses(const HostAndPort& target, int flags);

struct NameLookup {
  std::shared_future<Result<AddressList>> result;
  AddressList previous_addresses;  // Of the latest successful lookup in this process, if any.

  bool is_complete() const {
    return result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }
};

// Starts a lookup on another thread, or joins the one in progress. It continues without its
// callers, so that a later one finds its result however long it takes. Thread-safe.
NameLookup start_name_lookup(const HostAndPort& target);

}  // namespace twinblk
