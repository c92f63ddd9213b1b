#include "server/packs/pack_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/probe.h"
#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxRepairCount = 4;
constexpr Duration kPassInterval = std::chrono::seconds(1);

}  // namespace

void PackRepairer::start_due_work() {
  for (const PackIndex index :
       {PackIndex::kDamagedCopy, PackIndex::kMissingCopy, PackIndex::kCopy}) {
    for (const ServerId server_id : list_indexed_servers(context_.get_records(), index)) {
      if (context_.is_target(server_id)
              ? index != PackIndex::kCopy && context_.is_available(server_id)
              : index == PackIndex::kCopy) {
        continue_pass(index, server_id);
      }
    }
  }
}

bool PackRepairer::has_leaving_copies() const {
  return !std::ranges::all_of(list_indexed_servers(context_.get_records(), PackIndex::kCopy),
                              std::bind_front(&PackContext::is_target, &context_));
}

void PackRepairer::continue_pass(PackIndex index, ServerId server_id) {
  Pass& pass = passes_[{index, server_id}];
  const TimePoint now = context_.shard.get_runtime().get_time();
  if (repairing_pack_ids_.size() == kMaxRepairCount || now < pass.start_time) {
    return;
  }
  const std::vector<PackId> pack_ids =
      list_indexed_packs(context_.get_records(), index, server_id,
                         kMaxRepairCount - repairing_pack_ids_.size(), pass.next_pack_id);
  if (pack_ids.empty()) {
    pass = {.start_time = now + kPassInterval};
  }
  for (const PackId pack_id : pack_ids) {
    if (repairing_pack_ids_.contains(pack_id)) {
      return;
    }
    pass.next_pack_id = pack_id + 1;
    start_repair(pack_id, server_id);
  }
}

void PackRepairer::start_repair(PackId pack_id, ServerId server_id) {
  const proto::PackRecord pack = load_pack(context_.get_records(), pack_id).value();
  Repair repair{.pack_id = pack_id, .source_id = server_id, .destination_id = server_id};
  if (!context_.is_target(server_id)) {
    std::vector<ServerId> destination_ids = context_.list_destinations();
    std::erase_if(destination_ids,
                  [&](ServerId other_id) { return contains_server(pack.server_ids(), other_id); });
    if (destination_ids.empty()) {
      return;
    }
    repair.destination_id = destination_ids.front();
  }
  repairing_pack_ids_.insert(pack_id);
  const std::vector<int> slot_indexes = list_live_slots(pack);
  fetch_slots(context_, pack, slot_indexes,
              std::bind_front(&PackRepairer::write_slots, this, repair,
                              make_pack_request(proto::PACK_OPERATION_WRITE, pack, slot_indexes)));
}

// A copy lacks a slot only if every server has answered that it lacks that slot too.
void PackRepairer::write_slots(const Repair& repair, proto::PackRequest request,
                               FetchedSlots slots) {
  proto::PackReply lost_slots;
  auto ranges = std::exchange(*request.mutable_ranges(), {});
  for (int index = 0; index < ranges.size(); ++index) {
    if (slots.data[index].empty()) {
      lost_slots.add_damaged_offsets(ranges[index].offset());
    } else {
      ranges[index].set_data(std::move(slots.data[index]));
      *request.add_ranges() = std::move(ranges[index]);
    }
  }
  if (slots.has_silent_server && !lost_slots.damaged_offsets().empty()) {
    finish_repair(repair.pack_id);
    return;
  }
  const auto on_reply = [this, repair, lost_slots](const Result<proto::PackReply>& reply) {
    // The write may have restored slots that were freed meanwhile.
    context_.get_records().put_record(
        encode_pack_index_key(PackIndex::kReleasedCopy, {repair.destination_id, repair.pack_id}),
        {});
    if (reply) {
      record_repair(repair, lost_slots);
    }
    finish_repair(repair.pack_id);
  };
  context_.transport.send_request(repair.destination_id, std::move(request), on_reply);
}

void PackRepairer::record_repair(const Repair& repair, const proto::PackReply& lost_slots) {
  storage::RecordStore& records = context_.get_records();
  const auto& [pack_id, source_id, destination_id] = repair;
  const std::optional<proto::PackRecord> pack = load_pack(records, pack_id);
  if (!pack || !context_.is_target(destination_id)) {
    return;
  }
  if (source_id != destination_id) {
    PROBE("packs.copy_moved");
    move_pack_copy(records, *pack, source_id, destination_id);
  }
  records.erase_record(encode_pack_index_key(PackIndex::kMissingCopy, {destination_id, pack_id}));
  const std::string key = encode_pack_index_key(PackIndex::kDamagedCopy, {destination_id, pack_id});
  if (!context_.record_damage(destination_id, pack_id, lost_slots).empty()) {
    if (lost_pack_ids_.insert(pack_id).second) {
      spdlog::error("shard_id={}: no replica has an intact copy of a block of pack_id={:x}",
                    context_.options.shard_id, pack_id);
    }
  } else if (records.get_value(key)) {
    COUNT_METRIC("store_repairs_total", "Damaged key intervals that were repaired.", 1);
    spdlog::warn("shard_id={}: repaired the damaged pack_id={:x} on server_id={}",
                 context_.options.shard_id, pack_id, destination_id);
    records.erase_record(key);
  }
}

void PackRepairer::finish_repair(PackId pack_id) {
  repairing_pack_ids_.erase(pack_id);
  start_due_work();
}

}  // namespace epochfs::server
