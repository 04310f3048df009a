#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace twinblk {

void abort_on_failed_check(const char* file, int line, const char* condition,
                           std::string_view message) {
  fmt::print(stderr, "{}:{}: CHECK({}) failed: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace twinblk
