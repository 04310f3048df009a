#include "io/tls/revocation_list.h"

#include <openssl/pem.h>

#include "io/tls/openssl_support.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

// RFC 5280 allows 20 bytes, and asks to accept longer ones.
constexpr std::size_t kMaxSerialNumberLength = 64;

using NumberPointer = OpensslPointer<BIGNUM, BN_free>;
using ListPointer = OpensslPointer<X509_CRL, X509_CRL_free>;

std::string format_serial_number(const ASN1_INTEGER* integer) {
  const NumberPointer number(ASN1_INTEGER_to_BN(integer, nullptr));
  char* digits = number ? BN_bn2hex(number.get()) : nullptr;
  std::string text = digits != nullptr ? digits : "";
  OPENSSL_free(digits);
  return text;
}

bool add_entry(X509_CRL& list, const std::string& serial_number, ASN1_TIME& time) {
  BIGNUM* parsed = nullptr;
  BN_hex2bn(&parsed, serial_number.c_str());
  const NumberPointer number(parsed);
  const OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free> integer(
      number ? BN_to_ASN1_INTEGER(number.get(), nullptr) : nullptr);
  OpensslPointer<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  return integer && entry && X509_REVOKED_set_serialNumber(entry.get(), integer.get()) == 1 &&
         X509_REVOKED_set_revocationDate(entry.get(), &time) == 1 &&
         X509_CRL_add0_revoked(&list, entry.release()) == 1;
}

}  // namespace

Result<CertificateDescription> read_certificate_description(const std::filesystem::path& path) {
  const Result<CertificatePointer> certificate = read_certificate(path);
  RETURN_IF_ERROR(certificate);
  return CertificateDescription{get_certificate_identity(**certificate),
                                format_serial_number(X509_get0_serialNumber(certificate->get()))};
}

std::string parse_serial_number(std::string_view pem) {
  const CertificatePointer certificate = pem.empty() ? nullptr : parse_certificate(pem);
  return certificate ? format_serial_number(X509_get0_serialNumber(certificate.get())) : "";
}

Result<std::set<std::string>> read_revocation_list(const std::filesystem::path& path) {
  const BioPointer file(BIO_new_file(path.c_str(), "r"));
  const ListPointer list(file ? PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr)
                              : nullptr);
  if (!list) {
    return make_openssl_error(ErrorCode::kCorruption, "read", path.native());
  }
  std::set<std::string> serial_numbers;
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    serial_numbers.insert(format_serial_number(
        X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return serial_numbers;
}

Status write_revocation_list(const std::filesystem::path& path,
                             const std::set<std::string>& serial_numbers) {
  const ListPointer list(X509_CRL_new());
  const OpensslPointer<ASN1_TIME, ASN1_TIME_free> time(ASN1_TIME_set(nullptr, 0));
  const OpensslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
  const BioPointer output(BIO_new(BIO_s_mem()));
  bool is_encoded = list && time && key && output &&
                    X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                    X509_CRL_set1_lastUpdate(list.get(), time.get()) == 1;
  for (const std::string& serial_number : serial_numbers) {
    is_encoded = is_encoded &&
                 (!is_valid_serial_number(serial_number) || add_entry(*list, serial_number, *time));
  }
  if (!is_encoded || X509_CRL_sign(list.get(), key.get(), EVP_sha256()) <= 0 ||
      PEM_write_bio_X509_CRL(output.get(), list.get()) != 1) {
    return make_openssl_error(ErrorCode::kInternal, "encode", path.native());
  }
  char* text = nullptr;
  const auto size_bytes = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return replace_file(path, {text, size_bytes});
}

bool is_valid_serial_number(std::string_view text) {
  return !text.empty() && text.size() <= kMaxSerialNumberLength &&
         text.find_first_not_of("0123456789ABCDEF") == std::string_view::npos;
}

}  // namespace twinblk
