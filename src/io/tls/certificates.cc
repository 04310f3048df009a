#include "io/tls/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <initializer_list>
#include <utility>

#include "io/atomic_file.h"
#include "io/tls/openssl_support.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

// Tolerates a verifier whose clock is behind.
constexpr int kBackdatingDays = 1;

struct Credentials {
  KeyPointer key;
  CertificatePointer certificate;
};

bool add_subject_field(X509* certificate, int field_id, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

// Returns a new key and its unsigned certificate.
Result<Credentials> create_credentials(const CertificateRequest& request) {
  if (request.validity_days <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "validity_days={} is not positive",
                      request.validity_days);
  }
  Credentials credentials{KeyPointer(EVP_EC_gen("P-256")), CertificatePointer(X509_new())};
  X509* certificate = credentials.certificate.get();
  const OpensslPointer<BIGNUM, BN_free> serial(BN_new());
  const bool is_ok =
      credentials.key && certificate != nullptr && serial &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), request.validity_days, 0, nullptr) !=
          nullptr &&
      add_subject_field(certificate, NID_organizationalUnitName, request.role) &&
      add_subject_field(certificate, NID_commonName, request.name) &&
      X509_set_pubkey(certificate, credentials.key.get()) == 1;
  if (!is_ok) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "create a certificate for",
                              fmt::format("name=\"{}\" role=\"{}\"", request.name, request.role));
  }
  return credentials;
}

// Builds each name separately, because OpenSSL's text syntax would interpret commas in one.
Status add_alternative_names(X509* certificate, const CertificateRequest& request) {
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  std::vector<std::string> hosts = request.hosts;
  if (std::ranges::find(hosts, request.name) == hosts.end()) {
    hosts.push_back(request.name);
  }
  for (const std::string& host : hosts) {
    if (host.empty() || !std::ranges::all_of(host, [](char c) { return c > ' ' && c <= '~'; })) {
      return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not a host name or an IP address",
                        host);
    }
    const OpensslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
        a2i_IPADDRESS(host.c_str()));
    GENERAL_NAME* name =
        a2i_GENERAL_NAME(nullptr, nullptr, nullptr, address ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
    CHECK(name != nullptr && sk_GENERAL_NAME_push(names.get(), name) > 0);
  }
  CHECK(X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0, 0) == 1);
  return {};
}

Status sign_certificate(X509* certificate, const Credentials& issuer,
                        std::initializer_list<std::pair<int, const char*>> extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  bool is_ok =
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1;
  for (const auto& [extension_id, value] : extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value));
    is_ok = is_ok && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  if (!is_ok || X509_sign(certificate, issuer.key.get(), EVP_sha256()) <= 0) {
    return make_openssl_error(ErrorCode::kInternal, "sign", "a certificate");
  }
  return {};
}

Status write_pem_file(const std::filesystem::path& path, mode_t mode, ExistingFile existing_file,
                      const std::function<int(BIO*)>& write_pem) {
  return create_file_atomically(path, mode, existing_file, [&](int descriptor) {
    const BioPointer file(BIO_new_fd(descriptor, BIO_NOCLOSE));
    return file && write_pem(file.get()) == 1
               ? Status()
               : make_openssl_error(ErrorCode::kIoError, "write", path.native());
  });
}

// The key is written first, so that an existing certificate implies an existing key.
Status write_credentials(const Credentials& credentials, const CertificatePaths& output,
                         ExistingFile existing_file) {
  RETURN_IF_ERROR(write_pem_file(output.private_key_path, 0600, existing_file, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, credentials.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  }));
  return write_pem_file(output.certificate_path, 0644, existing_file, [&](BIO* file) {
    return PEM_write_bio_X509(file, credentials.certificate.get());
  });
}

Result<Credentials> read_credentials(const CertificatePaths& paths) {
  Result<CertificatePointer> certificate = read_certificate(paths.certificate_path);
  RETURN_IF_ERROR(certificate);
  const BioPointer file(BIO_new_file(paths.private_key_path.c_str(), "re"));
  KeyPointer key(file ? PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!key || X509_check_private_key(certificate->get(), key.get()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "use the private key",
                              paths.private_key_path.native());
  }
  return Credentials{std::move(key), *std::move(certificate)};
}

// A master key or an authority's key can have the name of a certificate's key.
Status require_replaceable_key(const CertificatePaths& paths) {
  const Result<std::string> contents = read_whole_file(paths.private_key_path);
  if (contents.get_status().get_code() == ErrorCode::kNotFound) {
    return {};
  }
  RETURN_IF_ERROR(contents);
  const std::size_t start = contents->find("-----BEGIN ");
  const bool is_private_key =
      start != std::string::npos && contents->find("PRIVATE KEY-----", start) != std::string::npos;
  const Result<CertificatePointer> certificate = read_certificate(paths.certificate_path);
  const bool is_authority =
      certificate.is_ok() && (X509_get_extension_flags(certificate->get()) & EXFLAG_CA) != 0;
  if (is_authority || (!is_private_key && !contents->empty())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} exists and is {}, so it is not replaced; choose another name",
                      paths.private_key_path.native(),
                      is_authority ? "an authority's key" : "not a certificate's private key");
  }
  return {};
}

}  // namespace

Status create_certificate_authority(const CertificatePaths& output, int validity_days) {
  std::error_code ignored_error;
  if (std::filesystem::exists(output.certificate_path, ignored_error)) {
    return make_error(ErrorCode::kAlreadyExists, "the certificate authority {} already exists",
                      output.certificate_path.native());
  }
  if (std::filesystem::exists(
          std::filesystem::symlink_status(output.private_key_path, ignored_error))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the private key {} exists without its certificate {}; put the certificate "
                      "back, or create the new authority in another directory",
                      output.private_key_path.native(), output.certificate_path.native());
  }
  const Result<Credentials> authority = create_credentials(
      {.name = "twinblk cluster CA", .role = "authority", .validity_days = validity_days});
  RETURN_IF_ERROR(authority);
  RETURN_IF_ERROR(sign_certificate(authority->certificate.get(), *authority,
                                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                    {NID_subject_key_identifier, "hash"}}));
  return write_credentials(*authority, output, ExistingFile::kKeep);
}

Status issue_certificate(const CertificatePaths& authority, const CertificateRequest& request,
                         const CertificatePaths& output) {
  const Result<Credentials> issuer = read_credentials(authority);
  RETURN_IF_ERROR(issuer);
  RETURN_IF_ERROR(require_replaceable_key(output));
  const Result<Credentials> subject = create_credentials(request);
  RETURN_IF_ERROR(subject);
  RETURN_IF_ERROR(add_alternative_names(subject->certificate.get(), request));
  RETURN_IF_ERROR(sign_certificate(subject->certificate.get(), *issuer,
                                   {{NID_basic_constraints, "critical,CA:FALSE"},
                                    {NID_key_usage, "critical,digitalSignature"},
                                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                                    {NID_subject_key_identifier, "hash"},
                                    {NID_authority_key_identifier, "keyid"}}));
  return write_credentials(*subject, output, ExistingFile::kReplace);
}

}  // namespace twinblk
