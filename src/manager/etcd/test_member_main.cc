// Runs one member of a test cluster: etcd_test_member DIRECTORY IP_ADDRESS COUNT INDEX
// DIRECTORY/NAME-program, if it exists, runs in place of etcd.

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>
#include <string>

#include "manager/etcd/test_member_options.h"

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 5);
  CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
  twinblk::EtcdMemberOptions options = twinblk::make_test_member_options(
      arguments[1], arguments[2], std::stoi(arguments[3]), std::stoi(arguments[4]));
  if (const auto program = std::filesystem::path(arguments[1]) / (options.name + "-program");
      std::filesystem::exists(program)) {
    options.etcd_program = program;
    options.transfer_stall_timeout = std::chrono::seconds(10);
  }
  const twinblk::Status status = twinblk::run_etcd_member(options);
  if (!status.is_ok()) {
    spdlog::error("{}", status);
  }
  return status.is_ok() ? 0 : 1;
}
