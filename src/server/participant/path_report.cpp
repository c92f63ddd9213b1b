#include "server/participant/path_report.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "model/name.h"
#include "server/participant/edge_lease_report.h"

namespace epochfs::server {
namespace {

// Omits the names of a directory beyond max_segment_count. A session that uses one of them also
// holds the access key.
void add_holders(const LeaseTable& leases, proto::PathReport& report) {
  KeyRange range = make_object_range(report.inode_id());
  size_t segment_budget = leases.get_options().max_segment_count;
  range.end = leases.consume_segments(range, segment_budget);
  std::map<SessionId, bool> is_writer_by_session;
  leases.visit_conflicts(lease::kNoSessionId, range, proto::LEASE_MODE_EXCLUSIVE,
                         [&](SessionId holder_id, const KeyRange&) {
                           is_writer_by_session.emplace(holder_id, false);
                         });
  leases.visit_conflicts(
      lease::kNoSessionId, range, proto::LEASE_MODE_SHARED,
      [&](SessionId holder_id, const KeyRange&) { is_writer_by_session[holder_id] = true; });
  for (const auto& [session_id, is_writer] : is_writer_by_session) {
    proto::LeaseHolder& holder = *report.add_holders();
    holder.set_session_id(session_id);
    holder.set_is_writer(is_writer);
  }
}

proto::ChildNameReport find_child_names(const ShardObjectStore& objects, InodeId directory_id,
                                        const proto::ChildNameQuery& query) {
  constexpr uint64_t kMaxEntryCount = 4096;

  proto::ChildNameReport report;
  proto::Object directory;
  if (!objects.read_inode(directory_id, directory)) {
    return report;
  }
  if (directory_id != kRootInodeId && !directory.access().parent_ids().empty()) {
    report.set_parent_id(directory.access().parent_ids(0));
  }
  const std::set<InodeId> child_ids(query.child_ids().begin(), query.child_ids().end());
  uint64_t entry_count = 0;
  Key previous_key;
  const auto add_entry = [&](const EntryRecord& record) {
    // Names with equal hashes share a key, so they stay together.
    if (std::exchange(previous_key, record.key) != record.key && ++entry_count > kMaxEntryCount) {
      report.set_next_position(record.key.position);
      return false;
    }
    if (child_ids.contains(record.child_id)) {
      record.write_message(*report.add_entries());
    }
    return true;
  };
  objects.visit_entries(
      make_object_range(directory_id, std::max(query.first_position(), kFirstEntryPosition)),
      add_entry);
  return report;
}

}  // namespace

proto::PathReport make_path_report(const ShardTables& tables, const proto::PathQuery& query) {
  const ShardId shard_id = get_shard_id(query.inode_id());
  proto::PathReport report;
  if (query.has_edge_leases()) {
    *report.mutable_edge_leases() =
        make_edge_lease_report(tables, query.inode_id(), query.edge_leases());
    return report;
  }
  if (query.has_child_names()) {
    *report.mutable_child_names() =
        find_child_names(tables.objects, query.inode_id(), query.child_names());
    return report;
  }
  report.set_inode_id(query.inode_id());
  for (const std::string& name : query.names()) {
    const InodeId child_id =
        validate_name(name) ? tables.objects.find_entry(report.inode_id(), name).inode_id : 0;
    if (child_id == 0) {
      break;
    }
    report.set_inode_id(child_id);
    report.set_resolved_name_count(report.resolved_name_count() + 1);
    if (get_shard_id(child_id) != shard_id) {
      return report;
    }
  }
  add_holders(tables.leases, report);
  if (proto::Object object; tables.objects.read_inode(report.inode_id(), object) &&
                            object.access().type() == proto::FILE_TYPE_SYMLINK) {
    report.set_symlink_target(object.access().symlink_target());
  }
  return report;
}

}  // namespace epochfs::server
