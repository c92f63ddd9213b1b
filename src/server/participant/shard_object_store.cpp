#include "server/participant/shard_object_store.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace epochfs {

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
  records_.put_record(encode_inode_key(inode_id), record.SerializeAsString());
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

// In key order, so that each page is visited once and new pages are filled.
void ShardObjectStore::apply_entry_changes(const proto::ObjectChange& change) {
  std::vector<std::pair<uint64_t, int>> positions_and_indexes;
  positions_and_indexes.reserve(static_cast<size_t>(change.entries_size()));
  for (int index = 0; index < change.entries_size(); ++index) {
    positions_and_indexes.emplace_back(get_entry_position(change.entries(index).name()), index);
  }
  std::sort(positions_and_indexes.begin(), positions_and_indexes.end());
  for (const auto& [position, index] : positions_and_indexes) {
    const proto::EntryChange& entry = change.entries(index);
    const std::string key = encode_entry_key(change.inode_id(), entry.name());
    if (entry.child_id() == 0) {
      records_.erase_record(key);
    } else {
      records_.put_record(key, encode_entry_value(entry.child_id(), entry.child_type()));
    }
  }
}

}  // namespace epochfs
