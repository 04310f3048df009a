#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "base/check.h"

namespace twinblk {

// The numeric values are part of the wire format.
enum class ErrorCode : std::uint8_t {
  kOk = 0,
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kFailedPrecondition = 4,
  kConflict = 5,     // A concurrent update won; read the current state and decide again.
  kUnavailable = 6,  // A peer is unreachable or not ready. The operation may have taken effect.
  kTimeout = 7,      // The operation may have taken effect, or may take effect later.
  kFenced = 8,       // The caller's epoch or attachment was superseded.
  kRefused = 9,      // Acknowledged data has no reachable copy.
  kCorruption = 10,
  kIoError = 11,
  kNoSpace = 12,
  kPermissionDenied = 13,
  kUnsupported = 14,
  kInternal = 15,
};

// The outcome of an operation. The default value is success and does not allocate.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message)
      : code_(code), message_(std::make_shared<const std::string>(std::move(message))) {}

  bool is_ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode get_code() const { return code_; }
  std::string_view get_message() const {
    return message_ ? std::string_view(*message_) : std::string_view("ok");
  }

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::shared_ptr<const std::string> message_;
};

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// A value or the error that prevented it.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::is_convertible_v<U &&, T> && !std::is_same_v<std::remove_cvref_t<U>, Result> &&
             !std::is_same_v<std::remove_cvref_t<U>, Status>)
  Result(U&& value) : value_(std::forward<U>(value)) {}
  Result(Status status) : status_(std::move(status)) { CHECK(!status_.is_ok()); }

  bool is_ok() const { return status_.is_ok(); }
  const Status& get_status() const { return status_; }

  // These abort if the result is an error.
  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  T* operator->() {
    CHECK(value_.has_value(), "{}", status_.get_message());
    return &*value_;
  }
  const T* operator->() const {
    CHECK(value_.has_value(), "{}", status_.get_message());
    return &*value_;
  }

 private:
  Status status_;
  std::optional<T> value_;
};

inline Status get_status(Status status) { return status; }

template <typename T>
Status get_status(const Result<T>& result) {
  return result.get_status();
}

}  // namespace twinblk

template <>
struct fmt::formatter<twinblk::Status> : fmt::formatter<fmt::string_view> {
  template <typename Context>
  auto format(const twinblk::Status& status, Context& context) const {
    return fmt::formatter<fmt::string_view>::format(status.get_message(), context);
  }
};

#define TWINBLK_PROPAGATE_ERROR(return_keyword, ...)                            \
  do {                                                                          \
    ::twinblk::Status propagated_status = ::twinblk::get_status((__VA_ARGS__)); \
    if (!propagated_status.is_ok()) [[unlikely]] {                              \
      return_keyword propagated_status;                                         \
    }                                                                           \
  } while (false)

// Return the error of a Status or Result expression from a function or from a coroutine.
#define RETURN_IF_ERROR(...) TWINBLK_PROPAGATE_ERROR(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) TWINBLK_PROPAGATE_ERROR(co_return, __VA_ARGS__)
