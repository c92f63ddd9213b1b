#include "server/participant/orphan_collector.h"

#include "base/probe.h"
#include "model/limits.h"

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
      candidate_ids_(orphans_.get_inode_ids()) {
  schedule_step();
}

void OrphanCollector::set_orphan_state(InodeId inode_id, bool is_orphan) {
  orphans_.set_marker(inode_id, is_orphan);
  if (!is_orphan) {
    candidate_ids_.erase(inode_id);
  }
}

void OrphanCollector::recheck_orphans(const KeyRange& range) {
  const absl::btree_set<InodeId>& orphan_ids = orphans_.get_inode_ids();
  for (auto orphan = orphan_ids.lower_bound(range.begin.inode_id);
       orphan != orphan_ids.end() && Key{*orphan, kAccessPosition} < range.end; ++orphan) {
    candidate_ids_.insert(*orphan);
  }
  schedule_step();
}

Space OrphanCollector::destroy_object(InodeId inode_id, const proto::Object& record) {
  set_orphan_state(inode_id, false);
  tables_.objects.erase_inode(inode_id);
  Space cost = get_record_cost(record);
  if (record.status().size_bytes() > kMaxInlineDataBytes) {
    cost += tables_.blocks.discard_blocks(inode_id, {0, UINT64_MAX});
  }
  return cost;
}

void OrphanCollector::schedule_step() {
  if (is_step_scheduled_ || (candidate_ids_.empty() && !tables_.blocks.may_have_garbage())) {
    return;
  }
  is_step_scheduled_ = true;
  ledger_.set_erasure_pending(true);
  context_.run_after_commit(lifetime_.guard_callback([this] {
    Space cost = destroy_unleased_orphans();
    cost += tables_.blocks.erase_garbage(kBlocksPerStep);
    ledger_.update_usage({}, cost);
    is_step_scheduled_ = false;
    ledger_.set_erasure_pending(false);
    schedule_step();
  }));
}

Space OrphanCollector::destroy_unleased_orphans() {
  Space cost;
  proto::Object record;
  for (uint64_t count = 0; count < kOrphansPerStep && !candidate_ids_.empty(); ++count) {
    const InodeId inode_id = *candidate_ids_.begin();
    candidate_ids_.erase(candidate_ids_.begin());
    if (!tables_.leases.get_table().has_other_holder(0, {inode_id, kAccessPosition})) {
      PROBE("participant.orphan_collected");
      CHECK(tables_.objects.read_inode(inode_id, record), "orphan inode_id={}", inode_id);
      cost += destroy_object(inode_id, record);
    }
  }
  return cost;
}

}  // namespace epochfs::server
