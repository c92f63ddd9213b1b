#include "server/check/link_checker.h"

#include "model/tree_check.h"
#include "server/check/defect_list.h"

namespace epochfs::server {

void LinkChecker::add_object(InodeId inode_id, const proto::Object& record) {
  if (inode_id == kRootInodeId) {
    return;
  }
  const proto::FileType type = record.access().type();
  for (const InodeId parent_id : record.access().parent_ids()) {
    adjust_balance({parent_id, inode_id, type}, -1, record.status().version());
    if (type == proto::FILE_TYPE_DIRECTORY && get_shard_id(parent_id) == shard_id_) {
      ancestor_ids_[inode_id] = parent_id;
    }
  }
}

void LinkChecker::add_entry(InodeId parent_id, const proto::Object& parent, InodeId child_id,
                            proto::FileType child_type) {
  adjust_balance({parent_id, child_id, child_type}, 1, parent.status().version());
}

void LinkChecker::adjust_balance(const Link& link, int64_t count, const proto::Version& version) {
  Balance& balance = balances_[link];
  balance = {balance.count + count, version.session_id(), version.sequence()};
  if (balance.count == 0) {
    balances_.erase(link);
  }
}

void LinkChecker::finish_check(proto::ReplicaCheckReply& report, bool has_partial_parts) {
  for (const auto& [directory_id, ancestor_id] : ancestor_ids_) {
    if (!has_partial_parts && find_top_directory(ancestor_ids_, directory_id) == 0) {
      add_defect(report, "directory inode_id={} is on or beneath a cycle", directory_id);
    }
  }
  for (const auto& [link, balance] : balances_) {
    const auto [parent_id, child_id, child_type] = link;
    if (!has_partial_parts && get_shard_id(parent_id) == get_shard_id(child_id)) {
      add_defect(report, "{}", describe_link_imbalance(parent_id, child_id, balance.count));
      continue;
    }
    proto::RemoteLink& remote = *report.add_links();
    remote.set_parent_id(parent_id);
    remote.set_child_id(child_id);
    remote.set_child_type(child_type);
    remote.set_count(balance.count);
    remote.mutable_version()->set_session_id(balance.version_session_id);
    remote.mutable_version()->set_sequence(balance.version_sequence);
    if (balance.count > 0 && child_type == proto::FILE_TYPE_DIRECTORY) {
      remote.set_top_id(find_top_directory(ancestor_ids_, parent_id));
    }
  }
  report.set_link_count(static_cast<uint64_t>(report.links_size()));
}

}  // namespace epochfs::server
