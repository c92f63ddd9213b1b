#include "client/working_set/working_set.h"

#include <algorithm>
#include <chrono>
#include <memory>

#include "base/probe.h"
#include "model/known_objects.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

constexpr size_t kMaxRequestCount = 8;
// The prefetch resumes if no reply arrives for this long.
constexpr Duration kProgressTimeout = std::chrono::seconds(1);
// The directories of one write miss are in flight together, so they get a smaller total.
constexpr uint64_t kWriteMemoryDivisor = 2;
// A reply may have this many records beyond those of its part, for directories that have grown.
constexpr uint32_t kExtraRecordCount = 1024;

proto::AcquireRequest make_request(const proto::WorkingSetPart& part, LeaseMode mode) {
  std::vector<KnownObject> objects;
  uint32_t record_count = kExtraRecordCount;
  for (const proto::Object& object : part.objects()) {
    objects.push_back(make_known_object(object.inode_id(), object.status()));
    record_count += 1 + static_cast<uint32_t>(object.entries_size());
  }
  proto::AcquireRequest request;
  proto::Prefetch& prefetch = *request.mutable_prefetch();
  *prefetch.mutable_known_objects() = encode_known_objects(objects);
  prefetch.set_mode(mode);
  prefetch.set_is_directories_only(true);
  prefetch.set_record_limit(record_count);
  return request;
}

// Moves the unchanged objects to `grant`, and leaves those in `part` that remain to be requested.
void move_unchanged_objects(proto::WorkingSetPart& part, proto::AcquireReply& grant) {
  auto& objects = *part.mutable_objects();
  const int examined_count = std::min(grant.is_unchanged_size(), objects.size());
  for (int index = 0; index < examined_count; ++index) {
    if (grant.is_unchanged(index)) {
      PROBE("client.object_revalidated");
      *grant.add_objects() = std::move(objects[index]);
    }
  }
  // A shard of release 0.1.0 examines none.
  objects.DeleteSubrange(0, examined_count == 0 ? objects.size() : examined_count);
}

}  // namespace

void WorkingSet::record_miss(const LeaseMiss& miss) {
  if (!progress_time_) {
    progress_time_ = context_.runtime.get_time();
  }
  if (is_exclusive(miss.mode)) {
    write_misses_.push_back(miss);
  }
  continue_restore();
}

bool WorkingSet::has_unread_parts() const {
  return disk_cache_ != nullptr && next_part_index_ &&
         disk_cache_->has_record(get_working_set_key(*next_part_index_));
}

bool WorkingSet::is_finished() const {
  return request_count_ == 0 && !is_reading_ && !has_unread_parts();
}

bool WorkingSet::is_restoring() const {
  return progress_time_ && context_.runtime.get_time() - *progress_time_ < kProgressTimeout &&
         !is_finished();
}

void WorkingSet::store_records() const {
  if (disk_cache_ != nullptr && is_finished()) {
    write_working_set(cache_, restored_ids_, context_.options.memory_limit_bytes, *disk_cache_);
  }
}

void WorkingSet::continue_restore() {
  if (!is_reading_ && request_count_ < kMaxRequestCount && has_unread_parts()) {
    read_part();
  } else if (!is_restoring()) {
    for (const LeaseMiss& miss : std::exchange(write_misses_, {})) {
      request_changed_directories(miss);
    }
  }
}

void WorkingSet::read_part() {
  is_reading_ = true;
  const uint64_t part_index = std::exchange(next_part_index_, std::nullopt).value_or(0);
  disk_cache_->read_records(
      {get_working_set_key(part_index)},
      lifetime_.guard_callback([this, part_index](std::vector<std::optional<std::string>> values) {
        is_reading_ = false;
        if (proto::WorkingSetPart part;
            part.ParseFromString(std::move(values.front()).value_or("")) &&
            !part.objects().empty()) {
          next_part_index_ = part_index + 1;
          std::vector<InodeId>& inode_ids = restored_ids_[part.unused_session_count()];
          for (const proto::Object& object : part.objects()) {
            inode_ids.push_back(object.inode_id());
          }
          changed_directory_ids_.insert(part.changed_directory_ids().begin(),
                                        part.changed_directory_ids().end());
          revalidate_part(std::move(part), proto::LEASE_MODE_SHARED);
        }
        continue_restore();
      }));
}

std::vector<InodeId> WorkingSet::take_changed_directories(InodeId top_id) {
  changed_directory_ids_.erase(top_id);
  std::vector<InodeId> directory_ids{top_id};
  for (size_t index = 0; index < directory_ids.size(); ++index) {
    if (const Inode* directory = cache_.peek_inode(directory_ids[index])) {
      directory->entries.visit_entries(0, [&](const EntryTable::Entry& entry) {
        if (changed_directory_ids_.erase(entry.target.child_id) != 0) {
          directory_ids.push_back(entry.target.child_id);
        }
        return true;
      });
    }
  }
  std::ranges::sort(directory_ids);
  return directory_ids;
}

void WorkingSet::request_changed_directories(const LeaseMiss& miss) {
  const bool is_edge_backed = miss.mode == proto::LEASE_MODE_EDGE_BACKED;
  std::vector<InodeId> directory_ids;
  if (changed_directory_ids_.contains(miss.inode_id)) {
    directory_ids = take_changed_directories(miss.inode_id);
    if (!is_edge_backed) {
      unbacked_directory_ids_ = directory_ids;
    }
  } else if (is_edge_backed && std::ranges::binary_search(unbacked_directory_ids_, miss.inode_id)) {
    directory_ids = std::exchange(unbacked_directory_ids_, {});
  }
  std::erase(directory_ids, miss.inode_id);  // Its operation has requested it.
  WorkingSetEncoder encoder(cache_, context_.options.memory_limit_bytes / kWriteMemoryDivisor,
                            [&](proto::WorkingSetPart part) {
                              PROBE("client.changed_directories_requested");
                              revalidate_part(std::move(part), miss.mode);
                            });
  for (const InodeId directory_id : directory_ids) {
    if (const Inode* directory = cache_.peek_inode(directory_id)) {
      encoder.add_object(*directory);
    }
  }
  encoder.finish_part();
}

void WorkingSet::revalidate_part(proto::WorkingSetPart part, LeaseMode mode) {
  ++request_count_;
  const ShardId shard_id = get_shard_id(part.objects(0).inode_id());
  proto::AcquireRequest request = make_request(part, mode);
  const auto remainder = std::make_shared<proto::WorkingSetPart>();  // Stays empty after a failure.
  sender_(
      shard_id, std::move(request),
      [remainder, sent = std::make_shared<proto::WorkingSetPart>(std::move(part))](
          proto::AcquireReply grant, const GrantConsumer& consumer) {
        *remainder = std::move(*sent);
        move_unchanged_objects(*remainder, grant);
        consumer(std::move(grant));
      },
      [this, remainder, mode](uint64_t) {
        --request_count_;
        progress_time_ = context_.runtime.get_time();
        if (!remainder->objects().empty()) {
          PROBE("client.revalidation_continued");
          revalidate_part(std::move(*remainder), mode);
        }
        continue_restore();
      });
}

}  // namespace epochfs::client
