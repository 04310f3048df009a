#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"

namespace twinblk {

struct HttpRequest {
  std::string method = "GET";
  std::string url;                   // http:// or https://
  std::vector<std::string> headers;  // Each is "Name: value".
  std::string_view body;             // Sent with PUT and POST.
  Duration timeout = std::chrono::seconds(30);
  // Unless it is zero, the request also fails after this long without a byte in either direction.
  Duration stall_timeout = Duration::zero();
  std::uint64_t max_response_bytes = 16 * kMiB;
  bool may_use_proxy = false;  // That of http_proxy, https_proxy and no_proxy in the environment.
  std::string ca_file;         // Empty selects the system's certificate authorities.
  // Unless it is empty, the request has an AWS Signature Version 4, as in "aws:amz:REGION:s3".
  std::string signature_scope;
  std::string access_key_id;
  std::string secret_access_key;
};

struct HttpResponse {
  int status_code = 0;
  std::string body;
  std::string entity_tag;  // The ETag header.
  // Of status 307 or 308, unless it would replace https by another scheme.
  std::string redirect_url;
  Duration retry_delay = Duration::zero();  // From Retry-After; at most an hour.
};

// A blocking client, used by one thread at a time. It reuses connections, verifies certificates,
// and follows no redirect.
class HttpClient {
 public:
  HttpClient();

  // Returns a response with any status code. Otherwise it fails with kTimeout or kUnavailable,
  // after which the request may have taken effect, or with an error that a retry does not remove.
  Result<HttpResponse> send_request(const HttpRequest& request);

 private:
  std::unique_ptr<void, void (*)(void*)> handle_;
};

// Percent-encodes everything except the unreserved characters of RFC 3986.
std::string encode_url_component(std::string_view text);

}  // namespace twinblk
