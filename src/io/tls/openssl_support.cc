#include "io/tls/openssl_support.h"

#include <openssl/pem.h>

#include <string>
#include <system_error>

#include "base/check.h"

namespace twinblk {
namespace {

std::string get_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) {
    return {};
  }
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

}  // namespace

Status make_openssl_error(ErrorCode code, std::string_view action, std::string_view object) {
  const auto error = ERR_get_error();
  ERR_clear_error();
  std::string reason = "unknown OpenSSL error";
  if (ERR_SYSTEM_ERROR(error)) {
    reason = std::generic_category().message(ERR_GET_REASON(error));
  } else if (const char* text = ERR_reason_error_string(error)) {
    reason = text;
  }
  return make_error(code, "cannot {} {}: {}", action, object, reason);
}

Result<CertificatePointer> read_certificate(const std::filesystem::path& path) {
  const BioPointer file(BIO_new_file(path.c_str(), "re"));
  CertificatePointer certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)
                                      : nullptr);
  if (!certificate) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "read the certificate", path.native());
  }
  return certificate;
}

CertificatePointer parse_certificate(std::string_view pem) {
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  return CertificatePointer(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
}

std::chrono::seconds get_remaining_lifetime(const X509& certificate) {
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(&certificate));
  return std::chrono::days(day_count) + std::chrono::seconds(second_count);
}

std::string compute_public_key_id(const X509& certificate) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(X509_pubkey_digest(&certificate, EVP_sha256(),
                           reinterpret_cast<unsigned char*>(digest.data()), nullptr) == 1);
  return digest;
}

PeerIdentity get_certificate_identity(const X509& certificate) {
  return {.name = get_subject_field(certificate, NID_commonName),
          .role = get_subject_field(certificate, NID_organizationalUnitName)};
}

}  // namespace twinblk
