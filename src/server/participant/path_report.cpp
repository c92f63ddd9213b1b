#include "server/participant/path_report.h"

#include <map>

#include "model/name.h"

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

}  // namespace

proto::PathReport make_path_report(const ShardTables& tables, const proto::PathQuery& query) {
  const ShardId shard_id = get_shard_id(query.inode_id());
  proto::PathReport report;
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
