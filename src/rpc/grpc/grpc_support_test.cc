#include "rpc/grpc/grpc_support.h"

#include <grpc/support/log.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

namespace twinblk {
namespace {

// spdlog::shutdown() releases the default logger, as the static destructor of its registry does.
[[noreturn]] void log_after_logger_shutdown() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("stderr"));
  spdlog::set_level(spdlog::level::debug);
  // The call installs the log function before it fails to read the files.
  std::ignore = load_grpc_credentials({});
  spdlog::shutdown();
  gpr_set_log_verbosity(GPR_LOG_SEVERITY_ERROR);
  gpr_log(GPR_ERROR, "late message");
  std::_Exit(0);
}

TEST(GrpcLogDeathTest, MessageIsLoggedAfterTheDefaultLoggerIsReleased) {
  EXPECT_EXIT(log_after_logger_shutdown(), testing::ExitedWithCode(0), "gRPC: late message");
}

}  // namespace
}  // namespace twinblk
