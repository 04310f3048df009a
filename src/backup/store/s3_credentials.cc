#include "backup/store/s3_credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cstdlib>
#include <map>

#include "io/whole_file.h"

namespace twinblk::backup {
namespace {

S3Credentials parse_profile(const std::string& contents, const std::string& profile) {
  std::map<std::string, std::string> values;
  bool is_selected = false;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(contents, "\xef\xbb\xbf"), '\n')) {
    line = absl::StripAsciiWhitespace(line);
    if (absl::ConsumePrefix(&line, "[")) {
      is_selected = line == profile + "]";
    } else if (const std::size_t index = line.find('='); is_selected && index < line.size()) {
      values[std::string(absl::StripAsciiWhitespace(line.substr(0, index)))] =
          std::string(absl::StripAsciiWhitespace(line.substr(index + 1)));
    }
  }
  return {values["aws_access_key_id"], values["aws_secret_access_key"], values["aws_session_token"],
          /*is_from_file=*/true};
}

}  // namespace

std::string get_variable(const char* name, const std::string& default_value) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr && *value != '\0' ? value : default_value;
}

Result<S3Credentials> load_s3_credentials() {
  S3Credentials credentials{get_variable("AWS_ACCESS_KEY_ID"),
                            get_variable("AWS_SECRET_ACCESS_KEY"),
                            get_variable("AWS_SESSION_TOKEN")};
  if (const std::string path = get_variable("AWS_SHARED_CREDENTIALS_FILE");
      credentials.access_key_id.empty() && !path.empty()) {
    const Result<std::string> contents = read_whole_file(path);
    RETURN_IF_ERROR(contents);
    credentials = parse_profile(*contents, get_variable("AWS_PROFILE", "default"));
  }
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "an s3:// repository needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in the "
        "environment or in the profile AWS_PROFILE of AWS_SHARED_CREDENTIALS_FILE");
  }
  return credentials;
}

}  // namespace twinblk::backup
