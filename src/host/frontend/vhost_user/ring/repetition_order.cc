#include "host/frontend/vhost_user/ring/repetition_order.h"

namespace twinblk::vhost_user {

RepetitionOrder::Entry::Entry(RepetitionOrder& order, ByteRange range, FetchCounter counter)
    : order_(order), range_(range), counter_(counter) {
  order_.entries_.push_back(*this);
  ++order_.entry_count_;
}

RepetitionOrder::Entry::~Entry() {
  --order_.entry_count_;
  removed_.notify_all();
}

Future<> RepetitionOrder::Entry::wait_for_later_entries() const {
  while (order_.expected_queues_.any()) {
    co_await order_.queues_changed_.wait();
  }
  while (true) {
    const auto later = std::ranges::find_if(order_.entries_, [this](const Entry& other) {
      return other.counter_ > counter_ && other.range_.overlaps(range_);
    });
    if (later == order_.entries_.end()) {
      break;
    }
    co_await later->removed_.wait();
  }
}

void RepetitionOrder::remove_expected_queue(std::size_t queue_index) {
  if (expected_queues_.reset(queue_index).none()) {
    queues_changed_.notify_all();
  }
}

void RepetitionOrder::clear_expected_queues() {
  expected_queues_.reset();
  queues_changed_.notify_all();
}

}  // namespace twinblk::vhost_user
