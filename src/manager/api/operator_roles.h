#pragma once

#include <google/protobuf/message.h>

#include <string_view>

#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

// The method of the operator API that takes `request`.
std::string_view get_method_name(const google::protobuf::Message& request);
// True if the method changes nothing, and reveals no more than a listing.
bool is_query_method(std::string_view method);

// Fails with kPermissionDenied unless the caller's certificate allows the request.
Status authorize_call(const PeerIdentity& caller, const google::protobuf::Message& request);

}  // namespace twinblk
