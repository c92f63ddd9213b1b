#include "raft/batch_encoding.h"

#include "model/wire_fields.h"

namespace epochfs::raft {
namespace {

constexpr uint32_t kWritesField = proto::WriteBatch::kWritesFieldNumber;
constexpr uint32_t kKeyField = proto::KeyValueWrite::kKeyFieldNumber;
constexpr uint32_t kValueField = proto::KeyValueWrite::kValueFieldNumber;

uint64_t get_write_bytes(const proto::KeyValueWrite& write) {
  return get_wire_field_bytes(kKeyField, write.key().size()) +
         (write.has_value() ? get_wire_field_bytes(kValueField, write.value().size()) : 0);
}

bool decode_write(std::string_view bytes, proto::KeyValueWrite& write) {
  return visit_wire_fields(bytes, [&](const WireField& field) {
    if (field.is_bytes(kKeyField)) {
      write.mutable_key()->assign(field.bytes);
    } else if (field.is_bytes(kValueField)) {
      write.mutable_value()->assign(field.bytes);
    }
  });
}

}  // namespace

std::string encode_write_batch(const proto::WriteBatch& batch) {
  uint64_t size_bytes = 0;
  for (const proto::KeyValueWrite& write : batch.writes()) {
    size_bytes += get_wire_field_bytes(kWritesField, get_write_bytes(write));
  }
  std::string output;
  output.reserve(size_bytes);
  for (const proto::KeyValueWrite& write : batch.writes()) {
    append_wire_field_header(kWritesField, get_write_bytes(write), output);
    append_wire_field_header(kKeyField, write.key().size(), output);
    output += write.key();
    if (write.has_value()) {
      append_wire_field_header(kValueField, write.value().size(), output);
      output += write.value();
    }
  }
  return output;
}

std::optional<proto::WriteBatch> decode_write_batch(std::string_view bytes) {
  proto::WriteBatch batch;
  while (!bytes.empty()) {
    const std::optional<WireField> field = take_wire_field(bytes);
    if (!field ||
        (field->is_bytes(kWritesField) && !decode_write(field->bytes, *batch.add_writes()))) {
      return std::nullopt;
    }
  }
  return batch;
}

}  // namespace epochfs::raft
