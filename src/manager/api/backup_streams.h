#pragma once

// Carries a backup of the metadata in parts, since gRPC limits the size of a message. The operation
// of a call sees the whole backup, as with the unary methods.

#include <cstddef>
#include <functional>
#include <string>

#include "base/types.h"
#include "manager/api/call_table.h"
#include "proto/admin_backup.pb.h"

namespace twinblk {

inline constexpr std::size_t kBackupPartBytes = kMiB;

class BackupWriteReactor final
    : public CallReactor<grpc::ServerWriteReactor<admin::v1::BackupMetadataResponse>> {
 public:
  using CallReactor::CallReactor;

  admin::v1::BackupMetadataResponse& get_response() { return response_; }
  // Call it once, when the operation has filled get_response() or failed.
  void send_response(const Status& status);

 private:
  void OnWriteDone(bool is_successful) override;

  admin::v1::BackupMetadataResponse response_;  // Afterwards each part in turn.
  std::string contents_;
  std::size_t sent_bytes_ = 0;
};

class RestoreReadReactor final
    : public CallReactor<grpc::ServerReadReactor<admin::v1::RestoreMetadataRequest>> {
 public:
  using CallReactor::CallReactor;
  using RequestHandler = std::function<void(const admin::v1::RestoreMetadataRequest&)>;

  // Finishes the call with an error, or calls `handle_request`. The request lives until the call is
  // finished.
  void receive_request(RequestHandler handle_request);

 private:
  void OnReadDone(bool is_successful) override;

  admin::v1::RestoreMetadataRequest request_;  // Before that, each part in turn.
  std::string contents_;
  RequestHandler handle_request_;
};

}  // namespace twinblk
