#include "io/tls/trust_follower.h"

#include <set>
#include <thread>

#include "io/tls/peer_revocations.h"
#include "io/tls/tls_credentials.h"

namespace twinblk {
namespace {

constexpr auto kCheckInterval = std::chrono::milliseconds(250);

std::set<std::string> list_authority_ids(const TlsContext& context) {
  std::set<std::string> ids;
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context.get()));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (const X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index))) {
      ids.insert(compute_public_key_id(*authority));
    }
  }
  return ids;
}

}  // namespace

// It names the removed authorities, because another thread may load a new one before this one does.
void follow_peer_trust(const TlsOptions& options) {
  std::optional<TlsCredentials> credentials;
  std::set<std::string> seen_ids;
  for (;; std::this_thread::sleep_for(kCheckInterval)) {
    if (!credentials) {
      Result<TlsContext> context = create_tls_context(options);
      if (!context.is_ok()) {
        continue;
      }
      credentials.emplace(options, *std::move(context));
    }
    const std::set<std::string> trusted_ids = list_authority_ids(credentials->get_context());
    seen_ids.insert(trusted_ids.begin(), trusted_ids.end());
    std::set<std::string> removed_ids = seen_ids;
    std::erase_if(removed_ids, [&](const std::string& id) { return trusted_ids.contains(id); });
    end_untrusted_watches(std::move(removed_ids));
  }
}

}  // namespace twinblk
