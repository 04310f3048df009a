#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "io/net/socket.h"
#include "io/tls/tls_session.h"
#include "io/tls/tls_worker_pool.h"

namespace twinblk {

struct TlsConnection {
  std::unique_ptr<Socket> socket;
  TlsContext context;
  TlsSide side;
  // Names the peer in errors.
  std::string description;
  // If set, it includes this handshake while a step waits for a worker or runs. It must outlive the
  // handshake's Future.
  std::size_t* pending_step_count = nullptr;
  std::uint64_t records_per_key = TlsRecordWriter::kRecordsPerKey;
};

// Runs the handshake and returns the protected stream. The calling thread only sends and receives;
// all computation is on `workers`.
Future<Result<std::unique_ptr<Stream>>> establish_tls_stream(std::shared_ptr<TlsWorkerPool> workers,
                                                             TlsConnection connection);

}  // namespace twinblk
