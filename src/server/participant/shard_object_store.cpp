#include "server/participant/shard_object_store.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/serialization.h"

namespace epochfs::server {

bool ShardObjectStore::read_inode(InodeId inode_id, proto::Object& record) const {
  const auto value = records_.get_value(encode_inode_key(inode_id));
  if (value) {
    require_well_formed(decode_inode_record(*value, record));
  }
  return value.has_value();
}

bool ShardObjectStore::has_inode_in_range(InodeId begin_id, InodeId end_id) const {
  bool is_found = false;
  records_.scan_range(encode_inode_key(begin_id), encode_inode_key(end_id),
                      [&](std::string_view, std::string_view) {
                        is_found = true;
                        return false;
                      });
  return is_found;
}

void ShardObjectStore::write_inode(InodeId inode_id, const proto::Object& record) {
  records_.put_record(encode_inode_key(inode_id), serialize_message(record));
}

void ShardObjectStore::erase_inode(InodeId inode_id) {
  records_.erase_record(encode_inode_key(inode_id));
}

ShardObjectStore::Child ShardObjectStore::find_entry(InodeId directory_id,
                                                     std::string_view name) const {
  const std::string key = encode_entry_key(directory_id, name);
  const auto value = records_.get_value(key);
  if (!value) {
    return {};
  }
  const EntryRecord entry = require_well_formed(decode_entry_record(key, *value));
  return {entry.child_id, entry.child_type};
}

void ShardObjectStore::visit_entries(const KeyRange& range,
                                     absl::FunctionRef<bool(const EntryRecord&)> visitor) const {
  const InodeId directory_id = range.begin.inode_id;
  const std::string end =
      range.end.inode_id == directory_id
          ? encode_record_key(RecordPrefix::kObject, {directory_id, range.end.position})
          : encode_inode_key(directory_id + 1);
  records_.scan_range(
      encode_record_key(RecordPrefix::kObject, {directory_id, range.begin.position}), end,
      [&](std::string_view key, std::string_view value) {
        return visitor(require_well_formed(decode_entry_record(key, value)));
      });
}

// In key order, so that each page is visited once and new pages are filled. The keys are copied
// into one buffer first, because visiting the messages in that order would miss the CPU caches.
void ShardObjectStore::apply_entry_changes(const proto::ObjectChange& change, int begin_index,
                                           int end_index) {
  struct Write {
    uint64_t position;
    Child child;
    uint32_t key_offset;
    uint32_t key_bytes;
  };
  std::vector<Write> writes;
  writes.reserve(static_cast<size_t>(end_index - begin_index));
  std::string keys;
  for (int index = begin_index; index < end_index; ++index) {
    const proto::EntryChange& entry = change.entries(index);
    const uint64_t position = get_entry_position(entry.name());
    const auto offset = static_cast<uint32_t>(keys.size());
    append_entry_key(keys, {change.inode_id(), position}, entry.name());
    writes.push_back({position,
                      {entry.child_id(), entry.child_type()},
                      offset,
                      static_cast<uint32_t>(keys.size()) - offset});
  }
  std::sort(writes.begin(), writes.end(),
            [](const Write& left, const Write& right) { return left.position < right.position; });
  for (const Write& write : writes) {
    const std::string_view key = std::string_view(keys).substr(write.key_offset, write.key_bytes);
    if (write.child.inode_id == 0) {
      records_.erase_record(key);
    } else {
      records_.put_record(key, encode_entry_value(write.child.inode_id, write.child.type));
    }
  }
}

}  // namespace epochfs::server
