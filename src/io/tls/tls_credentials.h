#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "io/tls/tls_handshake.h"

namespace twinblk {

// A node's certificate, key and trusted authorities, which follow their files. Used by one thread.
class TlsCredentials {
 public:
  // `context` was created from `options`.
  TlsCredentials(TlsOptions options, TlsContext context);

  // Loads the files again if they have changed; it looks at most every 100 ms. While they are
  // invalid, do not match each other or name another node, it keeps the previous contents.
  const TlsContext& get_context();

  // These implement the methods of Network.
  Result<std::string> sign_message(std::string_view message);
  Result<PeerIdentity> verify_signature(std::string_view message, std::string_view signature);
  std::chrono::seconds get_certificate_lifetime();
  std::uint64_t get_credentials_version();

 private:
  Result<std::string> read_files() const;
  // Removes a certificate chain from the front of `signature`. Returns null unless it is trusted.
  X509* take_signer(std::string_view& signature);

  TlsOptions options_;
  TlsContext context_;
  std::uint64_t version_ = 1;
  std::string encoded_chain_;      // The start of each signature; empty before the first one.
  std::string examined_contents_;  // Of the files, at the latest attempt to load them.
  std::chrono::steady_clock::time_point next_check_time_;
  // Trusted by context_, by their encoding. Decoding and checking one costs five signatures.
  std::map<std::string, CertificatePointer> signers_;
};

// The time until the first certificate of `chain_pem` expires, or an authority that it depends on.
std::optional<std::chrono::seconds> compute_peer_lifetime(const TlsOptions& options,
                                                          std::string_view chain_pem);

// Whether a handshake would accept the first certificate of `chain_pem` now.
bool is_peer_trusted(const TlsOptions& options, std::string_view chain_pem);

}  // namespace twinblk
