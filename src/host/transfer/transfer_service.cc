#include "host/transfer/transfer_service.h"

#include <algorithm>
#include <iterator>

#include "base/task_set.h"
#include "metadata/transfer.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

bool is_transfer(const ExportName& name) {
  return is_staging_name(name.volume_name) || name.volume_name.starts_with('@');
}

// Returns the total size.
Result<std::uint64_t> validate_ranges(const proto::TransferRanges& selection,
                                      std::uint64_t volume_bytes) {
  std::uint64_t total_bytes = 0;
  for (const auto& range : selection.ranges()) {
    if (range.size_bytes() == 0 || range.offset_bytes() > volume_bytes ||
        range.size_bytes() > volume_bytes - range.offset_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset_bytes={} size_bytes={} is empty or exceeds volume_bytes={}",
                        range.offset_bytes(), range.size_bytes(), volume_bytes);
    }
    total_bytes += range.size_bytes();
    if (total_bytes > kMaxTransferBytes || selection.ranges_size() > kMaxTransferRangeCount) {
      return make_error(ErrorCode::kInvalidArgument, "a request exceeds {} bytes or {} ranges",
                        kMaxTransferBytes, kMaxTransferRangeCount);
    }
  }
  return total_bytes;
}

Future<Result<BufferList>> read_ranges(BlockVolume& volume, proto::TransferRanges selection) {
  std::vector<Future<Result<BufferList>>> reads;
  for (const auto& range : selection.ranges()) {
    reads.push_back(volume.read({range.offset_bytes(), range.size_bytes()}));
  }
  BufferList buffers;
  for (auto& read : reads) {
    Result<BufferList> data = co_await read;
    CO_RETURN_IF_ERROR(data);
    std::ranges::move(*data, std::back_inserter(buffers));
  }
  co_return std::move(buffers);
}

Future<Result<BufferList>> write_ranges(BlockVolume& volume, proto::TransferRanges selection,
                                        Buffer data) {
  std::vector<Future<Status>> writes;
  std::span<const std::byte> remaining = data.get_bytes();
  for (const auto& range : selection.ranges()) {
    // BlockVolume::write() needs an allocation of its own.
    writes.push_back(volume.write(range.offset_bytes(),
                                  selection.ranges_size() == 1
                                      ? std::exchange(data, Buffer())
                                      : Buffer::copy_from(remaining.first(range.size_bytes()))));
    remaining = remaining.subspan(range.size_bytes());
  }
  for (auto& write : writes) {
    const Status status = co_await write;
    CO_RETURN_IF_ERROR(status);
  }
  co_return BufferList();
}

Status make_absence_error() {
  return {ErrorCode::kUnavailable, "the host serves no such transfer"};
}

}  // namespace

// It owns its requests, because they must end before the volume is destroyed.
class TransferService::TransferExport final : public Export {
 public:
  TransferExport(TransferService& service, std::string instance, BlockVolume& volume)
      : service_(service), instance_(std::move(instance)), volume_(volume) {
    service_.exports_[instance_] = this;
  }

  ~TransferExport() override {
    service_.exports_.erase(instance_);
    for (auto& [id, promise] : promises_) {
      promise.set_value(make_absence_error());
    }
  }

  BlockVolume& get_volume() { return volume_; }

  Future<Result<BufferList>> add_request(Future<Result<BufferList>> request) {
    Future<Result<BufferList>> result = promises_[++last_request_id_].get_future();
    tasks_.add_task(complete_request(last_request_id_, std::move(request)));
    return result;
  }

 private:
  Future<> complete_request(std::uint64_t id, Future<Result<BufferList>> request) {
    Result<BufferList> result = co_await request;
    promises_.extract(id).mapped().set_value(std::move(result));
  }

  TransferService& service_;
  std::string instance_;
  BlockVolume& volume_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, Promise<Result<BufferList>>> promises_;
  TaskSet tasks_;
};

TransferService::TransferService(ExportFactory& guest_factory, RpcServer& server)
    : guest_factory_(guest_factory) {
  const std::vector<std::string> roles{"admin", "volume-operator"};
  server.register_method<proto::ReadTransferRequest, proto::TransferResponse>(
      roles, [this](const PeerIdentity& /*peer*/, const auto& request) {
        return handle_request(request.body.selection(), /*is_write=*/false, Buffer());
      });
  server.register_method<proto::WriteTransferRequest, proto::TransferResponse>(
      roles, [this](const PeerIdentity& /*peer*/, auto request) {
        Buffer data = concatenate_buffers(std::exchange(request.payload, {}));
        return handle_request(request.body.selection(), /*is_write=*/true, std::move(data));
      });
}

Result<std::unique_ptr<Export>> TransferService::create_export(const ExportName& name,
                                                               BlockVolume& volume) {
  if (!is_transfer(name)) {
    return guest_factory_.create_export(name, volume);
  }
  // The first part is the id of the volume, or of the snapshot's export.
  return std::make_unique<TransferExport>(*this, name.instance.substr(0, name.instance.find('-')),
                                          volume);
}

std::string TransferService::get_nbd_socket_path(const ExportName& name) const {
  return is_transfer(name) ? std::string() : guest_factory_.get_nbd_socket_path(name);
}

std::string TransferService::get_vhost_user_socket_path(const ExportName& name) const {
  return is_transfer(name) ? std::string() : guest_factory_.get_vhost_user_socket_path(name);
}

Future<Result<Message<proto::TransferResponse>>> TransferService::handle_request(
    proto::TransferRanges selection, bool is_write, Buffer data) {
  const auto entry = exports_.find(selection.export_instance());
  if (entry == exports_.end()) {
    co_return make_absence_error();
  }
  BlockVolume& volume = entry->second->get_volume();
  const Result<std::uint64_t> total_bytes = validate_ranges(selection, volume.get_size_bytes());
  CO_RETURN_IF_ERROR(total_bytes);
  if (is_write && *total_bytes != data.get_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "payload_bytes={}, but the ranges have {}",
                         data.get_size(), *total_bytes);
  }
  Future<Result<BufferList>> request = entry->second->add_request(
      is_write ? write_ranges(volume, std::move(selection), std::move(data))
               : read_ranges(volume, std::move(selection)));
  Result<BufferList> payload = co_await request;
  // This host has lost its access, as after the end of the export, so the command reopens that.
  if (payload.get_status().get_code() == ErrorCode::kPermissionDenied) {
    co_return make_error(ErrorCode::kUnavailable, "{}", payload.get_status());
  }
  CO_RETURN_IF_ERROR(payload);
  Message<proto::TransferResponse> response;
  response.payload = *std::move(payload);
  co_return std::move(response);
}

}  // namespace twinblk
