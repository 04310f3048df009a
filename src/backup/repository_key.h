#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace twinblk::backup {

inline constexpr std::size_t kIdLength = 32;
// scrypt then takes 128 MiB.
inline constexpr unsigned kDefaultCostExponent = 17;

// The random key of a repository; see docs/reference/formats/backup-repository.md. Thread-safe.
class RepositoryKey {
 public:
  explicit RepositoryKey(std::string secret) : secret_(std::move(secret)) {}

  // Returns the contents of the configuration object, with a new key.
  static Result<std::string> create_config(std::string_view password, unsigned cost_exponent);
  static Result<RepositoryKey> parse_config(std::string_view config, std::string_view password);

  // A keyed hash of kIdLength hexadecimal digits.
  std::string compute_id(std::string_view text) const;
  // Compresses, encrypts and authenticates. The result is valid only under `object_key`.
  std::string encode_object(std::string_view object_key, std::string_view contents) const;
  // Fails with kCorruption, and names the object.
  Result<std::string> decode_object(std::string_view object_key, std::string encoded) const;

 private:
  std::string secret_;
};

// Of kIdLength hexadecimal digits.
std::string generate_random_id();

Status make_damage_error(std::string_view object_key, std::string_view cause);

}  // namespace twinblk::backup
