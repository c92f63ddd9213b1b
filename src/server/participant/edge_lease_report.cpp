#include "server/participant/edge_lease_report.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

namespace epochfs::server {
namespace {

constexpr int64_t kMaxReadCount = 4096;

// Bisects, because most ids of a range may be unused. Adds its reads to `read_count`.
std::optional<InodeId> find_first_object(const ShardObjectStore& objects, InodeId begin_id,
                                         InodeId end_id, int64_t& read_count) {
  const auto has_object_before = [&](InodeId inode_id) {
    ++read_count;
    return objects.has_inode_in_range(begin_id, inode_id);
  };
  if (begin_id < end_id && has_object_before(begin_id + 1)) {
    return begin_id;
  }
  if (begin_id >= end_id || !has_object_before(end_id)) {
    return std::nullopt;
  }
  while (end_id - begin_id > 1) {
    const InodeId middle_id = std::midpoint(begin_id, end_id);
    (has_object_before(middle_id) ? end_id : begin_id) = middle_id;
  }
  return begin_id;
}

}  // namespace

proto::EdgeLeaseReport make_edge_lease_report(const ShardTables& tables, InodeId begin_id,
                                              const proto::EdgeLeaseQuery& query) {
  const absl::flat_hash_set<SessionId> session_ids(query.session_ids().begin(),
                                                   query.session_ids().end());
  const KeyRange allocated = tables.inode_ids.get_allocated_range();
  KeyRange range{std::max(allocated.begin, Key{begin_id, kAccessPosition}), allocated.end};
  proto::EdgeLeaseReport report;
  if (range.is_empty()) {
    return report;
  }
  size_t segment_budget = tables.leases.get_options().step_segment_count;
  range.end = tables.leases.consume_segments(range, segment_budget);
  if (range.end != allocated.end) {
    // The writer of a directory holds its status, so its remaining names may be skipped.
    report.set_next_inode_id(std::max(range.end.inode_id, range.begin.inode_id + 1));
  }
  std::vector<std::pair<SessionId, KeyRange>> runs;
  tables.leases.visit_conflicts(
      lease::kNoSessionId, range, proto::LEASE_MODE_SHARED,
      [&](SessionId holder_id, const KeyRange& run) {
        if (session_ids.contains(holder_id) &&
            tables.leases.get_mode(holder_id, run.begin) == proto::LEASE_MODE_EDGE_BACKED) {
          runs.emplace_back(holder_id, run);
        }
      });
  int64_t read_count = 0;
  proto::Object record;
  for (const auto& [holder_id, run] : runs) {
    const InodeId end_id = run.end.inode_id + (run.end.position == kAccessPosition ? 0 : 1);
    begin_id = std::max(begin_id, run.begin.inode_id);
    while (const auto inode_id = find_first_object(tables.objects, begin_id, end_id, read_count)) {
      if (read_count > kMaxReadCount) {
        report.set_next_inode_id(*inode_id);
        return report;
      }
      begin_id = *inode_id + 1;
      if (!tables.objects.read_inode(*inode_id, record)) {
        continue;
      }
      for (const InodeId parent_id : record.access().parent_ids()) {
        if (*inode_id == kRootInodeId ||
            tables.leases.get_mode(holder_id, {parent_id, kStatusPosition}) !=
                proto::LEASE_MODE_EDGE_BACKED) {
          proto::EdgeLease& lease = *report.add_leases();
          lease.set_session_id(holder_id);
          lease.set_inode_id(*inode_id);
          lease.set_parent_id(*inode_id == kRootInodeId ? 0 : parent_id);
          ++read_count;
        }
      }
    }
  }
  return report;
}

}  // namespace epochfs::server
