#include "io/tls/tls_credentials.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "io/whole_file.h"

namespace twinblk {
namespace {

constexpr auto kCheckInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxSignerCount = 32;

using DigestPointer = OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;
using VerificationPointer = OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free>;

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Returns null unless a trusted authority issued the certificate. It ignores expiry.
VerificationPointer verify_issuer(const TlsContext& context, X509* certificate,
                                  STACK_OF(X509) * intermediates) {
  VerificationPointer verification(X509_STORE_CTX_new());
  if (!verification ||
      X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context.get()), certificate,
                          intermediates) != 1) {
    return nullptr;
  }
  X509_STORE_CTX_set_flags(verification.get(), X509_V_FLAG_NO_CHECK_TIME);
  return X509_verify_cert(verification.get()) == 1 ? std::move(verification) : nullptr;
}

STACK_OF(X509) * get_own_intermediates(const TlsContext& context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&intermediates));
  return intermediates;
}

std::chrono::seconds compute_chain_lifetime(const TlsContext& context, X509* certificate,
                                            STACK_OF(X509) * intermediates) {
  std::chrono::seconds lifetime = get_remaining_lifetime(*certificate);
  if (const VerificationPointer verification = verify_issuer(context, certificate, intermediates)) {
    const auto* chain = X509_STORE_CTX_get0_chain(verification.get());
    for (int index = 0; index < sk_X509_num(chain); ++index) {
      lifetime = std::min(lifetime, get_remaining_lifetime(*sk_X509_value(chain, index)));
    }
  }
  return lifetime;
}

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

void append_certificate(std::string& output, const X509* certificate) {
  const std::size_t offset = output.size();
  output.resize(offset + static_cast<std::size_t>(i2d_X509(certificate, nullptr)));
  auto* bytes = reinterpret_cast<unsigned char*>(&output[offset]);
  i2d_X509(certificate, &bytes);
}

PeerIdentity get_own_identity(const TlsContext& context) {
  return get_certificate_identity(*SSL_CTX_get0_certificate(context.get()));
}

Status validate_replacement(const TlsContext& current, const TlsContext& replacement) {
  const PeerIdentity expected = get_own_identity(current);
  const PeerIdentity actual = get_own_identity(replacement);
  if (actual.name != expected.name || actual.role != expected.role) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the certificate has name={} role={}, expected name={} role={}", actual.name,
                      actual.role, expected.name, expected.role);
  }
  if (!verify_issuer(replacement, SSL_CTX_get0_certificate(replacement.get()),
                     get_own_intermediates(replacement))) {
    ERR_clear_error();
    return make_error(ErrorCode::kInvalidArgument,
                      "ca_certificate does not contain the issuer of the certificate");
  }
  return {};
}

struct PeerChain {
  PeerChain(const TlsOptions& options, std::string_view pem) {
    const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
    while (X509* element = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
      sk_X509_push(certificates.get(), element);
    }
    if (context) {
      // If this fails, no authority is trusted.
      SSL_CTX_load_verify_file(context.get(), options.ca_certificate_path.c_str());
    }
  }
  ~PeerChain() { ERR_clear_error(); }

  X509* get_leaf() const { return context ? sk_X509_value(certificates.get(), 0) : nullptr; }

  OpensslPointer<STACK_OF(X509), free_chain> certificates{sk_X509_new_null()};
  TlsContext context{SSL_CTX_new(TLS_method()), SSL_CTX_free};
};

}  // namespace

TlsCredentials::TlsCredentials(TlsOptions options, TlsContext context)
    : options_(std::move(options)), context_(std::move(context)) {
  if (Result<std::string> contents = read_files(); contents.is_ok()) {
    examined_contents_ = *std::move(contents);
  }
}

Result<std::string> TlsCredentials::read_files() const {
  std::string all_contents;
  for (const std::filesystem::path* path :
       {&options_.ca_certificate_path, &options_.certificate_path, &options_.private_key_path}) {
    const Result<std::string> contents = read_whole_file(*path);
    RETURN_IF_ERROR(contents);
    all_contents += *contents;
  }
  return all_contents;
}

const TlsContext& TlsCredentials::get_context() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_check_time_) {
    return context_;
  }
  next_check_time_ = now + kCheckInterval;
  Result<std::string> contents = read_files();
  if (!contents.is_ok()) {
    // The error stands for the contents, so that it is logged once.
    contents = std::string(contents.get_status().get_message());
  }
  if (*contents == examined_contents_) {
    return context_;
  }
  examined_contents_ = *std::move(contents);
  Result<TlsContext> replacement = create_tls_context(options_);
  const Status status =
      replacement.is_ok() ? validate_replacement(context_, *replacement) : replacement.get_status();
  if (status.is_ok()) {
    context_ = *std::move(replacement);
    signers_.clear();
    encoded_chain_.clear();
    ++version_;
    spdlog::info("loaded the changed TLS files of certificate={}",
                 options_.certificate_path.native());
  } else {
    spdlog::warn("keeping the previous TLS files: {}", status);
  }
  return context_;
}

std::uint64_t TlsCredentials::get_credentials_version() {
  get_context();
  return version_;
}

// The signature is the signer's certificate and the intermediate authorities that it needs, in DER,
// followed by the signature of its key.
Result<std::string> TlsCredentials::sign_message(std::string_view message) {
  const TlsContext& context = get_context();
  EVP_PKEY* key = SSL_CTX_get0_privatekey(context.get());
  if (encoded_chain_.empty()) {
    X509* certificate = SSL_CTX_get0_certificate(context.get());
    append_certificate(encoded_chain_, certificate);
    const auto* intermediates =
        verify_issuer(context, certificate, nullptr) ? nullptr : get_own_intermediates(context);
    for (int index = 0; index < sk_X509_num(intermediates); ++index) {
      append_certificate(encoded_chain_, sk_X509_value(intermediates, index));
    }
  }
  const std::size_t certificate_bytes = encoded_chain_.size();
  auto signature_bytes = static_cast<std::size_t>(EVP_PKEY_get_size(key));
  std::string result = encoded_chain_ + std::string(signature_bytes, '\0');
  auto* output = reinterpret_cast<unsigned char*>(&result[certificate_bytes]);
  const DigestPointer digest(EVP_MD_CTX_new());
  if (!digest || EVP_DigestSignInit(digest.get(), nullptr, nullptr, nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), output, &signature_bytes, get_bytes(message), message.size()) !=
          1) {
    return make_openssl_error(ErrorCode::kInternal, "sign with",
                              options_.private_key_path.native());
  }
  result.resize(certificate_bytes + signature_bytes);
  return result;
}

X509* TlsCredentials::take_signer(std::string_view& signature) {
  const TlsContext& context = get_context();
  for (const auto& [encoding, certificate] : signers_) {
    if (signature.starts_with(encoding)) {
      signature.remove_prefix(encoding.size());
      return certificate.get();
    }
  }
  const unsigned char* input = get_bytes(signature);
  const unsigned char* end = input + signature.size();
  const OpensslPointer<STACK_OF(X509), free_chain> chain(sk_X509_new_null());
  while (X509* element = d2i_X509(nullptr, &input, end - input)) {
    sk_X509_push(chain.get(), element);
  }
  ERR_clear_error();  // The key's signature is not a certificate.
  CertificatePointer certificate(sk_X509_shift(chain.get()));
  if (!certificate || !verify_issuer(context, certificate.get(), chain.get())) {
    return nullptr;
  }
  if (signers_.size() == kMaxSignerCount) {
    signers_.clear();
  }
  const std::string encoding(
      signature.substr(0, static_cast<std::size_t>(input - get_bytes(signature))));
  signature.remove_prefix(encoding.size());
  return (signers_[encoding] = std::move(certificate)).get();
}

Result<PeerIdentity> TlsCredentials::verify_signature(std::string_view message,
                                                      std::string_view signature) {
  const X509* certificate = take_signer(signature);
  const DigestPointer digest(EVP_MD_CTX_new());
  if (certificate == nullptr || !digest ||
      EVP_DigestVerifyInit(digest.get(), nullptr, nullptr, nullptr,
                           X509_get0_pubkey(certificate)) != 1 ||
      EVP_DigestVerify(digest.get(), get_bytes(signature), signature.size(), get_bytes(message),
                       message.size()) != 1) {
    ERR_clear_error();
    signers_.clear();  // An entry may be only a prefix of this signer's chain.
    return make_error(ErrorCode::kPermissionDenied,
                      "the signature is invalid, or its certificate has no trusted issuer");
  }
  return get_certificate_identity(*certificate);
}

std::chrono::seconds TlsCredentials::get_certificate_lifetime() {
  const TlsContext& context = get_context();
  return compute_chain_lifetime(context, SSL_CTX_get0_certificate(context.get()),
                                get_own_intermediates(context));
}

std::optional<std::chrono::seconds> compute_peer_lifetime(const TlsOptions& options,
                                                          std::string_view chain_pem) {
  const PeerChain chain(options, chain_pem);
  if (chain.get_leaf() == nullptr) {
    return std::nullopt;
  }
  return compute_chain_lifetime(chain.context, chain.get_leaf(), chain.certificates.get());
}

bool is_peer_trusted(const TlsOptions& options, std::string_view chain_pem) {
  const PeerChain chain(options, chain_pem);
  X509* leaf = chain.get_leaf();
  return leaf != nullptr && verify_issuer(chain.context, leaf, chain.certificates.get()) &&
         compute_chain_lifetime(chain.context, leaf, chain.certificates.get()).count() >= 0;
}

}  // namespace twinblk
