#include "app/daemon/master_key_loader.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "base/backoff.h"
#include "io/atomic_file.h"
#include "io/detached_thread.h"
#include "io/file_descriptor.h"
#include "io/http/http_client.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// The system's resolver asks its third name server after 10 s.
constexpr Duration kVaultTimeout = 14s;
constexpr Duration kVaultRetryDuration = 3s;
constexpr Duration kLoadTimeout = kVaultTimeout + 1s;
constexpr Duration kPollInterval = 1ms;
constexpr int kMaxRedirectCount = 3;

// A lagging standby, a rate quota, or an election. A sealed Vault's 503 lasts.
bool is_transient_status(int status_code) {
  return status_code == 412 || status_code == 429 || (status_code >= 500 && status_code != 503);
}

Result<HttpResponse> send_vault_request(HttpClient& client, HttpRequest request) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  Backoff backoff(50ms, 1s);
  for (int redirect_count = 0;;) {
    request.timeout = start_time + kVaultTimeout - std::chrono::steady_clock::now();
    Result<HttpResponse> response = client.send_request(request);
    RETURN_IF_ERROR(response);
    if (!response->redirect_url.empty() && redirect_count++ < kMaxRedirectCount) {
      request.url = response->redirect_url;
    } else if (is_transient_status(response->status_code) &&
               std::chrono::steady_clock::now() < start_time + kVaultRetryDuration) {
      std::this_thread::sleep_for(backoff.take_delay());
    } else {
      return response;
    }
  }
}

Result<std::string> read_vault_secret(const MasterKeyOptions& options, HttpClient& client) {
  Result<std::string> token = read_whole_file(options.vault_token_file);
  RETURN_IF_ERROR(token);
  std::erase_if(*token,
                [](unsigned char character) { return character <= ' ' || character > '~'; });
  const Result<HttpResponse> response =
      send_vault_request(client, {.url = options.vault_url,
                                  .headers = {"X-Vault-Token: " + *token},
                                  .max_response_bytes = 64 * kKiB,
                                  .ca_file = options.vault_ca_certificate});
  if (!response.is_ok()) {
    return make_error(response.get_status().get_code(), "Vault has not answered: {}",
                      response.get_status().get_message());
  }
  if (response->status_code != 200) {
    return make_error(ErrorCode::kUnavailable,
                      "Vault answered {} with status_code={} (403: the token may not read it; 404: "
                      "no such secret; 503: sealed)",
                      options.vault_url, response->status_code);
  }
  try {
    return nlohmann::json::parse(response->body)
        .at("data")
        .at("data")
        .at("keys")
        .get<std::string>();
  } catch (const nlohmann::json::exception&) {
    // The exception's message may quote a secret.
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a KV version 2 secret with the field `keys`", options.vault_url);
  }
}

Result<MasterKeySet> parse_key_source(std::string_view text, const std::string& source_name) {
  Result<MasterKeySet> keys = parse_master_keys(text);
  if (!keys.is_ok()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", source_name,
                      keys.get_status().get_message());
  }
  return keys;
}

Result<MasterKeySet> read_master_keys(const MasterKeyOptions& options, HttpClient& client) {
  const bool uses_file = options.vault_url.empty();
  std::error_code error;
  if (uses_file && !std::filesystem::exists(options.file, error) && !error) {
    return make_error(ErrorCode::kNotFound,
                      "{0} does not exist. Copy it from another manager or from its backup. If the "
                      "cluster is new or was just upgraded, run `twinblk key generate {0}` once, "
                      "and copy that file to every manager",
                      options.file.native());
  }
  const Result<std::string> text =
      uses_file ? read_whole_file(options.file) : read_vault_secret(options, client);
  RETURN_IF_ERROR(text);
  return parse_key_source(*text, uses_file ? options.file.native() : options.vault_url);
}

class MasterKeyLoader final : public MasterKeySource {
 public:
  MasterKeyLoader(EventLoop& loop, MasterKeyOptions options)
      : loop_(loop), options_(std::move(options)) {}

  Future<Result<MasterKeySet>> load_keys() override {
    return limit_duration(loop_, kLoadTimeout, read_on_thread());
  }

 private:
  Future<> wait_for_thread() {
    while (result_.valid() && result_.wait_for(0s) != std::future_status::ready) {
      co_await loop_.sleep_for(kPollInterval);
    }
  }

  Future<Result<MasterKeySet>> read_on_thread() {
    // Threads do not accumulate behind a read that hangs, and its result may be outdated.
    co_await wait_for_thread();
    const auto promise = std::make_shared<std::promise<Result<MasterKeySet>>>();
    result_ = promise->get_future();
    start_detached_thread([promise, options = options_, client = client_] {
      promise->set_value(read_master_keys(options, *client));
    });
    co_await wait_for_thread();
    co_return result_.get();
  }

  EventLoop& loop_;
  MasterKeyOptions options_;
  // It keeps Vault's address and connection from one read to the next.
  std::shared_ptr<HttpClient> client_ = std::make_shared<HttpClient>();
  std::future<Result<MasterKeySet>> result_;
};

// The manager's user must still be able to read a file that root has replaced.
Status copy_permissions(const std::filesystem::path& path, int descriptor) {
  constexpr const char* kAclName = "system.posix_acl_access";
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0 ||
      ::fchown(descriptor, attributes.st_uid, attributes.st_gid) != 0 ||
      ::fchmod(descriptor, attributes.st_mode & 0664) != 0) {
    return make_file_error("keep the owner and mode of", path.native());
  }
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t acl_bytes = ::getxattr(path.c_str(), kAclName, acl.data(), acl.size());
  if (acl_bytes > 0 &&
      ::fsetxattr(descriptor, kAclName, acl.data(), static_cast<std::size_t>(acl_bytes), 0) != 0) {
    return make_file_error("keep the access control list of", path.native());
  }
  return {};
}

}  // namespace

std::shared_ptr<MasterKeySource> create_master_key_source(EventLoop& loop,
                                                          MasterKeyOptions options) {
  return std::make_shared<MasterKeyLoader>(loop, std::move(options));
}

Result<std::uint64_t> append_master_key(const std::filesystem::path& path) {
  MasterSecret secret;
  generate_secure_bytes(secret.bytes);
  std::error_code error;
  const bool exists = std::filesystem::exists(path, error);
  // It runs under the lock of the temporary file, so it reads a concurrent command's key.
  const auto write_keys = [&](int descriptor) -> Status {
    Result<std::string> text =
        std::string("# twinblk master keys. The last one is active. Back up this file.\n");
    if (exists) {
      text = read_whole_file(path);
      RETURN_IF_ERROR(text);
      RETURN_IF_ERROR(parse_key_source(*text, path));
      RETURN_IF_ERROR(copy_permissions(path, descriptor));
    }
    *text += (text->ends_with('\n') ? "" : "\n") + format_master_key(secret);
    return write_contents(descriptor, path, *text);
  };
  RETURN_IF_ERROR(create_file_atomically(
      std::filesystem::weakly_canonical(std::filesystem::absolute(path)), 0600,
      exists ? ExistingFile::kReplace : ExistingFile::kKeep, write_keys));
  return compute_master_key_id(secret);
}

}  // namespace twinblk
