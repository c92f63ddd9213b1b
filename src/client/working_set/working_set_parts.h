#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "client/cache/object_cache.h"
#include "disk_cache/disk_cache.h"
#include "proto/working_set.pb.h"

// The working set is the objects that the last few sessions of a mount used. The disk cache stores
// it as numbered parts, followed by an empty one. A part is used only after its versions are
// revalidated, so a lost, outdated or uncommitted one costs only time.
namespace epochfs::client {

[[nodiscard]] disk_cache::RecordKey get_working_set_key(uint64_t part_index);

// Divides cached objects into parts.
class WorkingSetEncoder {
 public:
  using Consumer = std::function<void(proto::WorkingSetPart)>;

  // The limits on a part and on their total are fractions of `memory_limit_bytes`.
  WorkingSetEncoder(const ObjectCache& cache, uint64_t memory_limit_bytes, Consumer consumer);

  // Does nothing once the total has reached its limit.
  void add_object(const Inode& inode);
  // Passes the current part to the consumer, unless it is empty.
  void finish_part();

 private:
  [[nodiscard]] bool has_all_records(const Inode& inode) const;

  const ObjectCache& cache_;
  const uint64_t max_part_bytes_;
  uint64_t remaining_bytes_;
  Consumer consumer_;
  proto::WorkingSetPart part_;
  uint64_t part_bytes_ = 0;
};

// Keyed by WorkingSetPart::unused_session_count.
using RestoredIds = std::map<uint32_t, std::vector<InodeId>>;

// Replaces the stored working set with the used objects of `cache`, and then the unused ones among
// `restored_ids`.
void write_working_set(const ObjectCache& cache, const RestoredIds& restored_ids,
                       uint64_t memory_limit_bytes, disk_cache::DiskCache& disk_cache);

}  // namespace epochfs::client
