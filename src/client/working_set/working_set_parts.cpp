#include "client/working_set/working_set_parts.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/serialization.h"

namespace epochfs::client {
namespace {

// The name of a block has an inode id as its first element.
constexpr disk_cache::RecordName kWorkingSetName{0, 0, 0, 1};
// The parts take half of the disk cache's write queue.
constexpr uint64_t kTotalSizeDivisor = 16;
// A parsed part takes five times its size, and several are in flight.
constexpr uint64_t kPartSizeDivisor = 256;
// A part exceeds its limit by one object, whose entries have the same limit.
constexpr uint64_t kMaxPartBytes = 400 * kKiB;
constexpr uint32_t kMaxUnusedSessionCount = 4;

absl::flat_hash_set<InodeId> find_changed_directories(const ObjectCache& cache) {
  absl::flat_hash_set<InodeId> directory_ids;
  cache.visit_inodes(kAllKeys, [&](const Inode& inode) {
    const Inode* directory =
        inode.is_directory() && inode.last_change_sequence != 0 ? &inode : nullptr;
    while (directory != nullptr && directory_ids.insert(directory->inode_id).second) {
      directory = cache.peek_inode(directory->get_parent_id());
    }
  });
  return directory_ids;
}

}  // namespace

disk_cache::RecordKey get_working_set_key(uint64_t part_index) {
  return {kWorkingSetName, part_index};
}

WorkingSetEncoder::WorkingSetEncoder(const ObjectCache& cache, uint64_t memory_limit_bytes,
                                     Consumer consumer)
    : cache_(cache),
      max_part_bytes_(std::clamp(memory_limit_bytes / kPartSizeDivisor, kKiB, kMaxPartBytes)),
      remaining_bytes_(memory_limit_bytes / kTotalSizeDivisor),
      consumer_(std::move(consumer)) {}

// The status of a hot object is not that of any version.
bool WorkingSetEncoder::has_all_records(const Inode& inode) const {
  return inode.has_access && inode.has_status && !inode.is_hot &&
         (!inode.is_directory() || is_readable(cache_.get_weakest_mode(
                                       make_object_range(inode.inode_id, kFirstEntryPosition))));
}

void WorkingSetEncoder::add_object(const Inode& inode) {
  if (remaining_bytes_ == 0 || inode.is_destroyed || inode.is_orphan()) {
    return;
  }
  if (part_bytes_ >= max_part_bytes_ ||
      (part_bytes_ != 0 &&
       get_shard_id(part_.objects(0).inode_id()) != get_shard_id(inode.inode_id))) {
    finish_part();
  }
  proto::Object& object = *part_.add_objects();
  object.set_inode_id(inode.inode_id);
  if (has_all_records(inode) && inode.entries.get_memory_bytes() <= max_part_bytes_) {
    *object.mutable_access() = inode.access;
    *object.mutable_status() = inode.status;
    inode.entries.visit_entries(0, [&](const EntryTable::Entry& cached) {
      proto::Entry& entry = *object.add_entries();
      entry.set_name(cached.name.data(), cached.name.size());
      entry.set_child_id(cached.target.child_id);
      entry.set_child_type(cached.target.child_type);
      return true;
    });
  }
  const uint64_t size_bytes = object.ByteSizeLong();
  part_bytes_ += size_bytes;
  remaining_bytes_ -= std::min(remaining_bytes_, size_bytes);
}

void WorkingSetEncoder::finish_part() {
  if (std::exchange(part_bytes_, 0) != 0) {
    consumer_(std::exchange(part_, {}));
  }
}

void write_working_set(const ObjectCache& cache, const RestoredIds& restored_ids,
                       uint64_t memory_limit_bytes, disk_cache::DiskCache& disk_cache) {
  const absl::flat_hash_set<InodeId> changed_ids = find_changed_directories(cache);
  uint64_t part_index = 0;
  uint32_t unused_session_count = 0;
  WorkingSetEncoder encoder(cache, memory_limit_bytes, [&](proto::WorkingSetPart part) {
    part.set_unused_session_count(unused_session_count);
    for (const proto::Object& object : part.objects()) {
      if (changed_ids.contains(object.inode_id())) {
        part.add_changed_directory_ids(object.inode_id());
      }
    }
    if (disk_cache.put_record(get_working_set_key(part_index), serialize_message(part),
                              disk_cache::Retention::kPersistent)) {
      ++part_index;
    }
  });
  cache.visit_inodes(kAllKeys, [&](const Inode& inode) {
    if (!inode.is_prefetched) {
      encoder.add_object(inode);
    }
  });
  encoder.finish_part();
  for (const auto& [previous_count, inode_ids] : restored_ids) {
    if (previous_count >= kMaxUnusedSessionCount) {
      break;
    }
    unused_session_count = previous_count + 1;
    for (const InodeId inode_id : inode_ids) {
      if (const Inode* inode = cache.peek_inode(inode_id);
          inode != nullptr && inode->is_prefetched) {
        encoder.add_object(*inode);
      }
    }
    encoder.finish_part();
  }
  disk_cache.put_record(get_working_set_key(part_index), "", disk_cache::Retention::kPersistent);
}

}  // namespace epochfs::client
