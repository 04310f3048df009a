#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <pugixml.hpp>
#include <ranges>
#include <thread>

#include "backup/repository_key.h"
#include "backup/store/object_store.h"
#include "backup/store/s3_credentials.h"
#include "base/backoff.h"
#include "io/http/http_client.h"

namespace twinblk::backup {
namespace {

// After this many attempts, a request to a server that has never answered fails, since the address
// is probably wrong. Any other is reported, and repeated until the deadline.
constexpr int kSilentAttemptCount = 10;
// MinIO answers for an object with bit rot as it does under overload, with a Retry-After.
constexpr int kMaxIsolatedFailureCount = 7;
constexpr int kMaxRedirectCount = 10;

// Empty if OpenSSL does not provide the algorithm.
std::string compute_digest(const EVP_MD* algorithm, std::string_view data) {
  std::string digest(EVP_MAX_MD_SIZE, '\0');
  unsigned size_bytes = 0;
  const int result =
      EVP_Digest(data.data(), data.size(), reinterpret_cast<unsigned char*>(digest.data()),
                 &size_bytes, algorithm, nullptr);
  digest.resize(result == 1 ? size_bytes : 0);
  return digest;
}

// Servers differ in whether a listing quotes the ETag.
std::string make_fingerprint(std::uint64_t size_bytes, std::string entity_tag) {
  std::erase(entity_tag, '"');
  return entity_tag.empty() ? ""
                            : fmt::format("{} {}", size_bytes, encode_url_component(entity_tag));
}

Status convert_response(const HttpRequest& request, const HttpResponse& response,
                        bool may_renew_token) {
  const int status_code = response.status_code;
  if (status_code / 100 == 2) {
    return {};
  }
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  const std::string_view name = error.child_value("Code");
  ErrorCode code = ErrorCode::kFailedPrecondition;
  if (name == "NoSuchKey") {
    code = ErrorCode::kNotFound;
  } else if (status_code == 412) {
    code = ErrorCode::kAlreadyExists;
  } else if (status_code == 507 || name.ends_with("QuotaExceeded")) {
    code = ErrorCode::kNoSpace;
  } else if ((status_code >= 500 && status_code != 501) || status_code == 408 ||
             status_code == 409 || status_code == 429 || name == "RequestTimeout" ||
             (may_renew_token && name == "ExpiredToken")) {
    code = ErrorCode::kUnavailable;
  }
  return make_error(code, "{} {}: HTTP status {} {}: {:.200}", request.method, request.url,
                    status_code, name, error.child_value("Message"));
}

class S3Store final : public ObjectStore {
 public:
  // `base_request` has the bucket's URL.
  S3Store(HttpRequest base_request, S3Credentials credentials, std::string prefix,
          Deadline deadline, const S3Options& options)
      : base_request_(std::move(base_request)),
        prefix_(std::move(prefix)),
        deadline_(std::move(deadline)),
        options_(options),
        credentials_(std::move(credentials)) {}

  Result<std::string> read_object(const std::string& key) override {
    Result<HttpResponse> response = send_request(make_request("GET", key));
    RETURN_IF_ERROR(response);
    return std::move(response->body);
  }

  Result<std::string> read_data_object(const std::string& key) override {
    Backoff backoff = make_backoff();
    for (int isolated_count = 0;;) {
      Result<HttpResponse> response =
          send_request(make_request("GET", key), /*waits_for_outage=*/false);
      if (response.get_status().get_code() != ErrorCode::kUnavailable) {
        RETURN_IF_ERROR(response);
        return std::move(response->body);
      }
      if (!send_request(make_request("GET", "config"), /*waits_for_outage=*/false).is_ok()) {
        RETURN_IF_ERROR(read_object("config"));
        isolated_count = 0;
        backoff.reset_delay();
      } else if (++isolated_count == kMaxIsolatedFailureCount) {
        return make_damage_error(
            key, fmt::format("cannot be read, although others can: {}", response.get_status()));
      }
      std::this_thread::sleep_for(backoff.take_delay());
    }
  }

  Result<std::string> write_object(const std::string& key, std::string_view contents,
                                   ExistingFile existing_object) override {
    HttpRequest request = make_request("PUT", key);
    request.body = contents;
    request.headers.emplace_back("Content-Type: application/octet-stream");
    // A bucket with Object Lock requires it.
    if (const std::string digest = compute_digest(EVP_md5(), contents); !digest.empty()) {
      request.headers.push_back("Content-MD5: " + absl::Base64Escape(digest));
    }
    if (existing_object == ExistingFile::kKeep) {
      request.headers.emplace_back("If-None-Match: *");
    }
    const Result<HttpResponse> response = send_request(std::move(request));
    RETURN_IF_ERROR(response);
    return make_fingerprint(contents.size(), response->entity_tag);
  }

  Status delete_object(const std::string& key) override {
    const Status status = send_request(make_request("DELETE", key)).get_status();
    return status.get_code() == ErrorCode::kNotFound ? Status() : status;
  }

  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    const Result<Fingerprints> fingerprints = list_fingerprints(prefix);
    RETURN_IF_ERROR(fingerprints);
    const auto names = std::views::keys(*fingerprints);
    return std::vector<std::string>(names.begin(), names.end());
  }

  Result<Fingerprints> list_fingerprints(const std::string& directory) override {
    const std::string prefix = prefix_ + directory;
    Fingerprints fingerprints;
    std::string token;
    while (true) {
      // libcurl signs the query as it is, so its keys must be sorted.
      HttpRequest request = base_request_;
      request.url += fmt::format(
          "?{}list-type=2&prefix={}",
          token.empty() ? "" : fmt::format("continuation-token={}&", encode_url_component(token)),
          encode_url_component(prefix));
      const Result<HttpResponse> response = send_request(request);
      RETURN_IF_ERROR(response);
      pugi::xml_document document;
      bool is_valid = document.load_buffer(response->body.data(), response->body.size());
      const pugi::xml_node page = document.child("ListBucketResult");
      for (const pugi::xml_node object : page.children("Contents")) {
        const std::string_view key = object.child_value("Key");
        is_valid = is_valid && key.starts_with(prefix);
        fingerprints.emplace(
            is_valid ? key.substr(prefix.size()) : "",
            make_fingerprint(object.child("Size").text().as_ullong(), object.child_value("ETag")));
      }
      const std::string_view truncation = page.child_value("IsTruncated");
      if (is_valid && truncation == "false") {
        return fingerprints;
      }
      const std::string previous = std::exchange(token, page.child_value("NextContinuationToken"));
      if (!is_valid || token.empty() || token == previous) {
        return make_error(ErrorCode::kCorruption, "GET {}: the response is not a valid listing",
                          request.url);
      }
    }
  }

  std::uint64_t count_unanswered_writes() const override { return unanswered_write_count_; }

 private:
  HttpRequest make_request(const std::string& method, const std::string& key) const {
    HttpRequest request = base_request_;
    request.method = method;
    for (const std::filesystem::path& component : std::filesystem::path(prefix_ + key)) {
      request.url += "/" + encode_url_component(component.native());
    }
    return request;
  }

  // The previous ones stay while another program rewrites the file.
  S3Credentials refresh_credentials() {
    const std::lock_guard lock(mutex_);
    if (credentials_.is_from_file) {
      if (Result<S3Credentials> current = load_s3_credentials(); current.is_ok()) {
        credentials_ = *std::move(current);
      }
    }
    return credentials_;
  }

  Result<HttpResponse> send_attempt(HttpRequest request, const S3Credentials& credentials) {
    thread_local HttpClient client;
    request.access_key_id = credentials.access_key_id;
    request.secret_access_key = credentials.secret_access_key;
    if (!credentials.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + credentials.session_token);
    }
    for (int redirect_count = 0;; ++redirect_count) {
      request.timeout = deadline_.get_remaining_time();
      Result<HttpResponse> response = client.send_request(request);
      RETURN_IF_ERROR(response);
      has_answered_ = true;
      if (response->redirect_url.empty() || redirect_count == kMaxRedirectCount) {
        return response;
      }
      request.url = response->redirect_url;
    }
  }

  Backoff make_backoff() const {
    return {options_.max_retry_delay / 128, options_.max_retry_delay};
  }

  // It always repeats a request that has timed out.
  Result<HttpResponse> send_request(HttpRequest request, bool waits_for_outage = true) {
    request.headers.push_back("x-amz-content-sha256: " +
                              absl::BytesToHexString(compute_digest(EVP_sha256(), request.body)));
    Backoff backoff = make_backoff();
    request.stall_timeout = options_.stall_timeout;
    for (int attempt_count = 1;; ++attempt_count) {
      const S3Credentials credentials = refresh_credentials();
      Result<HttpResponse> response = send_attempt(request, credentials);
      Status status = response.is_ok()
                          ? convert_response(request, *response, credentials.is_from_file)
                          : response.get_status();
      if (status.is_ok()) {
        return response;
      }
      const bool is_timeout = status.get_code() == ErrorCode::kTimeout;
      const bool is_transient = is_timeout || status.get_code() == ErrorCode::kUnavailable;
      unanswered_write_count_ += is_transient && request.method == "PUT" ? 1 : 0;
      request.stall_timeout *= is_timeout && attempt_count < kSilentAttemptCount ? 2 : 1;
      const Duration delay =
          std::max(backoff.take_delay(), response.is_ok() ? response->retry_delay : Duration());
      if (!is_transient || (attempt_count >= kSilentAttemptCount && !has_answered_) ||
          delay >= deadline_.get_remaining_time() || (!is_timeout && !waits_for_outage)) {
        return status;
      }
      if (attempt_count == kSilentAttemptCount) {
        spdlog::warn("{}; the request is repeated until --timeout", status);
      }
      std::this_thread::sleep_for(delay);
    }
  }

  HttpRequest base_request_;
  std::string prefix_;  // Empty, or it ends with a slash.
  Deadline deadline_;
  S3Options options_;
  std::atomic<std::uint64_t> unanswered_write_count_ = 0;
  std::atomic<bool> has_answered_ = false;
  std::mutex mutex_;  // Guards the next one.
  S3Credentials credentials_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(std::string_view location,
                                                   const Deadline& deadline,
                                                   const S3Options& options) {
  std::string bucket;
  std::string prefix;
  for (const std::filesystem::path& component : std::filesystem::path(location)) {
    if (component == "/" || component == "." || component == "..") {
      bucket.clear();
      break;
    }
    if (bucket.empty()) {
      bucket = component;
    } else if (!component.empty()) {
      prefix += component.native() + "/";
    }
  }
  if (bucket.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "s3://{} is not s3://BUCKET[/PREFIX]", location);
  }
  const std::string region =
      get_variable("AWS_REGION", get_variable("AWS_DEFAULT_REGION", "us-east-1"));
  HttpRequest request{.url = get_variable("AWS_ENDPOINT_URL_S3", get_variable("AWS_ENDPOINT_URL")),
                      .max_response_bytes = kMaxObjectBytes,
                      .may_use_proxy = true,
                      .ca_file = get_variable("AWS_CA_BUNDLE"),
                      .signature_scope = fmt::format("aws:amz:{}:s3", region)};
  if (request.url.find("://") == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an s3:// repository needs the environment variable AWS_ENDPOINT_URL, as in "
                      "https://HOST");
  }
  Result<S3Credentials> credentials = load_s3_credentials();
  RETURN_IF_ERROR(credentials);
  request.url += (request.url.ends_with('/') ? "" : "/") + encode_url_component(bucket);
  return std::make_unique<S3Store>(std::move(request), *std::move(credentials), std::move(prefix),
                                   deadline, options);
}

}  // namespace twinblk::backup
