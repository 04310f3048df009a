#pragma once

#include <string>

#include "base/status.h"

namespace twinblk::backup {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  bool is_from_file = false;  // Another program may then renew them.
};

// Returns `default_value` if the environment variable is unset or empty.
std::string get_variable(const char* name, const std::string& default_value = "");

// Reads the environment, or else the profile AWS_PROFILE of AWS_SHARED_CREDENTIALS_FILE.
Result<S3Credentials> load_s3_credentials();

}  // namespace twinblk::backup
