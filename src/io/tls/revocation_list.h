#pragma once

// X.509 revocation lists, through which etcd refuses certificates. Serial numbers are hexadecimal,
// in upper case.

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

struct CertificateDescription {
  PeerIdentity identity;
  std::string serial_number;
};

// These block.
Result<CertificateDescription> read_certificate_description(const std::filesystem::path& path);
Result<std::set<std::string>> read_revocation_list(const std::filesystem::path& path);
// It omits invalid serial numbers. The list's signer is a new key, since etcd verifies none.
Status write_revocation_list(const std::filesystem::path& path,
                             const std::set<std::string>& serial_numbers);

// Empty if `pem` does not begin with a certificate.
std::string parse_serial_number(std::string_view pem);
bool is_valid_serial_number(std::string_view text);

}  // namespace twinblk
