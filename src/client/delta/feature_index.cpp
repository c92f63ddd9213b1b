#include "client/delta/feature_index.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <iterator>
#include <random>
#include <utility>

namespace epochfs::client {
namespace {

using delta::ChunkId;

// Each byte shifts the rolling hash by this many of its 64 bits, so it covers 16 bytes.
constexpr unsigned kHashShiftBitCount = 4;
constexpr size_t kBytesPerFeature = 16 * kKiB;
constexpr size_t kMinFeatureCount = 2;
constexpr size_t kMaxRecordIdCount = 32;
// A further base must cover this many features.
constexpr int kMinAddedFeatureCount = 2;
// A larger base costs more to read and index than it saves.
constexpr size_t kMaxBaseSizeRatio = 64;
constexpr size_t kMaxQueuedEntryCount = 65536;
constexpr size_t kEntryCountPerUpdate = 1024;

const std::array<uint64_t, 256>& get_byte_hashes() {
  static const auto hashes = [] {
    std::array<uint64_t, 256> result{};
    // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): all mounts need the same sequence.
    std::ranges::generate(result, std::mt19937_64(1));
    return result;
  }();
  return hashes;
}

// A record is a sequence of little-endian ids, oldest first.
std::vector<ChunkId> decode_record(const std::optional<std::string>& record) {
  std::vector<ChunkId> ids;
  for (std::string_view bytes = record ? *record : std::string_view();
       bytes.size() >= sizeof(ChunkId) && ids.size() < kMaxRecordIdCount;
       bytes.remove_prefix(sizeof(ChunkId))) {
    ids.push_back(boost::endian::load_little_u64(reinterpret_cast<const uint8_t*>(bytes.data())));
  }
  return ids;
}

std::string encode_record(std::span<const ChunkId> ids) {
  ids = ids.last(std::min(ids.size(), kMaxRecordIdCount));
  std::string record(ids.size_bytes(), '\0');
  for (size_t index = 0; index < ids.size(); ++index) {
    boost::endian::store_little_u64(reinterpret_cast<uint8_t*>(&record[index * sizeof(ChunkId)]),
                                    ids[index]);
  }
  return record;
}

}  // namespace

std::vector<uint64_t> list_features(std::string_view chunk, ChunkId id) {
  const std::array<uint64_t, 256>& byte_hashes = get_byte_hashes();
  const size_t feature_count = std::max(kMinFeatureCount, chunk.size() / kBytesPerFeature);
  absl::btree_set<uint64_t> smallest;
  uint64_t limit = UINT64_MAX;
  uint64_t hash = 0;
  for (const char byte : chunk) {
    hash = (hash << kHashShiftBitCount) + byte_hashes[static_cast<uint8_t>(byte)];
    if (hash < limit && smallest.insert(hash).second && smallest.size() > feature_count) {
      smallest.erase(std::prev(smallest.end()));
      limit = *smallest.rbegin();
    }
  }
  std::vector<uint64_t> features{id};
  features.insert(features.end(), smallest.begin(), smallest.end());
  return features;
}

std::vector<ChunkId> select_bases(ChunkId id, std::span<const std::optional<std::string>> records) {
  std::vector<std::vector<ChunkId>> uncovered;
  for (const std::optional<std::string>& record : records) {
    std::vector<ChunkId>& ids = uncovered.emplace_back(decode_record(record));
    if (std::ranges::count(ids, id) != 0) {
      return {id};
    }
    std::erase_if(ids, [&](ChunkId base_id) {
      return delta::get_chunk_bytes(base_id) > kMaxBaseSizeRatio * delta::get_chunk_bytes(id);
    });
  }
  std::vector<ChunkId> base_ids;
  while (base_ids.size() < delta::kMaxBaseCount) {
    absl::flat_hash_map<ChunkId, int> counts;
    ChunkId best_id = 0;
    int best_count = 0;
    for (const std::vector<ChunkId>& ids : uncovered) {
      for (const ChunkId candidate_id : ids) {
        if (const int count = ++counts[candidate_id]; count >= best_count) {
          best_id = candidate_id;
          best_count = count;
        }
      }
    }
    if (best_count < (base_ids.empty() ? 1 : kMinAddedFeatureCount)) {
      break;
    }
    base_ids.push_back(best_id);
    std::erase_if(uncovered, [&](const auto& ids) { return std::ranges::count(ids, best_id); });
  }
  return base_ids;
}

void FeaturePublisher::publish_entries(std::vector<FeatureEntry> entries) {
  entries.resize(std::min(entries.size(), kMaxQueuedEntryCount - entries_.size()));
  std::ranges::move(entries, std::back_inserter(entries_));
  update_next_records();
}

void FeaturePublisher::update_next_records() {
  if (entries_.empty() || std::exchange(is_updating_, true)) {
    return;
  }
  absl::btree_map<std::string, std::vector<ChunkId>> added_ids;
  for (size_t count = 0; count < kEntryCountPerUpdate && !entries_.empty(); ++count) {
    added_ids[entries_.front().key].push_back(entries_.front().base_id);
    entries_.pop_front();
  }
  std::vector<std::string> keys;
  for (const auto& [key, ids] : added_ids) {
    keys.push_back(key);
  }
  cache_.get_values(
      proto::KEY_SPACE_NAMED, std::move(keys),
      lifetime_.guard_callback([this, added_ids = std::move(added_ids)](
                                   const std::vector<std::optional<std::string>>& records) {
        std::vector<shared_cache::KeyValue> updates;
        for (const auto& [key, new_ids] : added_ids) {
          std::vector<ChunkId> ids = decode_record(records[updates.size()]);
          for (const ChunkId id : new_ids) {
            std::erase(ids, id);
            ids.push_back(id);
          }
          updates.push_back({key, encode_record(ids)});
        }
        cache_.put_values(proto::KEY_SPACE_NAMED, std::move(updates),
                          lifetime_.guard_callback([this] {
                            is_updating_ = false;
                            update_next_records();
                          }));
      }));
}

}  // namespace epochfs::client
