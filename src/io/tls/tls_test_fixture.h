#pragma once

#include <memory>
#include <string>

#include "io/test_fixture.h"
#include "io/tls/certificates.h"
#include "io/tls/tls_network.h"

namespace twinblk {

// Creates the authority in `directory` on first use.
inline TlsOptions issue_test_certificate(const std::filesystem::path& directory,
                                         const std::string& name, const std::string& role,
                                         const std::string& authority_name = "ca") {
  const auto get_paths = [&](const std::string& stem) {
    return CertificatePaths{directory / (stem + ".crt"), directory / (stem + ".key")};
  };
  const CertificatePaths authority = get_paths(authority_name);
  const CertificatePaths output = get_paths(name);
  CHECK(std::filesystem::exists(authority.certificate_path) ||
        create_certificate_authority(authority).is_ok());
  const Status status = issue_certificate(
      authority, {.name = name, .role = role, .hosts = {"localhost", "127.0.0.1", "::1"}}, output);
  CHECK(status.is_ok(), "{}", status);
  return {authority.certificate_path, output.certificate_path, output.private_key_path};
}

// A listening storage node and a host's network.
class TlsTest : public LoopTest {
 protected:
  TlsOptions server_options = issue_test_certificate(directory.get_path(), "storage0", "storage");
  TlsOptions client_options = issue_test_certificate(directory.get_path(), "host0", "host");
  Endpoint endpoint{"storage0", find_unused_address()};
  std::unique_ptr<Listener> tls_listener =
      *(*create_tls_network(*loop, server_options))->listen(endpoint.address);
  std::unique_ptr<Network> network = *create_tls_network(*loop, client_options);
};

}  // namespace twinblk
