#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

template <auto Free>
struct OpensslDeleter {
  void operator()(auto* object) const { Free(object); }
};

template <typename T, auto Free>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<Free>>;

using BioPointer = OpensslPointer<BIO, BIO_free>;
using CertificatePointer = OpensslPointer<X509, X509_free>;

// Returns "cannot <action> <object>: <reason>" and clears this thread's OpenSSL error queue.
Status make_openssl_error(ErrorCode code, std::string_view action, std::string_view object);

Result<CertificatePointer> read_certificate(const std::filesystem::path& path);

// Returns null if `pem` does not begin with a certificate.
CertificatePointer parse_certificate(std::string_view pem);

// Negative if the certificate has expired.
std::chrono::seconds get_remaining_lifetime(const X509& certificate);

// The SHA-256 of the public key, which a reissued certificate keeps.
std::string compute_public_key_id(const X509& certificate);

// Returns the subject's CN and OU; a missing one is empty.
PeerIdentity get_certificate_identity(const X509& certificate);

}  // namespace twinblk
