#include "manager/api/operator_roles.h"

#include <algorithm>
#include <array>

#include "io/tls/peer_revocations.h"

namespace twinblk {
namespace {

// A method's name ends in the kind of object that it acts on.
constexpr std::array kVolumeOperatorObjects{"Volume",    "Migration",  "Snapshot",
                                            "Snapshots", "Image",      "Schedule",
                                            "Transfer",  "Repository", "BindCommand"};

}  // namespace

std::string_view get_method_name(const google::protobuf::Message& request) {
  std::string_view method = request.GetDescriptor()->name();
  method.remove_suffix(std::string_view("Request").size());
  return method;
}

bool is_query_method(std::string_view method) {
  return method.starts_with("Get") || method.starts_with("List") || method.starts_with("Show") ||
         method.starts_with("Diff");
}

Status authorize_call(const PeerIdentity& caller, const google::protobuf::Message& request) {
  RETURN_IF_ERROR(check_revocation(caller));
  const std::string_view method = get_method_name(request);
  // An empty BindCommand only reads the metadata's version and counters, which a mapping needs.
  const bool is_query =
      is_query_method(method) || (method == "BindCommand" && request.ByteSizeLong() == 0);
  const bool is_volume_method = std::ranges::any_of(
      kVolumeOperatorObjects, [&](std::string_view object) { return method.ends_with(object); });
  if (caller.role == "admin" || (caller.role == "read-only" && is_query) ||
      (caller.role == "volume-operator" && (is_query || is_volume_method))) {
    return {};
  }
  const char* command_role = is_volume_method ? "volume-operator or role=admin" : "admin";
  return make_error(ErrorCode::kPermissionDenied,
                    "the certificate of {} has role={}; {} needs role={}", caller.name, caller.role,
                    method == "BindCommand" ? "a change" : method,
                    is_query ? "read-only, role=volume-operator or role=admin" : command_role);
}

}  // namespace twinblk
