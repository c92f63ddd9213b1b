#pragma once

#include <map>
#include <memory>
#include <string>

#include "storage/pack_store.h"

namespace epochfs {

// The packs on a simulated disk. A copy is cheap.
struct MemoryPackDisk {
  using Pack = std::map<uint32_t, std::shared_ptr<const std::string>>;  // Ranges, by offset.

  // Loses each unsynced new pack. An unsynced write to an existing one is lost, torn or kept, and
  // an unsynced deletion may be undone.
  void simulate_power_loss(uint64_t seed);

  std::map<uint64_t, Pack> packs;
  std::map<uint64_t, Pack> unsynced_writes;
  std::map<uint64_t, Pack> unsynced_deletions;
};

class MemoryPackStore final : public storage::PackStore {
 public:
  explicit MemoryPackStore(MemoryPackDisk& disk) : disk_(&disk) {}

  // Must precede the destruction of the disk, because background work can outlive its replica.
  void detach_disk() { disk_ = &detached_disk_; }
  [[nodiscard]] MemoryPackDisk& get_disk() const { return *disk_; }

  Result<void> write_ranges(uint64_t pack_id, const Ranges& ranges) override;
  Result<void> sync_pack(uint64_t pack_id) override;
  Result<std::vector<std::string>> read_ranges(uint64_t pack_id, const Ranges& ranges) override;
  Result<void> punch_ranges(uint64_t pack_id, const Ranges& ranges) override;
  Result<void> delete_pack(uint64_t pack_id) override;
  std::vector<uint64_t> list_pack_ids(uint64_t first_pack_id, size_t max_count) override;

 private:
  MemoryPackDisk* disk_;
  MemoryPackDisk detached_disk_;
};

}  // namespace epochfs
