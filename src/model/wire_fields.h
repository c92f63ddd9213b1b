#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Direct access to the wire format of Protocol Buffers. Unlike the generated code, it builds no
// message in memory and has no size limit.
namespace epochfs {

struct WireField {
  enum class Type : uint8_t { kVarint = 0, kFixed64 = 1, kBytes = 2, kFixed32 = 5 };

  uint32_t number = 0;
  Type type = Type::kVarint;
  uint64_t varint = 0;     // For kVarint.
  std::string_view bytes;  // For the other types.

  [[nodiscard]] bool is_varint(uint32_t field_number) const {
    return number == field_number && type == Type::kVarint;
  }
  [[nodiscard]] bool is_bytes(uint32_t field_number) const {
    return number == field_number && type == Type::kBytes;
  }
};

// Removes the first field from `input`. Returns std::nullopt if it is malformed or a group.
[[nodiscard]] std::optional<WireField> take_wire_field(std::string_view& input);

// Calls `visitor(const WireField&)` for each field of `message`. Returns false if it is malformed.
[[nodiscard]] bool visit_wire_fields(std::string_view message, const auto& visitor) {
  while (!message.empty()) {
    const std::optional<WireField> field = take_wire_field(message);
    if (!field) {
      return false;
    }
    visitor(*field);
  }
  return true;
}

// The size of a length-delimited field with `payload_bytes` bytes, including its header.
[[nodiscard]] uint64_t get_wire_field_bytes(uint32_t field_number, uint64_t payload_bytes);
// Appends the tag and the length of such a field. The caller appends the payload.
void append_wire_field_header(uint32_t field_number, uint64_t payload_bytes, std::string& output);

}  // namespace epochfs
