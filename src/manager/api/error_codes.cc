#include "manager/api/error_codes.h"

#include <string>

#include "base/types.h"
#include "proto/admin.pb.h"

namespace twinblk {
namespace {

grpc::StatusCode get_grpc_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return grpc::StatusCode::INVALID_ARGUMENT;
    case ErrorCode::kNotFound:
      return grpc::StatusCode::NOT_FOUND;
    case ErrorCode::kAlreadyExists:
      return grpc::StatusCode::ALREADY_EXISTS;
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kRefused:
      return grpc::StatusCode::FAILED_PRECONDITION;
    case ErrorCode::kConflict:
    case ErrorCode::kFenced:
      return grpc::StatusCode::ABORTED;
    case ErrorCode::kUnavailable:
      return grpc::StatusCode::UNAVAILABLE;
    case ErrorCode::kTimeout:
      return grpc::StatusCode::DEADLINE_EXCEEDED;
    case ErrorCode::kCorruption:
      return grpc::StatusCode::DATA_LOSS;
    case ErrorCode::kNoSpace:
      return grpc::StatusCode::RESOURCE_EXHAUSTED;
    case ErrorCode::kPermissionDenied:
      return grpc::StatusCode::PERMISSION_DENIED;
    default:
      return grpc::StatusCode::INTERNAL;
  }
}

}  // namespace

grpc::Status encode_admin_status(const Status& status) {
  if (status.is_ok()) {
    return grpc::Status::OK;
  }
  const grpc::StatusCode grpc_code = get_grpc_code(status.get_code());
  admin::v1::ErrorDetails details;
  details.set_grpc_code(grpc_code);
  details.set_error_code(to_integer(status.get_code()));
  return {grpc_code, std::string(status.get_message()), details.SerializeAsString()};
}

std::optional<Status> decode_admin_status(const grpc::Status& status) {
  if (status.ok()) {
    return Status();
  }
  admin::v1::ErrorDetails details;
  if (!details.ParseFromString(status.error_details()) || details.error_code() == 0) {
    return std::nullopt;
  }
  const bool is_known = details.error_code() <= to_integer(ErrorCode::kInternal);
  return Status(is_known ? static_cast<ErrorCode>(details.error_code()) : ErrorCode::kInternal,
                status.error_message());
}

}  // namespace twinblk
