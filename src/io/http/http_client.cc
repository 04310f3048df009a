#include "io/http/http_client.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>

namespace twinblk {
namespace {

struct ResponseSink {
  std::string& body;
  std::uint64_t max_bytes;
};

std::size_t append_response(char* data, std::size_t /*item_bytes*/, std::size_t size_bytes,
                            void* argument) {
  const auto& sink = *static_cast<ResponseSink*>(argument);
  if (sink.body.size() + size_bytes > sink.max_bytes) {
    return 0;
  }
  sink.body.append(data, size_bytes);
  return size_bytes;
}

struct StallDetector {
  Duration timeout;
  curl_off_t transferred_bytes = 0;
  TimePoint progress_time = std::chrono::steady_clock::now();
};

// libcurl calls it at least once a second, and ends the request if it returns nonzero.
int detect_stall(void* argument, curl_off_t /*download_bytes*/, curl_off_t received_bytes,
                 curl_off_t /*upload_bytes*/, curl_off_t sent_bytes) {
  auto& detector = *static_cast<StallDetector*>(argument);
  const TimePoint now = std::chrono::steady_clock::now();
  if (detector.transferred_bytes != received_bytes + sent_bytes) {
    detector.transferred_bytes = received_bytes + sent_bytes;
    detector.progress_time = now;
  }
  return now - detector.progress_time > detector.timeout ? 1 : 0;
}

std::string find_redirect_url(CURL* handle, const HttpRequest& request, long status_code) {
  const char* url = nullptr;
  curl_easy_getinfo(handle, CURLINFO_REDIRECT_URL, &url);
  const bool is_allowed =
      (status_code == 307 || status_code == 308) && url != nullptr &&
      (request.url.starts_with("http://") || std::string_view(url).starts_with("https://"));
  return is_allowed ? url : "";
}

void set_request_options(CURL* handle, const HttpRequest& request) {
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PROXY, request.may_use_proxy ? nullptr : "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS,
                   std::max<long>(1, request.timeout / std::chrono::milliseconds(1)));
  // libcurl divides it among a name's addresses. It includes the resolver's timeouts.
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, 30L);
  // An empty Expect header would also avoid this wait, but libcurl 7.88 signs it and omits it.
  curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, static_cast<long>(kMiB / 2));
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, static_cast<long>(kMiB / 2));
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size is set above.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
  if (!request.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, request.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  if (!request.signature_scope.empty()) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, request.signature_scope.c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, request.access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, request.secret_access_key.c_str());
  }
}

ErrorCode convert_error(CURLcode code) {
  switch (code) {
    case CURLE_OPERATION_TIMEDOUT:
      return ErrorCode::kTimeout;
    case CURLE_URL_MALFORMAT:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_SSL_CACERT_BADFILE:
      return ErrorCode::kInvalidArgument;
    case CURLE_PEER_FAILED_VERIFICATION:
      return ErrorCode::kPermissionDenied;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

HttpClient::HttpClient() : handle_(curl_easy_init(), curl_easy_cleanup) {
  CHECK(handle_ != nullptr);
}

Result<HttpResponse> HttpClient::send_request(const HttpRequest& request) {
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : request.headers) {
    if (header.find_first_of("\r\n") != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "the HTTP header {} contains a line break",
                        header.substr(0, header.find(':')));
    }
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  }
  HttpResponse response;
  ResponseSink sink{response.body, request.max_response_bytes};
  std::array<char, CURL_ERROR_SIZE> message{};
  CURL* handle = handle_.get();
  set_request_options(handle, request);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &sink);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, message.data());
  StallDetector detector{request.stall_timeout};
  if (request.stall_timeout > Duration::zero()) {
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, detect_stall);
    curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &detector);
  }
  const CURLcode code = curl_easy_perform(handle);
  long status_code = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status_code);
  response.redirect_url = find_redirect_url(handle, request, status_code);
  curl_off_t retry_seconds = 0;
  curl_easy_getinfo(handle, CURLINFO_RETRY_AFTER, &retry_seconds);
  response.retry_delay = std::chrono::seconds(std::clamp<curl_off_t>(retry_seconds, 0, 3600));
  if (curl_header* header = nullptr;
      curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
    response.entity_tag = header->value;
  }
  curl_easy_reset(handle);
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    return make_error(ErrorCode::kTimeout, "{} {}: no byte was transferred for timeout_ms={}",
                      request.method, request.url,
                      request.stall_timeout / std::chrono::milliseconds(1));
  }
  if (code == CURLE_WRITE_ERROR) {
    return make_error(ErrorCode::kCorruption, "{} {}: the response exceeds max_response_bytes={}",
                      request.method, request.url, request.max_response_bytes);
  }
  if (code != CURLE_OK) {
    return make_error(convert_error(code), "{} {}: {}", request.method, request.url,
                      message[0] != '\0' ? message.data() : curl_easy_strerror(code));
  }
  response.status_code = static_cast<int>(status_code);
  return response;
}

std::string encode_url_component(std::string_view text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, std::string(text).c_str(), static_cast<int>(text.size())),
      curl_free);
  CHECK(encoded != nullptr);
  return encoded.get();
}

}  // namespace twinblk
