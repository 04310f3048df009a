#include "host/destage/gated_volume.h"

#include "backend/api/extents.h"

namespace twinblk {

void GatedVolume::set_gate(Gate gate) {
  gate_ = std::move(gate);
  ++gate_number_;
}

Future<> GatedVolume::wait_for_started_writes() {
  while (started_write_count_ > 0) {
    co_await write_completed_.wait();
  }
}

Future<Status> GatedVolume::write(std::vector<Extent> extents) {
  Future<Status> write;
  {
    const Semaphore::Permit permit = co_await write_order_.acquire();
    // Another copy may begin while the write waits.
    for (std::uint64_t passed_number = 0; gate_ && passed_number != gate_number_;) {
      passed_number = gate_number_;
      Future<> passage = gate_(list_ranges(extents));
      co_await passage;
    }
    ++started_write_count_;
    write = backend_->write(std::move(extents));
  }
  const Status status = co_await write;
  started_write_count_ -= status.is_ok() || status.get_code() == ErrorCode::kNoSpace ? 1 : 0;
  write_completed_.notify_all();
  co_return status;
}

}  // namespace twinblk
