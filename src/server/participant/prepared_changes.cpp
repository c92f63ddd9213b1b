#include "server/participant/prepared_changes.h"

#include <string_view>

#include "server/participant/record_format.h"
#include "server/record_key.h"

namespace epochfs::server {
namespace {

constexpr RecordPrefix kPrefix = RecordPrefix::kPreparedChange;

}  // namespace

PreparedChanges::PreparedChanges(storage::RecordStore& records) : records_(records) {
  records.scan_keys(
      encode_record_key(kPrefix), encode_record_prefix_end(kPrefix), [this](std::string_view key) {
        const SessionId session_id = require_well_formed(decode_record_key_field(key, 0));
        const InodeId inode_id = require_well_formed(decode_record_key_field(key, 1));
        numbers_[{inode_id, session_id}] = 0;
        inode_ids_by_session_[session_id].push_back(inode_id);
        return true;
      });
}

void PreparedChanges::add_change(SessionId session_id, InodeId inode_id) {
  if (numbers_.try_emplace({inode_id, session_id}, ++last_number_).second) {
    inode_ids_by_session_[session_id].push_back(inode_id);
    records_.put_record(encode_record_key(kPrefix, {session_id, inode_id}), "");
  }
}

std::vector<InodeId> PreparedChanges::remove_changes(SessionId session_id) {
  auto node = inode_ids_by_session_.extract(session_id);
  if (!node) {
    return {};
  }
  for (const InodeId inode_id : node.mapped()) {
    numbers_.erase({inode_id, session_id});
    records_.erase_record(encode_record_key(kPrefix, {session_id, inode_id}));
  }
  return std::move(node.mapped());
}

std::vector<SessionId> PreparedChanges::list_sessions(InodeId inode_id, uint64_t max_number) const {
  std::vector<SessionId> session_ids;
  for (auto element = numbers_.lower_bound({inode_id, 0});
       element != numbers_.end() && element->first.first == inode_id; ++element) {
    if (element->second <= max_number) {
      session_ids.push_back(element->first.second);
    }
  }
  return session_ids;
}

}  // namespace epochfs::server
