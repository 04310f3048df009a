#pragma once

#include <filesystem>
#include <string>

#include "manager/etcd/etcd_member.h"

namespace twinblk {

inline constexpr const char* kTestAuthorizedName = "etcd-access.test";

inline TlsOptions get_test_tls_options(const std::filesystem::path& directory,
                                       const std::string& name) {
  return {directory / "ca.crt", directory / (name + ".crt"), directory / (name + ".key")};
}

// Each test cluster has its own loopback address, so its ports stay free while a member is down.
inline EtcdMemberOptions make_test_member_options(const std::filesystem::path& directory,
                                                  const std::string& ip_address, int member_count,
                                                  int member_index) {
  EtcdMemberOptions options;
  for (int index = 0; index < member_count; ++index) {
    const int port_offset = index == member_index % member_count ? member_index : index;
    options.members.push_back({fmt::format("etcd{}", index),
                               fmt::format("{}:{}", ip_address, 12300 + port_offset),
                               fmt::format("{}:{}", ip_address, 12400 + port_offset)});
  }
  options.name = fmt::format("etcd{}", member_index % member_count);
  options.data_directory = directory / fmt::format("etcd{}", member_index);
  options.tls = get_test_tls_options(directory, options.name);
  options.authorized_dns_name = kTestAuthorizedName;
  return options;
}

}  // namespace twinblk
