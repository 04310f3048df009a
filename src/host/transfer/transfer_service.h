#pragma once

#include <map>
#include <memory>
#include <string>

#include "host/export_factory.h"
#include "proto/transfer.pb.h"
#include "rpc/message.h"

namespace twinblk {

class RpcServer;

// Serves staging volumes and the transfer exports of snapshots to operators' commands over the node
// RPC protocol, without a socket for guests. It passes all other exports to `guest_factory`.
class TransferService final : public ExportFactory {
 public:
  TransferService(ExportFactory& guest_factory, RpcServer& server);

  Result<std::unique_ptr<Export>> create_export(const ExportName& name,
                                                BlockVolume& volume) override;
  std::string get_nbd_socket_path(const ExportName& name) const override;
  std::string get_vhost_user_socket_path(const ExportName& name) const override;

 private:
  class TransferExport;

  Future<Result<Message<proto::TransferResponse>>> handle_request(proto::TransferRanges selection,
                                                                  bool is_write, Buffer data);

  ExportFactory& guest_factory_;
  std::map<std::string, TransferExport*> exports_;  // By TransferRanges.export_instance.
};

}  // namespace twinblk
