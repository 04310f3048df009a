// Runs one member of a test cluster: etcd_test_member DIRECTORY IP_ADDRESS COUNT INDEX

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>
#include <string>

#include "etcd/test_member_options.h"

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 5);
  CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
  spdlog::error("{}",
                twinblk::run_etcd_member(twinblk::make_test_member_options(
                    arguments[1], arguments[2], std::stoi(arguments[3]), std::stoi(arguments[4]))));
  return 1;
}
