#include "server/packs/part_packer.h"

#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/limits.h"
#include "server/packs/pack_writer.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

// Bounds the space that the rejected batches of a session occupy.
constexpr size_t kMaxPinnedPackCount = 64;

struct PlannedPack {
  PackInput input;
  std::vector<proto::PackedWrite> writes;
};

std::vector<PlannedPack> plan_packs(const PackContext& context, const proto::ChangeSet& part) {
  if (!context.may_create_packs()) {
    return {};
  }
  const PackOptions& options = context.options.packs;
  std::vector<PlannedPack> packs;
  uint64_t total_bytes = 0;
  for (int object_index = 0; object_index < part.objects_size(); ++object_index) {
    const proto::ObjectChange& change = part.objects(object_index);
    for (int write_index = 0; write_index < change.writes_size(); ++write_index) {
      const uint64_t offset = change.writes(write_index).offset();
      const std::string& data = change.writes(write_index).data();
      if (offset % kBlockBytes != 0 || !is_packable(offset / kBlockBytes, data.size()) ||
          (data.size() != kBlockBytes && offset + data.size() != change.status().size_bytes())) {
        continue;
      }
      if (packs.empty() || packs.back().writes.size() == options.max_slot_count) {
        packs.emplace_back();
      }
      packs.back().input.blocks.push_back({change.inode_id(), offset / kBlockBytes, data});
      proto::PackedWrite& write = packs.back().writes.emplace_back();
      write.set_object_index(object_index);
      write.set_write_index(write_index);
      total_bytes += data.size();
    }
  }
  if (total_bytes < options.min_pack_bytes) {
    packs.clear();
  }
  return packs;
}

bool has_too_many_pins(const storage::RecordStore& records, SessionId session_id) {
  return list_record_keys(records, encode_pack_index_key(PackIndex::kPin, {session_id}),
                          encode_pack_index_key(PackIndex::kPin, {session_id + 1}),
                          kMaxPinnedPackCount)
             .size() == kMaxPinnedPackCount;
}

}  // namespace

bool should_pack_part(const PackContext& context, const proto::ChangeSet& part) {
  return !plan_packs(context, part).empty();
}

void pack_part(PackContext& context, SessionId session_id,
               const std::shared_ptr<const proto::ChangeSet>& part, proto::ValidateReply reply,
               std::function<void(proto::ValidateReply)> on_done) {
  std::vector<PlannedPack> plans = plan_packs(context, *part);
  if (plans.empty() || reply.has_rejection() ||
      has_too_many_pins(context.get_records(), session_id) ||
      context.list_destinations().size() < context.get_copy_count()) {
    on_done(std::move(reply));
    return;
  }
  const auto result = std::make_shared<proto::ValidateReply>(std::move(reply));
  const Task count_down = make_countdown(
      plans.size(), [result, on_done = std::move(on_done)] { on_done(std::move(*result)); });
  for (PlannedPack& plan : plans) {
    auto record_pack = [&records = context.get_records(), session_id, result, count_down,
                        last_sequence = part->last_sequence(), writes = std::move(plan.writes)](
                           const std::optional<proto::PackRecord>& pack) {
      if (pack) {
        add_pack(records, *pack);
      }
      // Another validation of the part may have overtaken this one.
      if (const SessionProgress progress = read_session_progress(records, session_id);
          pack && (progress.is_ended || progress.applied_sequence >= last_sequence)) {
        settle_pack(records, pack->pack_id());
      } else if (pack) {
        PROBE("packs.part_packed");
        pin_pack_for_part(records, pack->pack_id(), session_id, last_sequence);
        for (int slot_index = 0; slot_index < std::ssize(writes); ++slot_index) {
          proto::PackedWrite& write = *result->add_packed_writes() = writes[slot_index];
          *write.mutable_reference() = make_pack_reference(*pack, slot_index);
        }
      }
      count_down();
    };
    plan.input.owner = part;
    write_pack(context, std::move(plan.input), std::move(record_pack));
  }
}

uint64_t replace_packed_writes(const proto::ValidateReply& reply, proto::ChangeSet& part) {
  uint64_t replaced_bytes = 0;
  for (const proto::PackedWrite& packed : reply.packed_writes()) {
    proto::DataWrite& write = part.mutable_objects()
                                  ->at(packed.object_index())
                                  .mutable_writes()
                                  ->at(packed.write_index());
    replaced_bytes += write.data().size();
    std::string().swap(*write.mutable_data());
    *write.mutable_pack_reference() = packed.reference();
  }
  return replaced_bytes;
}

}  // namespace epochfs::server
