#include "participant/change_recorder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "model/limits.h"

namespace epochfs::server {

ChangeRecorder::ChangeRecorder(FakeShard& shard, SessionId session_id, uint32_t fresh_inode_count)
    : shard_(shard), session_id_(session_id) {
  proto::AcquireRequest request;
  request.set_fresh_inode_count(fresh_inode_count);
  next_id_ = shard.await_acquire(session_id, request).shard().acquire().first_fresh_inode_id();
  acquire_object(kRootInodeId);
}

void ChangeRecorder::acquire_object(InodeId inode_id) {
  objects_[inode_id] =
      shard_.acquire_range(session_id_, make_object_range(inode_id), kExclusive).objects().at(0);
}

InodeId ChangeRecorder::create_object(InodeId parent_id, const std::string& name,
                                      proto::FileType type) {
  const InodeId inode_id = next_id_++;
  proto::Access& access = change_access(inode_id);
  access.set_type(type);
  access.set_mode(type == proto::FILE_TYPE_DIRECTORY ? 0755 : 0644);
  link_object(parent_id, name, inode_id);
  return inode_id;
}

void ChangeRecorder::link_object(InodeId parent_id, const std::string& name, InodeId child_id) {
  auto& parent_ids = *change_access(child_id).mutable_parent_ids();
  parent_ids.Add(parent_id);
  std::sort(parent_ids.begin(), parent_ids.end());
  change_entry(parent_id, name, child_id, true);
}

void ChangeRecorder::unlink_object(InodeId parent_id, const std::string& name, InodeId child_id) {
  auto& parent_ids = *change_access(child_id).mutable_parent_ids();
  parent_ids.erase(std::find(parent_ids.begin(), parent_ids.end(), parent_id));
  change_entry(parent_id, name, child_id, false);
}

void ChangeRecorder::truncate_file(InodeId inode_id, uint64_t size_bytes) {
  change_object(inode_id).set_truncation_offset(size_bytes);
  objects_[inode_id].mutable_status()->set_size_bytes(size_bytes);
}

void ChangeRecorder::write_data(InodeId inode_id, uint64_t offset, std::string_view data) {
  proto::ObjectChange& change = change_object(inode_id);
  proto::Status& status = *objects_[inode_id].mutable_status();
  status.set_size_bytes(std::max(status.size_bytes(), offset + data.size()));
  while (!data.empty()) {
    const std::string_view piece = data.substr(0, kBlockBytes - (offset % kBlockBytes));
    proto::DataWrite& write = *change.add_writes();
    write.set_offset(offset);
    write.set_data(std::string(piece));
    offset += piece.size();
    data.remove_prefix(piece.size());
  }
}

proto::Access& ChangeRecorder::change_access(InodeId inode_id) {
  change_object(inode_id).mutable_access();
  return *objects_[inode_id].mutable_access();
}

proto::ChangeSet ChangeRecorder::take_part() {
  proto::ChangeSet part;
  part.set_first_sequence(sequence_);
  part.set_last_sequence(sequence_);
  for (auto& [inode_id, change] : std::exchange(changes_, {})) {
    proto::Object& object = objects_[inode_id];
    object.mutable_status()->mutable_version()->set_session_id(session_id_);
    object.mutable_status()->mutable_version()->set_sequence(sequence_);
    *change.mutable_status() = object.status();
    if (change.has_access()) {
      *change.mutable_access() = object.access();
    }
    *part.add_objects() = std::move(change);
  }
  *part.add_charges()->mutable_space() = encode_space({kGiB, kMiB});
  ++sequence_;
  return part;
}

void ChangeRecorder::commit_changes() {
  EXPECT_EQ(shard_.commit_part(session_id_, take_part()), "");
}

proto::ObjectChange& ChangeRecorder::change_object(InodeId inode_id) {
  const auto [element, is_new] = changes_.try_emplace(inode_id);
  proto::ObjectChange& change = element->second;
  change.set_inode_id(inode_id);
  if (const proto::Status& status = objects_[inode_id].status(); is_new && status.has_version()) {
    *change.mutable_expected_version() = status.version();
  }
  return change;
}

void ChangeRecorder::change_entry(InodeId parent_id, const std::string& name, InodeId child_id,
                                  bool is_added) {
  const proto::FileType type = objects_[child_id].access().type();
  proto::EntryChange& entry = *change_object(parent_id).add_entries();
  entry.set_name(name);
  if (is_added) {
    entry.set_child_id(child_id);
    entry.set_child_type(type);
  } else {
    entry.set_expected_child_id(child_id);
  }
  const int count = is_added ? 1 : -1;
  proto::Status& status = *objects_[parent_id].mutable_status();
  status.set_entry_count(status.entry_count() + count);
  if (type == proto::FILE_TYPE_DIRECTORY) {
    status.set_subdirectory_count(status.subdirectory_count() + count);
  }
}

}  // namespace epochfs::server
