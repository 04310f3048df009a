#include "manager/api/backup_streams.h"

#include "manager/api/error_codes.h"
#include "metadata/replica/backup_file.h"

namespace twinblk {

void BackupWriteReactor::send_response(const Status& status) {
  if (!status.is_ok()) {
    Finish(encode_admin_status(status));
    return;
  }
  contents_ = std::move(*response_.mutable_contents());
  OnWriteDone(/*is_successful=*/true);
}

void BackupWriteReactor::OnWriteDone(bool is_successful) {
  if (!is_successful || sent_bytes_ == contents_.size()) {
    Finish(is_successful ? grpc::Status::OK : grpc::Status::CANCELLED);
    return;
  }
  response_.set_contents(contents_.substr(sent_bytes_, kBackupPartBytes));
  sent_bytes_ += response_.contents().size();
  StartWrite(&response_);
}

void RestoreReadReactor::receive_request(RequestHandler handle_request) {
  handle_request_ = std::move(handle_request);
  StartRead(&request_);
}

// gRPC does not distinguish the end of a stream from its failure, so a message marks the end.
void RestoreReadReactor::OnReadDone(bool is_successful) {
  if (!is_successful) {
    Finish(encode_admin_status(
        make_error(ErrorCode::kInvalidArgument,
                   "the stream ended after size_bytes={}, before a message without contents",
                   contents_.size())));
  } else if (contents_.size() + request_.contents().size() > kMaxBackupBytes) {
    Finish(encode_admin_status(make_error(ErrorCode::kInvalidArgument,
                                          "the backup exceeds size_bytes={}", kMaxBackupBytes)));
  } else if (request_.contents().empty()) {
    request_.set_contents(std::move(contents_));
    handle_request_(request_);
  } else {
    contents_ += request_.contents();
    StartRead(&request_);
  }
}

}  // namespace twinblk
