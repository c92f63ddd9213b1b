#include "server/packs/patch_merger.h"

#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/packs/pack_reader.h"
#include "server/participant/record_format.h"
#include "server/participant/shard_block_store.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxBlockCount = 32;

}  // namespace

void PatchMerger::start_due_work() {
  if (is_merging_) {
    return;
  }
  const std::vector<std::string> marker_keys = list_index_keys(
      context_.get_records(), PackIndex::kPatchedBlock, next_marker_key_, kMaxBlockCount);
  next_marker_key_ = marker_keys.size() < kMaxBlockCount ? "" : marker_keys.back() + '\0';
  is_merging_ = !marker_keys.empty();
  const Task count_down = make_countdown(marker_keys.size(), [this] {
    context_.shard.run_after_commit([this] {
      is_merging_ = false;
      if (!next_marker_key_.empty()) {
        start_due_work();
      }
    });
  });
  for (const std::string& marker_key : marker_keys) {
    merge_block(marker_key, count_down);
  }
}

void PatchMerger::merge_block(const std::string& marker_key, const Task& on_done) {
  storage::RecordStore& records = context_.get_records();
  const InodeId inode_id = require_well_formed(decode_record_key_field(marker_key, 1));
  const uint64_t block_index = require_well_formed(decode_record_key_field(marker_key, 2));
  const std::optional<proto::PackReference> reference =
      ShardBlockStore(records).find_pack_reference(inode_id, block_index);
  if (!reference) {
    records.erase_record(marker_key);
    on_done();
    return;
  }
  proto::PackedBlock packed;
  *packed.mutable_content() = *reference;
  proto::ReadBlocksReply request;
  request.add_blocks()->set_packed_content(serialize_message(packed));
  // Further patches may arrive meanwhile, so they are read afterwards.
  read_packed_blocks(
      context_, std::move(request),
      [=, this, &records](const Result<proto::ReadBlocksReply>& reply) {
        if (reply && participant_.merge_packed_block(inode_id, block_index, *reference,
                                                     reply->blocks(0).data())) {
          PROBE("packs.patches_merged");
          records.erase_record(marker_key);
        }
        on_done();
      });
}

}  // namespace epochfs::server
