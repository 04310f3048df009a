#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

inline constexpr std::string_view kAuditLinePrefix = "audit: ";

// Writes the lines of one operator call to the process's log, whatever its level, without a flush.
// Calls that change nothing and reveal no more than a listing are logged only if they are denied.
class AuditRecord {
 public:
  AuditRecord(const PeerIdentity& caller, const std::string& address,
              const google::protobuf::Message& request);

  bool is_query() const { return is_query_; }
  bool has_result_line(const Status& status) const {
    return !is_query_ || status.get_code() == ErrorCode::kPermissionDenied;
  }
  void log_start() const;
  void log_result(const Status& status) const;

 private:
  void write_line(std::string_view result) const;

  std::string description_;
  bool is_query_;
};

}  // namespace twinblk
