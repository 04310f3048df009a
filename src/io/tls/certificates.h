#pragma once

// Creates the EC P-256 certificates of a cluster. These functions block.

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinblk {

// PEM files in an existing directory. The private key has mode 0600.
struct CertificatePaths {
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
};

struct CertificateRequest {
  std::string name;  // The CN, and a DNS subject alternative name.
  std::string role;  // The OU.
  // Further subject alternative names: host names and IP addresses, without ports.
  std::vector<std::string> hosts;
  int validity_days = 3650;
};

// Returns kAlreadyExists instead of replacing an existing authority.
Status create_certificate_authority(const CertificatePaths& output, int validity_days = 3650);

// Writes a new key and a certificate for client and server use. It replaces an earlier pair, but
// no authority and no file that is not a private key.
Status issue_certificate(const CertificatePaths& authority, const CertificateRequest& request,
                         const CertificatePaths& output);

}  // namespace twinblk
