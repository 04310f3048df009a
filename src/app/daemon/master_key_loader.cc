#include "app/daemon/master_key_loader.h"

#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/daemon/threads/detached_thread.h"
#include "io/atomic_file.h"
#include "io/file_descriptor.h"
#include "io/http/http_client.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kVaultTimeout = 2s;
constexpr Duration kLoadTimeout = kVaultTimeout + 500ms;
constexpr Duration kPollInterval = 1ms;

Result<std::string> read_vault_secret(const MasterKeyOptions& options) {
  Result<std::string> token = read_whole_file(options.vault_token_file);
  RETURN_IF_ERROR(token);
  std::erase_if(*token,
                [](unsigned char character) { return character <= ' ' || character > '~'; });
  const Result<HttpResponse> response =
      HttpClient().send_request({.url = options.vault_url,
                                 .headers = {"X-Vault-Token: " + *token},
                                 .timeout = kVaultTimeout,
                                 .max_response_bytes = 64 * kKiB,
                                 .ca_file = options.vault_ca_certificate});
  RETURN_IF_ERROR(response);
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

Result<MasterKeySet> read_master_keys(const MasterKeyOptions& options) {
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
      uses_file ? read_whole_file(options.file) : read_vault_secret(options);
  RETURN_IF_ERROR(text);
  Result<MasterKeySet> keys = parse_master_keys(*text);
  if (!keys.is_ok()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}",
                      uses_file ? options.file.native() : options.vault_url,
                      keys.get_status().get_message());
  }
  return keys;
}

class MasterKeyLoader final : public MasterKeySource {
 public:
  MasterKeyLoader(EventLoop& loop, MasterKeyOptions options)
      : loop_(loop), options_(std::move(options)) {}

  Future<Result<MasterKeySet>> load_keys() override {
    // A read that hangs is awaited again, so that threads do not accumulate.
    if (!result_.valid() || is_complete()) {
      const auto promise = std::make_shared<std::promise<Result<MasterKeySet>>>();
      result_ = promise->get_future();
      start_detached_thread(
          [promise, options = options_] { promise->set_value(read_master_keys(options)); });
    }
    return limit_duration(loop_, kLoadTimeout, wait_for_result());
  }

 private:
  bool is_complete() const { return result_.wait_for(0s) == std::future_status::ready; }

  Future<Result<MasterKeySet>> wait_for_result() {
    while (!is_complete()) {
      co_await loop_.sleep_for(kPollInterval);
    }
    co_return result_.get();
  }

  EventLoop& loop_;
  MasterKeyOptions options_;
  std::future<Result<MasterKeySet>> result_;
};

}  // namespace

std::shared_ptr<MasterKeySource> create_master_key_source(EventLoop& loop,
                                                          MasterKeyOptions options) {
  return std::make_shared<MasterKeyLoader>(loop, std::move(options));
}

Result<std::uint64_t> append_master_key(const std::filesystem::path& path) {
  MasterSecret secret;
  generate_secure_bytes(secret.bytes);
  Result<std::string> text =
      std::string("# twinblk master keys. The last one is active. Back up this file.\n");
  struct stat attributes{};
  const bool exists = ::stat(path.c_str(), &attributes) == 0;
  if (exists) {
    RETURN_IF_ERROR(read_master_keys({.file = path}));
    text = read_whole_file(path);
    RETURN_IF_ERROR(text);
  }
  *text += (text->ends_with('\n') ? "" : "\n") + format_master_key(secret);
  const auto write_keys = [&](int descriptor) {
    // The manager's user must still be able to read a file that root has replaced.
    if (exists && ::fchown(descriptor, attributes.st_uid, attributes.st_gid) != 0) {
      return make_file_error("keep the owner of", path.native(), errno);
    }
    return write_contents(descriptor, path, *text);
  };
  RETURN_IF_ERROR(
      create_file_atomically(std::filesystem::weakly_canonical(std::filesystem::absolute(path)),
                             exists ? attributes.st_mode & 0660 : 0600,
                             exists ? ExistingFile::kReplace : ExistingFile::kKeep, write_keys));
  return compute_master_key_id(secret);
}

}  // namespace twinblk
