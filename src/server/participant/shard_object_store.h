#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "model/key.h"
#include "proto/model.pb.h"
#include "server/participant/record_format.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The inode records and directory entries of one shard.
class ShardObjectStore {
 public:
  struct Child {
    InodeId inode_id = 0;
    proto::FileType type = proto::FILE_TYPE_UNSPECIFIED;
  };

  explicit ShardObjectStore(storage::RecordStore& records) : records_(records) {}

  // Replaces the content of `record`, whose memory a loop can reuse. Returns false, and leaves
  // `record` unchanged, if the object does not exist.
  [[nodiscard]] bool read_inode(InodeId inode_id, proto::Object& record) const;
  // Whether any object in [begin_id, end_id) exists.
  [[nodiscard]] bool has_inode_in_range(InodeId begin_id, InodeId end_id) const;
  void write_inode(InodeId inode_id, const proto::Object& record);
  void erase_inode(InodeId inode_id);

  // The child's id is 0 if the name is absent.
  [[nodiscard]] Child find_entry(InodeId directory_id, std::string_view name) const;
  // Visits the entries in `range`, which lies within one object, until `visitor` returns false.
  void visit_entries(const KeyRange& range,
                     absl::FunctionRef<bool(const EntryRecord&)> visitor) const;
  // Applies those with the indexes [begin_index, end_index).
  void apply_entry_changes(const proto::ObjectChange& change, int begin_index, int end_index);

 private:
  storage::RecordStore& records_;
};

}  // namespace epochfs::server
