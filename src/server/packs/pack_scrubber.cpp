#include "server/packs/pack_scrubber.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/serialization.h"
#include "model/cluster_map.h"
#include "model/limits.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxReportedCount = 100;
constexpr uint64_t kMaxStepPackCount = 32;

}  // namespace

proto::PackScrubRecord PackScrubber::load_record() const {
  return load_message_record<proto::PackScrubRecord>(context_.get_records(),
                                                     encode_pack_index_key(PackIndex::kScrub))
      .value_or(proto::PackScrubRecord());
}

void PackScrubber::start_due_work() {
  const Runtime& runtime = context_.shard.get_runtime();
  const raft::ReplicaOptions& options = context_.options.replica;
  proto::PackScrubRecord record = load_record();
  const Duration age(runtime.get_wall_time_ns() - record.finish_time_ns());
  if (is_verifying_ || runtime.get_time() < next_start_time_ ||
      (record.next_pack_id() == 0 && std::chrono::abs(age) < options.scrub_interval)) {
    return;
  }
  // Each pack counts as full, and as stored on every server.
  const uint64_t pack_bytes = context_.options.packs.max_slot_count * kBlockBytes;
  const uint64_t pack_count =
      std::clamp<uint64_t>(options.scrub_bytes_per_second / pack_bytes, 1, kMaxStepPackCount);
  next_start_time_ = runtime.get_time() + std::chrono::milliseconds(pack_count * pack_bytes * 1000 /
                                                                    options.scrub_bytes_per_second);
  is_verifying_ = true;
  verify_packs(record.next_pack_id(), pack_count,
               [this, record, &runtime](const proto::ReplicaCheckReply& reply) mutable {
                 is_verifying_ = false;
                 record.set_next_pack_id(reply.next_pack_id());
                 if (reply.next_pack_id() == 0) {
                   record.set_finish_time_ns(runtime.get_wall_time_ns());
                 }
                 context_.get_records().put_record(encode_pack_index_key(PackIndex::kScrub),
                                                   serialize_message(record));
               });
}

void PackScrubber::verify_packs(PackId first_pack_id, size_t max_count,
                                std::function<void(proto::ReplicaCheckReply)> on_done) {
  const std::vector<proto::PackRecord> packs =
      list_packs(context_.get_records(), first_pack_id, max_count);
  const auto result = std::make_shared<proto::ReplicaCheckReply>();
  result->set_next_pack_id(packs.size() < max_count ? 0 : packs.back().pack_id() + 1);
  size_t copy_count = 0;
  for (const proto::PackRecord& pack : packs) {
    copy_count += pack.server_ids_size();
  }
  const Task count_down = make_countdown(
      copy_count + 1, [result, on_done = std::move(on_done)] { on_done(std::move(*result)); });
  for (const proto::PackRecord& pack : packs) {
    const auto message = context_.transport.make_message(
        make_pack_request(proto::PACK_OPERATION_VERIFY, pack, list_live_slots(pack)));
    for (const ServerId server_id : pack.server_ids()) {
      const auto on_reply = [=, this](const Result<proto::PackReply>& reply) {
        if (!reply) {
          result->add_unverified_server_ids(server_id);
        }
        for (const int slot_index : context_.record_damage(server_id, pack.pack_id(),
                                                           reply.value_or(proto::PackReply()))) {
          proto::PackDamage& damage = *result->add_pack_damage();
          damage.set_server_id(server_id);
          damage.set_inode_id(pack.inode_ids(slot_index));
          damage.set_offset(pack.block_indexes(slot_index) * kBlockBytes);
        }
        count_down();
      };
      if (contains_server(context_.list_healthy_replicas(), server_id)) {
        context_.transport.send_message(server_id, message, on_reply);
      } else {
        on_reply(tl::unexpected(Error()));
      }
    }
  }
  count_down();
}

void PackScrubber::add_health(proto::StoreHealth& health) const {
  health.set_damaged_interval_count(health.damaged_interval_count() +
                                    list_indexed_packs(context_.get_records(),
                                                       PackIndex::kDamagedCopy, health.server_id(),
                                                       kMaxReportedCount)
                                        .size());
  if (const proto::PackScrubRecord record = load_record(); record.finish_time_ns() != 0) {
    health.set_scrub_finish_time_ns(
        std::min(health.scrub_finish_time_ns(), record.finish_time_ns()));
  }
}

}  // namespace epochfs::server
