#include "model/wire_fields.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace epochfs {
namespace {

using google::protobuf::io::CodedOutputStream;

constexpr unsigned kTypeBits = 3;
constexpr size_t kMaxVarintBytes = 10;

uint32_t make_bytes_tag(uint32_t field_number) {
  return (field_number << kTypeBits) | static_cast<uint32_t>(WireField::Type::kBytes);
}

bool take_varint(std::string_view& input, uint64_t& value) {
  value = 0;
  for (size_t index = 0; index < input.size() && index < kMaxVarintBytes; ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    value |= static_cast<uint64_t>(byte & 0x7FU) << (7 * index);
    if (byte < 0x80U) {
      input.remove_prefix(index + 1);
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<WireField> take_wire_field(std::string_view& input) {
  uint64_t tag = 0;
  if (!take_varint(input, tag) || tag > UINT32_MAX || tag >> kTypeBits == 0) {
    return std::nullopt;
  }
  WireField field{.number = static_cast<uint32_t>(tag >> kTypeBits),
                  .type = static_cast<WireField::Type>(tag % (1U << kTypeBits))};
  if (field.type == WireField::Type::kVarint) {
    return take_varint(input, field.varint) ? std::optional(field) : std::nullopt;
  }
  uint64_t size_bytes = 0;
  if (field.type == WireField::Type::kFixed64) {
    size_bytes = sizeof(uint64_t);
  } else if (field.type == WireField::Type::kFixed32) {
    size_bytes = sizeof(uint32_t);
  } else if (field.type != WireField::Type::kBytes || !take_varint(input, size_bytes)) {
    return std::nullopt;
  }
  if (size_bytes > input.size()) {
    return std::nullopt;
  }
  field.bytes = input.substr(0, size_bytes);
  input.remove_prefix(size_bytes);
  return field;
}

uint64_t get_wire_field_bytes(uint32_t field_number, uint64_t payload_bytes) {
  return CodedOutputStream::VarintSize32(make_bytes_tag(field_number)) +
         CodedOutputStream::VarintSize64(payload_bytes) + payload_bytes;
}

void append_wire_field_header(uint32_t field_number, uint64_t payload_bytes, std::string& output) {
  std::array<uint8_t, 2 * kMaxVarintBytes> header{};
  uint8_t* end = CodedOutputStream::WriteTagToArray(make_bytes_tag(field_number), header.data());
  end = CodedOutputStream::WriteVarint64ToArray(payload_bytes, end);
  output.append(reinterpret_cast<const char*>(header.data()), end - header.data());
}

}  // namespace epochfs
