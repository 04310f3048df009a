#pragma once

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "support/cluster/simulated_cluster.h"

namespace twinblk {

// Runs the tests whose "FILE:Suite.Name" contains one of the glob `patterns` on the chunk backend.
inline bool pin_to_chunks(std::vector<std::string> patterns) {
  struct PinListener : ::testing::EmptyTestEventListener {
    void OnTestStart(const ::testing::TestInfo& test) override {
      const std::string name =
          fmt::format("{}:{}.{}", test.file(), test.test_suite_name(), test.name());
      for (const std::string& pattern : patterns) {
        is_pinned_to_chunks |= fnmatch(("*" + pattern + "*").c_str(), name.c_str(), 0) == 0;
      }
    }
    void OnTestEnd(const ::testing::TestInfo& /*test*/) override { is_pinned_to_chunks = false; }

    std::vector<std::string> patterns;
  };
  auto* listener = new PinListener();
  listener->patterns = std::move(patterns);
  ::testing::UnitTest::GetInstance()->listeners().Append(listener);
  return true;
}

}  // namespace twinblk
