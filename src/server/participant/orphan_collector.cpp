#include "server/participant/orphan_collector.h"

#include <functional>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "model/limits.h"
#include "server/participant/file_data.h"
#include "server/slice_limits.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kOrphansPerStep = 1024;
constexpr uint64_t kBlocksPerStep = 2048;

}  // namespace

OrphanCollector::OrphanCollector(ShardContext& context, SpaceLedger& ledger, ShardTables& tables)
    : context_(context),
      ledger_(ledger),
      tables_(tables),
      orphans_(context.get_records(), RecordPrefix::kOrphan),
      notifier_(context, orphans_, tables.leases,
                std::bind_front(&OrphanCollector::release_expired_reference, this)),
      steps_(context, [this] { run_step(); }) {
  recheck_orphans(kAllKeys);
}

void OrphanCollector::set_orphan_state(InodeId inode_id, bool is_orphan) {
  if (!is_orphan && orphans_.contains(inode_id)) {
    tables_.former_ancestors.erase_ancestors(inode_id);
  }
  orphans_.set_marker(inode_id, is_orphan);
}

bool OrphanCollector::is_used_by_others(SessionId session_id, InodeId inode_id) const {
  return tables_.leases.has_other_holder(session_id, {inode_id, kAccessPosition}) ||
         tables_.open_files.is_retained(inode_id);
}

void OrphanCollector::handle_open_file_request(SessionId session_id,
                                               const proto::OpenFileRequest& request,
                                               CredentialRights rights) {
  const uint64_t credential_id = rights.get_credential_id();
  OpenFileStore& open_files = tables_.open_files;
  for (const InodeId inode_id : request.inode_ids()) {
    const KeyRange access_range = make_key_range(inode_id, kAccessPosition);
    if (request.released_session_id() != 0) {
      open_files.remove_retention({inode_id, credential_id, request.released_session_id()},
                                  request.request_number());
      if (orphans_.contains(inode_id)) {
        recheck_orphans(access_range);
      }
    } else if (tables_.inode_ids.is_allocated(inode_id) &&
               tables_.objects.has_inode_in_range(inode_id, inode_id + 1) &&
               (!rights.is_restricted() || open_files.is_retained(inode_id, credential_id) ||
                tables_.leases.get_mode(session_id, access_range.begin) !=
                    proto::LEASE_MODE_NONE)) {
      PROBE("participant.open_file_retained");
      open_files.add_retention({inode_id, credential_id, session_id}, request.request_number(),
                               context_.get_runtime().get_wall_time_ns());
    }
  }
}

void OrphanCollector::recheck_orphans(const KeyRange& range) {
  if (const std::optional<InodeId> first_id = orphans_.find_next_marker(range.begin.inode_id)) {
    unchecked_keys_.assign_value({{*first_id, kAccessPosition}, range.end}, true);
  }
  schedule_step();
}

Space OrphanCollector::destroy_object(InodeId inode_id, const proto::Object& record) {
  set_orphan_state(inode_id, false);
  tables_.objects.erase_inode(inode_id);
  Space cost = get_record_cost(record);
  if (has_blocks(record)) {
    cost += tables_.blocks.discard_file(inode_id, has_sliced_format(context_.get_cluster_map()));
  }
  return cost;
}

void OrphanCollector::schedule_step() {
  if (!unchecked_keys_.is_empty() || tables_.blocks.may_have_garbage() ||
      tables_.snapshots.find_deleted_snapshot() != 0) {
    ledger_.set_erasure_pending(true);
    steps_.schedule_step();
  }
}

// A reference conflicts with no request, so no revocation removes it. The session's epochs can
// change the object only with another lease on it, but a restricted credential may need a directory
// to prove a path.
void OrphanCollector::release_expired_reference(SessionId session_id, InodeId inode_id) {
  LeaseMode max_mode = proto::LEASE_MODE_NONE;
  tables_.leases.visit_leases(
      session_id, make_object_range(inode_id),
      [&](const KeyRange&, LeaseMode mode) { max_mode = std::max(max_mode, mode); });
  proto::Object record;
  if (max_mode != proto::LEASE_MODE_REFERENCED || !tables_.objects.read_inode(inode_id, record) ||
      record.access().type() == proto::FILE_TYPE_DIRECTORY) {
    return;
  }
  const KeyRange access_range = make_key_range(inode_id, kAccessPosition);
  tables_.leases.lower_lease(session_id, access_range, proto::LEASE_MODE_NONE);
  recheck_orphans(access_range);
}

void OrphanCollector::run_step() {
  Space cost = destroy_unleased_orphans();
  cost += tables_.blocks.erase_garbage(kBlocksPerStep);
  ledger_.update_usage({}, cost);
  tables_.versions.erase_deleted_snapshots(kBlocksPerStep);
  tables_.snapshots.store_changes(ledger_);
  ledger_.set_erasure_pending(false);
  schedule_step();
}

Space OrphanCollector::destroy_unleased_orphans() {
  Space cost;
  proto::Object record;
  for (uint64_t count = 0; count < kOrphansPerStep && !unchecked_keys_.is_empty(); ++count) {
    const auto [run, is_unchecked] = unchecked_keys_.get_run(next_key_);
    if (!is_unchecked) {
      next_key_ = run.end > kAllKeys.end ? Key{} : run.end;
      continue;
    }
    const std::optional<InodeId> inode_id = orphans_.find_next_marker(next_key_.inode_id);
    const bool is_in_run = inode_id && Key{*inode_id, kAccessPosition} < run.end;
    const Key end_key = is_in_run ? Key{*inode_id + 1, kAccessPosition} : run.end;
    unchecked_keys_.assign_value({std::exchange(next_key_, end_key), end_key}, false);
    if (is_in_run && !is_used_by_others(lease::kNoSessionId, *inode_id)) {
      PROBE("participant.orphan_collected");
      CHECK(tables_.objects.read_inode(*inode_id, record), "orphan inode_id={}", *inode_id);
      cost += destroy_object(*inode_id, record);
    }
  }
  return cost;
}

}  // namespace epochfs::server
