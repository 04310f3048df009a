#pragma once

#include <google/protobuf/message.h>
#include <google/protobuf/text_format.h>

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/check.h"

namespace twinblk {

// Reads a fuzz input as steps. A step is a byte that selects a valid message, and edits that set
// its fields to hostile values, so that every input is well-formed Protobuf.
class MessageScript {
 public:
  // Returns an input that runs `steps` without edits.
  static std::string encode_steps(std::initializer_list<std::uint8_t> steps);

  // Input beyond this size is ignored, which bounds the time of one run.
  explicit MessageScript(std::string_view input) : input_(input.substr(0, 256)) {}

  bool has_steps() const { return !input_.empty(); }
  // Returns zero after the end of the input.
  std::uint8_t read_byte();

  // Parses `text` and applies the step's edits.
  template <typename Body>
  Body read_message(const std::string& text) {
    Body body = parse_message<Body>(text);
    for (int edit_count = read_byte() % 4; edit_count > 0; --edit_count) {
      edit_field(body);
    }
    return body;
  }

  template <typename Body>
  static Body parse_message(const std::string& text) {
    Body body;
    CHECK(google::protobuf::TextFormat::ParseFromString(text, &body), "text={}", text);
    return body;
  }

 private:
  std::uint64_t read_integer();
  void edit_field(google::protobuf::Message& message);
  void set_scalar(google::protobuf::Message& message,
                  const google::protobuf::FieldDescriptor& field, int index);

  std::string_view input_;
};

}  // namespace twinblk
