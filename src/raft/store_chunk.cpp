#include "raft/store_chunk.h"

#include <string_view>

namespace epochfs::raft {

uint64_t get_write_bytes(const proto::KeyValueWrite& write) {
  constexpr uint64_t kWriteOverheadBytes = 16;
  return write.key().size() + write.value().size() + kWriteOverheadBytes;
}

StoreChunk read_store_chunk(const storage::KeyValueReader& reader,
                            const storage::KeyInterval& interval, uint64_t limit_bytes) {
  StoreChunk chunk{.end_key = interval.end};
  uint64_t size_bytes = 0;
  chunk.damaged_interval = reader.scan_until_damage(
      interval.begin, interval.end, [&](std::string_view key, std::string_view value) {
        proto::KeyValueWrite& write = *chunk.batch.add_writes();
        write.set_key(std::string(key));
        write.set_value(std::string(value));
        size_bytes += get_write_bytes(write);
        if (size_bytes >= limit_bytes) {
          chunk.end_key = write.key() + '\0';
        }
        return size_bytes < limit_bytes;
      });
  if (chunk.damaged_interval) {
    chunk.end_key = chunk.damaged_interval->end;
  }
  return chunk;
}

}  // namespace epochfs::raft
