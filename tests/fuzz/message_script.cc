#include "message_script.h"

#include <google/protobuf/reflection.h>

#include <array>
#include <limits>

namespace twinblk {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Reflection;

// For a repeated field, an `index` equal to its size appends the value.
template <typename Value, typename Setter>
void store_value(google::protobuf::Message& message, const FieldDescriptor& field, int index,
                 Value value, Setter set_singular) {
  const Reflection& reflection = *message.GetReflection();
  if (!field.is_repeated()) {
    (reflection.*set_singular)(&message, &field, value);
    return;
  }
  const auto values = reflection.GetMutableRepeatedFieldRef<Value>(&message, &field);
  if (index == values.size()) {
    values.Add(value);
  } else {
    values.Set(index, value);
  }
}

float select_float(std::uint64_t integer) {
  using Limits = std::numeric_limits<float>;
  constexpr std::array kValues{0.0F,
                               0.5F,
                               1.0F,
                               -1.0F,
                               Limits::denorm_min(),
                               Limits::max(),
                               Limits::infinity(),
                               -Limits::infinity(),
                               Limits::quiet_NaN()};
  return kValues.at(integer % kValues.size());
}

}  // namespace

std::string MessageScript::encode_steps(std::initializer_list<std::uint8_t> steps) {
  std::string input;
  for (const std::uint8_t step : steps) {
    input += {static_cast<char>(step), '\0'};
  }
  return input;
}

std::uint8_t MessageScript::read_byte() {
  if (input_.empty()) {
    return 0;
  }
  const auto byte = static_cast<std::uint8_t>(input_.front());
  input_.remove_prefix(1);
  return byte;
}

// Returns 0 to 63, or a value within 1 of a power of two up to 2^64.
std::uint64_t MessageScript::read_integer() {
  const std::uint64_t byte = read_byte();
  return byte < 64 ? byte : (std::uint64_t{2} << byte % 64) + byte / 64 - 2;
}

void MessageScript::edit_field(google::protobuf::Message& message) {
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  const Reflection& reflection = *message.GetReflection();
  const FieldDescriptor& field = *descriptor.field(read_byte() % descriptor.field_count());
  const int size = field.is_repeated() ? reflection.FieldSize(message, &field) : 0;
  const int index = field.is_repeated() ? read_byte() % (size + 2) : 0;
  if (index > size) {
    if (size > 0) {
      reflection.RemoveLast(&message, &field);
    }
  } else if (field.cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) {
    set_scalar(message, field, index);
  } else if (!field.is_repeated()) {
    edit_field(*reflection.MutableMessage(&message, &field));
  } else {
    // A copy of a valid element gets further than an empty one.
    if (index == size) {
      google::protobuf::Message& element = *reflection.AddMessage(&message, &field);
      if (size > 0) {
        element.CopyFrom(reflection.GetRepeatedMessage(message, &field, size - 1));
      }
    }
    edit_field(*reflection.MutableRepeatedMessage(&message, &field, index));
  }
}

void MessageScript::set_scalar(google::protobuf::Message& message, const FieldDescriptor& field,
                               int index) {
  const std::uint64_t integer = read_integer();
  const auto store = [&](auto value, auto set_singular) {
    store_value(message, field, index, value, set_singular);
  };
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT64:
      return store(integer, &Reflection::SetUInt64);
    case FieldDescriptor::CPPTYPE_INT64:
      return store(static_cast<std::int64_t>(integer), &Reflection::SetInt64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return store(static_cast<std::uint32_t>(integer), &Reflection::SetUInt32);
    case FieldDescriptor::CPPTYPE_INT32:
      return store(static_cast<std::int32_t>(integer), &Reflection::SetInt32);
    case FieldDescriptor::CPPTYPE_ENUM:
      return store(static_cast<std::int32_t>(integer), &Reflection::SetEnumValue);
    case FieldDescriptor::CPPTYPE_BOOL:
      return store(integer % 2 == 1, &Reflection::SetBool);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return store(select_float(integer), &Reflection::SetFloat);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return store(double{select_float(integer)}, &Reflection::SetDouble);
    default:
      return store(std::string(integer % 300, 'a'), &Reflection::SetString);
  }
}

}  // namespace twinblk
