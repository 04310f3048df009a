// Runs one member of a test cluster:
// etcd_test_member DIRECTORY IP_ADDRESS COUNT INDEX [OWN_PEER_ADDRESS]

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>
#include <string>

#include "etcd/test_member_options.h"

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 5 || argument_count == 6);
  CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
  twinblk::EtcdMemberOptions options = twinblk::make_test_member_options(
      arguments[1], arguments[2], std::stoi(arguments[3]), std::stoi(arguments[4]));
  if (argument_count == 6) {
    options.members.at(std::stoul(arguments[4])).peer_address = arguments[5];
  }
  spdlog::error("{}", twinblk::run_etcd_member(options));
  return 1;
}
