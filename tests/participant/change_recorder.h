#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "participant/fake_shard.h"

namespace epochfs::server {

// A minimal writer that turns mutations into parts. It leases only the root and its fresh ids.
class ChangeRecorder {
 public:
  ChangeRecorder(FakeShard& shard, SessionId session_id, uint32_t fresh_inode_count = 10000);

  // Leases an object that another session wrote, so that it can be changed.
  void acquire_object(InodeId inode_id);

  InodeId create_object(InodeId parent_id, const std::string& name,
                        proto::FileType type = proto::FILE_TYPE_REGULAR);
  InodeId create_directory(InodeId parent_id, const std::string& name) {
    return create_object(parent_id, name, proto::FILE_TYPE_DIRECTORY);
  }
  // A name may be changed once per part.
  void link_object(InodeId parent_id, const std::string& name, InodeId child_id);
  void unlink_object(InodeId parent_id, const std::string& name, InodeId child_id);
  // Within a part, a truncation must come first, and writes must be ascending.
  void truncate_file(InodeId inode_id, uint64_t size_bytes);
  void write_data(InodeId inode_id, uint64_t offset, std::string_view data);
  proto::Access& change_access(InodeId inode_id);
  void mark_unreferenced(InodeId inode_id) { change_object(inode_id).set_is_unreferenced(true); }
  void skip_ids(uint64_t count) { next_id_ += count; }

  // Returns the pending changes, with a charge that covers any of them.
  proto::ChangeSet take_part();
  // Commits the pending changes. A rejection fails the test.
  void commit_changes();

 private:
  proto::ObjectChange& change_object(InodeId inode_id);
  void change_entry(InodeId parent_id, const std::string& name, InodeId child_id, bool is_added);

  FakeShard& shard_;
  SessionId session_id_;
  InodeId next_id_ = 0;
  Sequence sequence_ = 1;  // Each part is one mutation.
  std::map<InodeId, proto::Object> objects_;
  std::map<InodeId, proto::ObjectChange> changes_;
};

}  // namespace epochfs::server
