#include "delta/chunk.h"

#include <openssl/sha.h>

#include "base/check.h"
#include "model/limits.h"
#include "model/wire_fields.h"
#include "proto/model.pb.h"

namespace epochfs::delta {
namespace {

struct Write {
  uint64_t offset = 0;
  std::string_view data;
};

Write parse_write(std::string_view message) {
  Write write;
  std::ignore = visit_wire_fields(message, [&](const WireField& field) {
    if (field.is_varint(proto::DataWrite::kOffsetFieldNumber)) {
      write.offset = field.varint;
    } else if (field.is_bytes(proto::DataWrite::kDataFieldNumber)) {
      write.data = field.bytes;
    }
  });
  return write;
}

void append_object_chunks(std::string_view change_set, std::string_view object,
                          std::vector<Chunk>& chunks) {
  Chunk chunk;
  const auto finish_chunk = [&] {
    if (chunk.size_bytes > kMaxInlineDataBytes && chunk.size_bytes <= kMaxChunkBytes) {
      chunks.push_back(chunk);
    }
    chunk = {};
  };
  uint64_t end_offset = 0;
  std::ignore = visit_wire_fields(object, [&](const WireField& field) {
    const Write write = field.is_bytes(proto::ObjectChange::kWritesFieldNumber)
                            ? parse_write(field.bytes)
                            : Write();
    if (write.data.empty()) {
      return;
    }
    if (write.offset != end_offset || write.offset % kMaxChunkBytes == 0) {
      finish_chunk();
    }
    chunk.pieces.push_back(
        {static_cast<size_t>(write.data.data() - change_set.data()), write.data.size()});
    chunk.size_bytes += write.data.size();
    end_offset = write.offset + write.data.size();
  });
  finish_chunk();
}

}  // namespace

std::vector<Chunk> list_chunks(std::string_view change_set) {
  std::vector<Chunk> chunks;
  std::ignore = visit_wire_fields(change_set, [&](const WireField& field) {
    if (field.is_bytes(proto::ChangeSet::kObjectsFieldNumber)) {
      append_object_chunks(change_set, field.bytes, chunks);
    }
  });
  return chunks;
}

std::string read_chunk(const Chunk& chunk, std::string_view change_set) {
  std::string data;
  data.reserve(chunk.size_bytes);
  for (const auto& [offset, size_bytes] : chunk.pieces) {
    data.append(change_set.substr(offset, size_bytes));
  }
  return data;
}

void write_chunk(const Chunk& chunk, std::string_view data, std::string& change_set) {
  CHECK(data.size() == chunk.size_bytes);
  for (const auto& [offset, size_bytes] : chunk.pieces) {
    data.remove_prefix(data.copy(&change_set[offset], size_bytes));
  }
}

std::string compute_digest(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(SHA256(reinterpret_cast<const uint8_t*>(data.data()), data.size(),
               reinterpret_cast<uint8_t*>(digest.data())) != nullptr);
  return digest;
}

ChunkId make_chunk_id(std::string_view digest, size_t size_bytes) {
  uint64_t prefix = 0;
  for (const char byte : digest.substr(0, sizeof(prefix))) {
    prefix = (prefix << 8U) | static_cast<uint8_t>(byte);
  }
  return (prefix * kMaxChunkBytes) + size_bytes - 1;
}

}  // namespace epochfs::delta
