#include "client/delta/batch_encoder.h"

#include <span>
#include <utility>

#include "base/compression.h"
#include "base/probe.h"
#include "delta/delta_codec.h"

namespace epochfs::client {
namespace {

// A delta below this fraction of its chunk is used without compressing the chunk for comparison.
constexpr size_t kSmallDeltaDivisor = 16;
// Below this fraction, the chunk would be no better as a base than its own bases.
constexpr size_t kNegligibleDeltaDivisor = 256;

bool is_smaller_than_compression(std::string_view delta, std::string_view data) {
  if (delta.size() < data.size() / kSmallDeltaDivisor) {
    return true;
  }
  const std::optional<std::string> frame = compress_data(data, /*level=*/1);
  // The link compresses about an eighth better.
  return delta.size() < (frame ? frame->size() : data.size()) / 8 * 7;
}

}  // namespace

// One thread at a time uses it.
struct BatchEncoder::Work : delta::ChunkedBatch {
  struct ChunkSummary {
    delta::ChunkId id = 0;
    size_t first_key_index = 0;
    size_t key_count = 0;
  };

  void summarize_chunks(const std::string& change_set) {
    chunks = delta::list_chunks(change_set);
    message.set_change_set(change_set);
    std::string digests;
    for (const delta::Chunk& chunk : chunks) {
      message.add_chunks();
      const std::string data = delta::read_chunk(chunk, change_set);
      const std::string digest = delta::compute_digest(data);
      digests += digest;
      const delta::ChunkId id = delta::make_chunk_id(digest, data.size());
      const std::vector<uint64_t> features = list_features(data, id);
      summaries.push_back({id, feature_keys.size(), features.size()});
      for (const uint64_t feature : features) {
        feature_keys.push_back(make_cache_key(secret, delta::RecordKind::kFeature, feature));
      }
    }
    message.set_digest(delta::compute_digest(digests));
  }

  void assign_bases(std::span<const std::optional<std::string>> records) {
    for (int index = 0; index < message.chunks_size(); ++index) {
      const auto& [id, first_key_index, key_count] = summaries[index];
      const std::vector<delta::ChunkId> base_ids =
          select_bases(id, records.subspan(first_key_index, key_count));
      message.mutable_chunks(index)->mutable_base_ids()->Assign(base_ids.begin(), base_ids.end());
    }
  }

  // Returns false if the chunk must be sent as it is.
  static bool encode_chunk(const std::string& data, const delta::BaseMap& bases,
                           proto::ChunkEncoding& encoding) {
    std::string base;
    for (const delta::ChunkId id : std::exchange(*encoding.mutable_base_ids(), {})) {
      if (const auto element = bases.find(id); element != bases.end()) {
        base += element->second;
        encoding.add_base_ids(id);
      }
    }
    if (base.empty() || base == data) {
      return !base.empty();
    }
    PROBE("client.delta_computed");
    encoding.set_delta(delta::encode_delta(base, data));
    return is_smaller_than_compression(encoding.delta(), data);
  }

  std::optional<delta::BaseChunk> process_chunk(size_t index, const delta::BaseMap& bases) {
    proto::ChunkEncoding& encoding = *message.mutable_chunks(static_cast<int>(index));
    std::string data = delta::read_chunk(chunks[index], message.change_set());
    if (encode_chunk(data, bases, encoding)) {
      delta::write_chunk(chunks[index], std::string(data.size(), '\0'),
                         *message.mutable_change_set());
      omitted_bytes += data.size() - encoding.delta().size();
      if (encoding.delta().size() < data.size() / kNegligibleDeltaDivisor) {
        return std::nullopt;
      }
    } else {
      encoding = {};
    }
    encoding.set_is_base(true);
    const auto& [id, first_key_index, key_count] = summaries[index];
    for (std::string& key : std::span(feature_keys).subspan(first_key_index, key_count)) {
      feature_entries.push_back({std::move(key), id});
    }
    return delta::BaseChunk{id, std::move(data)};
  }

  std::string secret;
  std::vector<ChunkSummary> summaries;
  std::vector<std::string> feature_keys;
  uint64_t omitted_bytes = 0;
  std::vector<FeatureEntry> feature_entries;
};

BatchEncoder::BatchEncoder(Input input, std::function<void(EncodingResult)> on_done)
    : runtime_(input.runtime),
      cache_(input.cache),
      work_(std::make_shared<Work>()),
      on_done_(std::move(on_done)),
      job_(input.limiter, [this, change_set = input.change_set, uses_bases = input.uses_bases] {
        run_in_background(
            [work = work_, change_set] { work->summarize_chunks(*change_set); },
            uses_bases ? &BatchEncoder::fetch_feature_records : &BatchEncoder::encode_chunks);
      }) {
  work_->secret = std::move(input.secret);
}

void BatchEncoder::run_in_background(Task work, void (BatchEncoder::*next_step)()) {
  runtime_.run_in_background(std::move(work),
                             lifetime_.guard_callback([this, next_step] { (this->*next_step)(); }));
}

void BatchEncoder::fetch_feature_records() {
  cache_.get_values(
      proto::KEY_SPACE_NAMED, work_->feature_keys,
      lifetime_.guard_callback([this](std::vector<std::optional<std::string>> records) {
        run_in_background(
            [work = work_, records = std::move(records)] { work->assign_bases(records); },
            &BatchEncoder::encode_chunks);
      }));
}

void BatchEncoder::encode_chunks() {
  processor_.emplace(
      runtime_, cache_, work_->secret, work_, std::bind_front(&Work::process_chunk, work_), [this] {
        std::exchange(on_done_, nullptr)(
            {std::move(work_->message), work_->omitted_bytes, std::move(work_->feature_entries)});
      });
}

}  // namespace epochfs::client
