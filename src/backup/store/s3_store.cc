#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <pugixml.hpp>
#include <thread>

#include "backup/store/object_store.h"
#include "base/backoff.h"
#include "io/http/http_client.h"

namespace twinblk::backup {
namespace {

constexpr int kMaxAttemptCount = 10;
// It doubles at each expiry, because buffers on the path hide the progress of a slow upload.
constexpr Duration kInitialStallTimeout = std::chrono::seconds(60);

std::string get_variable(const char* name, const std::string& default_value = "") {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr && *value != '\0' ? value : default_value;
}

Status convert_response(const HttpRequest& request, const HttpResponse& response) {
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
             status_code == 409 || status_code == 429 || name == "RequestTimeout") {
    code = ErrorCode::kUnavailable;
  }
  return make_error(code, "{} {}: HTTP status {} {}: {:.200}", request.method, request.url,
                    status_code, name, error.child_value("Message"));
}

class S3Store final : public ObjectStore {
 public:
  // `base_request` has the bucket's URL and the credentials.
  S3Store(HttpRequest base_request, std::string prefix, TimePoint deadline)
      : base_request_(std::move(base_request)), prefix_(std::move(prefix)), deadline_(deadline) {}

  Result<std::string> read_object(const std::string& key) override {
    return send_request(make_request("GET", key));
  }

  Status write_object(const std::string& key, std::string_view contents,
                      ExistingFile existing_object) override {
    HttpRequest request = make_request("PUT", key);
    request.body = contents;
    request.headers.emplace_back("Content-Type: application/octet-stream");
    if (existing_object == ExistingFile::kKeep) {
      request.headers.emplace_back("If-None-Match: *");
    }
    return send_request(std::move(request)).get_status();
  }

  Status delete_object(const std::string& key) override {
    const Status status = send_request(make_request("DELETE", key)).get_status();
    return status.get_code() == ErrorCode::kNotFound ? Status() : status;
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    const std::string prefix = prefix_ + directory;
    std::vector<std::string> names;
    std::string token;
    while (true) {
      // libcurl signs the query as it is, so its keys must be sorted.
      HttpRequest request = base_request_;
      request.url += fmt::format(
          "?{}list-type=2&prefix={}",
          token.empty() ? "" : fmt::format("continuation-token={}&", encode_url_component(token)),
          encode_url_component(prefix));
      const Result<std::string> body = send_request(request);
      RETURN_IF_ERROR(body);
      pugi::xml_document document;
      bool is_valid = document.load_buffer(body->data(), body->size());
      const pugi::xml_node page = document.child("ListBucketResult");
      for (const pugi::xml_node object : page.children("Contents")) {
        const std::string_view key = object.child_value("Key");
        is_valid = is_valid && key.starts_with(prefix);
        names.emplace_back(is_valid ? key.substr(prefix.size()) : "");
      }
      const std::string_view truncation = page.child_value("IsTruncated");
      if (is_valid && truncation == "false") {
        return names;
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

  Result<std::string> send_request(HttpRequest request) {
    thread_local HttpClient client;
    std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
    SHA256(reinterpret_cast<const unsigned char*>(request.body.data()), request.body.size(),
           hash.data());
    request.headers.push_back(fmt::format("x-amz-content-sha256: {:02x}", fmt::join(hash, "")));
    Backoff backoff(std::chrono::milliseconds(100), std::chrono::seconds(15));
    request.stall_timeout = kInitialStallTimeout;
    const std::string original_url = request.url;
    for (int attempt_count = 1;; ++attempt_count) {
      request.timeout = deadline_ - std::chrono::steady_clock::now();
      Result<HttpResponse> response = client.send_request(request);
      if (response.is_ok() && !response->redirect_url.empty() && attempt_count < kMaxAttemptCount) {
        request.url = response->redirect_url;
        continue;
      }
      Status status =
          response.is_ok() ? convert_response(request, *response) : response.get_status();
      if (status.is_ok()) {
        return std::move(response->body);
      }
      const bool is_timeout = status.get_code() == ErrorCode::kTimeout;
      const bool is_transient = is_timeout || status.get_code() == ErrorCode::kUnavailable;
      unanswered_write_count_ += is_transient && request.method == "PUT" ? 1 : 0;
      request.stall_timeout *= is_timeout ? 2 : 1;
      if (!is_transient || attempt_count == kMaxAttemptCount ||
          std::chrono::steady_clock::now() + backoff.get_delay() >= deadline_) {
        return status;
      }
      std::this_thread::sleep_for(backoff.take_delay());
      request.url = original_url;
    }
  }

  HttpRequest base_request_;
  std::string prefix_;  // Empty, or it ends with a slash.
  TimePoint deadline_;
  std::atomic<std::uint64_t> unanswered_write_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(std::string_view location, TimePoint deadline) {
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
                      .ca_file = get_variable("AWS_CA_BUNDLE"),
                      .signature_scope = fmt::format("aws:amz:{}:s3", region),
                      .access_key_id = get_variable("AWS_ACCESS_KEY_ID"),
                      .secret_access_key = get_variable("AWS_SECRET_ACCESS_KEY")};
  if (request.url.find("://") == std::string::npos || request.access_key_id.empty() ||
      request.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an s3:// repository needs the environment variables AWS_ENDPOINT_URL (as in "
                      "https://HOST), AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  if (const std::string token = get_variable("AWS_SESSION_TOKEN"); !token.empty()) {
    request.headers.push_back("x-amz-security-token: " + token);
  }
  request.url += (request.url.ends_with('/') ? "" : "/") + encode_url_component(bucket);
  return std::make_unique<S3Store>(std::move(request), std::move(prefix), deadline);
}

}  // namespace twinblk::backup
