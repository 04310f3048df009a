#pragma once

#include <chrono>
#include <string>
#include <utility>

#include "io/loop/event_loop.h"
#include "metadata/replica/journal_file.h"

namespace twinblk {

// One process's access to `contents`, which outlive it. A crash tears an append in half.
class SimulatedJournalFile final : public JournalFile {
 public:
  // Every write fails while the file has these contents.
  static constexpr const char* kUnwritableContents = "unwritable";
  // No write starts while the file has these contents.
  static constexpr const char* kHungContents = "hung";

  SimulatedJournalFile(EventLoop& loop, std::string& contents) : loop_(loop), contents_(contents) {}

  std::string take_contents() override { return contents_; }

  Future<Status> append_contents(std::string contents) override {
    while (contents_ == kHungContents) {
      co_await loop_.sleep_for(kHangPollInterval);
    }
    CO_RETURN_IF_ERROR(check_writable());
    contents_ += contents.substr(0, contents.size() / 2);
    co_await loop_.sleep_for(kWriteLatency);
    contents_ += contents.substr(contents.size() / 2);
    co_return Status();
  }

  Future<Status> replace_contents(std::string contents) override {
    co_await loop_.sleep_for(kWriteLatency);
    while (contents_ == kHungContents) {
      co_await loop_.sleep_for(kHangPollInterval);
    }
    CO_RETURN_IF_ERROR(check_writable());
    contents_ = std::move(contents);
    co_return Status();
  }

 private:
  static constexpr Duration kWriteLatency = std::chrono::milliseconds(2);
  static constexpr Duration kHangPollInterval = std::chrono::milliseconds(100);

  Status check_writable() const {
    return contents_ == kUnwritableContents ? Status(ErrorCode::kNoSpace, "the file system is full")
                                            : Status();
  }

  EventLoop& loop_;
  std::string& contents_;
};

}  // namespace twinblk
