#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/result.h"
#include "model/identifiers.h"
#include "model/key.h"
#include "proto/model.pb.h"
#include "server/record_key.h"

// The participant's records. docs/formats.md lists the keys and values.
namespace epochfs::server {

// The first field of the kShardState record.
inline constexpr uint64_t kParticipantFormatVersion = 1;

// The value is an Object with `access` and `status`, and with `inline_data` if is_stored_inline
// and not `keeps_first_block`.
[[nodiscard]] std::string encode_inode_key(InodeId inode_id);
[[nodiscard]] Result<void> decode_inode_record(std::string_view value, proto::Object& record);
[[nodiscard]] bool is_stored_inline(proto::FileType type, uint64_t size_bytes);

// The entries of a directory follow its inode record, ordered by (position, name).
struct EntryRecord {
  Key key;
  std::string_view name;  // Points into the record's key.
  InodeId child_id = 0;
  proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;

  void write_message(proto::Entry& entry) const {
    entry.set_name(name.data(), name.size());
    entry.set_child_id(child_id);
    entry.set_child_type(child_type);
  }
};

// `key` is the directory and the position of `name`.
void append_entry_key(std::string& output, Key key, std::string_view name);
[[nodiscard]] std::string encode_entry_key(InodeId directory_id, std::string_view name);
[[nodiscard]] std::string encode_entry_value(InodeId child_id, proto::FileType child_type);
// Distinguishes the two kinds of kObject record.
[[nodiscard]] bool is_entry_key(std::string_view key);
[[nodiscard]] Result<EntryRecord> decode_entry_record(std::string_view key, std::string_view value);

// Returns the decoded value of a record of this replica, and aborts if it was malformed. The store
// verifies checksums, so that indicates a defect and not damaged input.
template <typename T>
T require_well_formed(Result<T> result) {
  CHECK(result.has_value(), "malformed record: {}", result.error().message);
  if constexpr (!std::is_void_v<T>) {
    return *std::move(result);
  }
}

}  // namespace epochfs::server
