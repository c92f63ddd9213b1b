#include "support/memory_pack_store.h"

#include <utility>

#include "support/seeded_random.h"

namespace epochfs {

void MemoryPackDisk::simulate_power_loss(uint64_t seed) {
  SeededRandom random(seed);
  for (const auto& [pack_id, ranges] : std::exchange(unsynced_writes, {})) {
    for (const auto& [offset, data] : ranges) {
      if (packs.contains(pack_id) && random.draw_chance(60)) {
        const uint64_t size_bytes =
            random.draw_chance(50) ? data->size() : random.draw_below(data->size());
        auto& stored = packs[pack_id][offset];
        std::string torn = stored ? *stored : "";
        torn.resize(data->size());
        stored = std::make_shared<std::string>(torn.replace(0, size_bytes, *data, 0, size_bytes));
      }
    }
  }
  for (auto& [pack_id, pack] : std::exchange(unsynced_deletions, {})) {
    if (random.draw_chance(50)) {
      packs.emplace(pack_id, std::move(pack));
    }
  }
}

Result<void> MemoryPackStore::write_ranges(uint64_t pack_id, const Ranges& ranges) {
  for (const proto::PackRange& range : ranges) {
    disk_->unsynced_writes[pack_id][range.offset()] = std::make_shared<std::string>(range.data());
  }
  return {};
}

Result<void> MemoryPackStore::sync_pack(uint64_t pack_id) {
  MemoryPackDisk::Pack& pack = disk_->packs[pack_id];
  for (const auto& [offset, data] : disk_->unsynced_writes[pack_id]) {
    pack[offset] = data;
  }
  disk_->unsynced_writes.erase(pack_id);
  disk_->unsynced_deletions.clear();
  return {};
}

Result<std::vector<std::string>> MemoryPackStore::read_ranges(uint64_t pack_id,
                                                              const Ranges& ranges) {
  std::vector<std::string> results(ranges.size());
  for (const auto* packs : {&disk_->packs, &disk_->unsynced_writes}) {
    const auto pack = packs->find(pack_id);
    for (int index = 0; pack != packs->end() && index < ranges.size(); ++index) {
      if (const auto range = pack->second.find(ranges[index].offset());
          range != pack->second.end()) {
        results[index] = *range->second;
      }
    }
  }
  return results;
}

Result<void> MemoryPackStore::punch_ranges(uint64_t pack_id, const Ranges& ranges) {
  if (const auto pack = disk_->packs.find(pack_id); pack != disk_->packs.end()) {
    for (const proto::PackRange& range : ranges) {
      std::erase_if(pack->second, [&](const auto& stored) {
        return stored.first < range.offset() + range.size_bytes() &&
               stored.first + stored.second->size() > range.offset();
      });
    }
  }
  return {};
}

Result<void> MemoryPackStore::delete_pack(uint64_t pack_id) {
  disk_->unsynced_deletions.insert(disk_->packs.extract(pack_id));
  return {};
}

std::vector<uint64_t> MemoryPackStore::list_pack_ids(uint64_t first_pack_id, size_t max_count) {
  std::vector<uint64_t> pack_ids;
  for (auto pack = disk_->packs.lower_bound(first_pack_id);
       pack != disk_->packs.end() && pack_ids.size() < max_count; ++pack) {
    pack_ids.push_back(pack->first);
  }
  return pack_ids;
}

}  // namespace epochfs
