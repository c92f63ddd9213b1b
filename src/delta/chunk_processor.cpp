#include "delta/chunk_processor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "shared_cache/cache_key.h"

namespace epochfs::delta {
namespace {

// A step ends once its chunks and their bases reach either limit.
constexpr uint64_t kStepBytes = 4 * kMiB;
constexpr size_t kStepBaseCount = 256;

}  // namespace

std::string make_cache_key(std::string_view domain, RecordKind kind, uint64_t number) {
  return shared_cache::compute_key(
      fmt::format("{}{:016x}", static_cast<int>(kind), number).append(domain));
}

ChunkProcessor::ChunkProcessor(Runtime& runtime, shared_cache::CacheClient& cache,
                               std::string domain, std::shared_ptr<const ChunkedBatch> batch,
                               Function function, Task on_done)
    : runtime_(runtime),
      cache_(cache),
      domain_(std::move(domain)),
      batch_(std::move(batch)),
      function_(std::move(function)),
      on_done_(std::move(on_done)) {
  fetch_next_bases();
}

void ChunkProcessor::fetch_next_bases() {
  std::vector<ChunkId> ids;
  std::vector<std::string> keys;
  size_t end_index = next_index_;
  for (uint64_t size_bytes = 0;
       end_index < batch_->chunks.size() && size_bytes < kStepBytes && ids.size() < kStepBaseCount;
       ++end_index) {
    size_bytes += batch_->chunks[end_index].size_bytes;
    for (const ChunkId id : batch_->message.chunks(static_cast<int>(end_index)).base_ids()) {
      if (std::ranges::count(ids, id) == 0) {
        ids.push_back(id);
        keys.push_back(make_cache_key(domain_, RecordKind::kChunk, id));
        size_bytes += get_chunk_bytes(id);
      }
    }
  }
  cache_.get_values(proto::KEY_SPACE_NAMED, std::move(keys),
                    lifetime_.guard_callback([this, end_index, ids = std::move(ids)](
                                                 std::vector<std::optional<std::string>> values) {
                      BaseMap bases;
                      for (size_t index = 0; index < ids.size(); ++index) {
                        std::optional<std::string>& value = values[index];
                        if (value && value->size() == get_chunk_bytes(ids[index])) {
                          bases.emplace(ids[index], *std::move(value));
                        }
                      }
                      process_chunks(end_index, std::move(bases));
                    }));
}

void ChunkProcessor::process_chunks(size_t end_index, BaseMap bases) {
  const auto entries = std::make_shared<std::vector<shared_cache::KeyValue>>();
  runtime_.run_in_background(
      [entries, begin_index = std::exchange(next_index_, end_index), end_index,
       bases = std::move(bases), function = function_, domain = domain_] {
        for (size_t index = begin_index; index < end_index; ++index) {
          if (std::optional<BaseChunk> chunk = function(index, bases)) {
            entries->push_back(
                {make_cache_key(domain, RecordKind::kChunk, chunk->id), std::move(chunk->data)});
          }
        }
      },
      lifetime_.guard_callback([this, entries] {
        cache_.put_values(proto::KEY_SPACE_NAMED, std::move(*entries));
        if (next_index_ < batch_->chunks.size()) {
          fetch_next_bases();
        } else {
          std::exchange(on_done_, nullptr)();
        }
      }));
}

}  // namespace epochfs::delta
