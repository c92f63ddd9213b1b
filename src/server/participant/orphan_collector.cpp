#include "server/participant/orphan_collector.h"

#include "base/probe.h"
#include "model/limits.h"

namespace epochfs {
namespace {

constexpr uint64_t kOrphansPerStep = 1024;
constexpr uint64_t kBlocksPerStep = 2048;
// The number of blocks that are erased together with their object.
constexpr uint64_t kImmediateBlockCount = 8;

absl::btree_set<InodeId> read_inode_ids(const RecordStore& records, RecordPrefix prefix) {
  absl::btree_set<InodeId> inode_ids;
  records.scan_range(encode_record_key(prefix), encode_record_prefix_end(prefix),
                     [&](std::string_view key, std::string_view) {
                       inode_ids.insert(require_well_formed(decode_record_key_field(key, 0)));
                       return true;
                     });
  return inode_ids;
}

}  // namespace

OrphanCollector::OrphanCollector(ShardContext& context, SpaceLedger& ledger, ShardTables& tables)
    : context_(context),
      ledger_(ledger),
      tables_(tables),
      orphan_ids_(read_inode_ids(context.get_records(), RecordPrefix::kOrphan)),
      candidate_ids_(orphan_ids_),
      garbage_ids_(read_inode_ids(context.get_records(), RecordPrefix::kGarbage)) {
  schedule_step();
}

void OrphanCollector::set_orphan_state(InodeId inode_id, bool is_orphan) {
  if (is_orphan && orphan_ids_.insert(inode_id).second) {
    context_.get_records().put_record(encode_record_key(RecordPrefix::kOrphan, {inode_id}), {});
  } else if (!is_orphan && orphan_ids_.erase(inode_id) != 0) {
    candidate_ids_.erase(inode_id);
    context_.get_records().erase_record(encode_record_key(RecordPrefix::kOrphan, {inode_id}));
  }
}

void OrphanCollector::recheck_orphans(const KeyRange& range) {
  for (auto orphan = orphan_ids_.lower_bound(range.begin.inode_id);
       orphan != orphan_ids_.end() && Key{*orphan, kAccessPosition} < range.end; ++orphan) {
    candidate_ids_.insert(*orphan);
  }
  schedule_step();
}

Space OrphanCollector::destroy_object(InodeId inode_id, const proto::Object& record) {
  set_orphan_state(inode_id, false);
  tables_.objects.erase_inode(inode_id);
  Space cost = get_record_cost(record);
  if (record.status().size_bytes() <= kMaxInlineDataBytes) {
    return cost;
  }
  const auto erased = tables_.blocks.erase_blocks(inode_id, {0, UINT64_MAX}, kImmediateBlockCount);
  cost.bytes += erased.cost_bytes;
  if (erased.block_count == kImmediateBlockCount) {
    PROBE("participant.deferred_block_deletion");
    garbage_ids_.insert(inode_id);
    context_.get_records().put_record(encode_record_key(RecordPrefix::kGarbage, {inode_id}), {});
    schedule_step();
  }
  return cost;
}

void OrphanCollector::schedule_step() {
  if (is_step_scheduled_ || (candidate_ids_.empty() && garbage_ids_.empty())) {
    return;
  }
  is_step_scheduled_ = true;
  ledger_.set_erasure_pending(true);
  context_.run_after_commit(lifetime_.guard_callback([this] {
    Space cost = destroy_unleased_orphans();
    cost += erase_garbage_blocks();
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

Space OrphanCollector::erase_garbage_blocks() {
  Space cost;
  uint64_t remaining_count = kBlocksPerStep;
  while (remaining_count > 0 && !garbage_ids_.empty()) {
    const InodeId inode_id = *garbage_ids_.begin();
    const auto erased = tables_.blocks.erase_blocks(inode_id, {0, UINT64_MAX}, remaining_count);
    cost.bytes += erased.cost_bytes;
    remaining_count -= erased.block_count;
    if (remaining_count > 0) {
      --remaining_count;
      garbage_ids_.erase(inode_id);
      context_.get_records().erase_record(encode_record_key(RecordPrefix::kGarbage, {inode_id}));
    }
  }
  return cost;
}

}  // namespace epochfs
