#include "client/cache/office_hints.h"

#include <utility>

#include "storage/binary_struct.h"

namespace epochfs::client {

std::vector<std::string> make_hint_keys(std::span<const VersionedBlock> blocks) {
  std::vector<std::string> keys;
  keys.reserve(blocks.size());
  for (const VersionedBlock& block : blocks) {
    keys.push_back(shared_cache::compute_key(storage::get_struct_bytes(block)));
  }
  return keys;
}

void put_office_blocks(shared_cache::CacheClient& cache, std::vector<shared_cache::KeyValue> values,
                       std::span<const VersionedBlock> blocks, Task on_done) {
  std::vector<shared_cache::KeyValue> hints;
  hints.reserve(blocks.size());
  for (const std::string& key : make_hint_keys(blocks)) {
    hints.push_back({key});
  }
  cache.put_values(proto::KEY_SPACE_CONTENT, std::move(values),
                   [&cache, hints = std::move(hints), on_done = std::move(on_done)] {
                     cache.put_values(proto::KEY_SPACE_HINT, hints, on_done);
                   });
}

}  // namespace epochfs::client
