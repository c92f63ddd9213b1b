#include "server/coordinator/outbox.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/participant/record_format.h"

namespace epochfs::server {

Outbox::Outbox(SessionContext& session, Task on_part_applied)
    : session_(session), on_part_applied_(std::move(on_part_applied)) {
  const storage::RecordStore& records = session.leader.get_records();
  const auto scan_part_ids = [&](RecordPrefix prefix, const auto& visitor) {
    records.scan_keys(encode_record_key(prefix, {session.get_session_id()}),
                      encode_record_key(prefix, {session.get_session_id() + 1}),
                      [&](std::string_view key) {
                        visitor(require_well_formed(decode_part_id(key)));
                        return true;
                      });
  };
  scan_part_ids(RecordPrefix::kStagedChunk, [&](const PartId& id) { ++staged_chunk_counts_[id]; });
  scan_part_ids(RecordPrefix::kOutbox, [&](const PartId& id) {
    PROBE("coordinator.outbox_resumed");
    register_part(id);
    unread_ids_.push_back(id);
  });
  discard_staged_chunks();
  if (is_resuming()) {
    read_next_part();
  }
}

// Each slice reads one record. The session, and thereby this object, outlives its parts.
void Outbox::read_next_part() {
  const PartId id = unread_ids_.front();
  const auto bytes = std::make_shared<std::string>();
  session_.leader.get_participant_queue().run_in_slices(
      id.session_id,
      [this, id, bytes, chunk_index = uint64_t{0}]() mutable {
        const uint64_t chunk_count = parts_.at(id).chunk_count;
        const std::string key =
            chunk_count == 0 ? encode_outbox_key(id) : encode_chunk_key(id, chunk_index);
        *bytes += session_.leader.get_records().get_value(key).value_or("");
        return ++chunk_index >= chunk_count;
      },
      [this, id, bytes] { parse_part(id, std::move(*bytes)); });
}

void Outbox::parse_part(const PartId& id, std::string bytes) {
  const auto part = std::make_shared<proto::BatchPart>();
  session_.leader.get_runtime().run_in_background(
      [id, part, bytes = std::move(bytes)] {
        *part = require_well_formed(parse_outbox_part(id, bytes));
      },
      lifetime_.guard_callback([this, id, part] {
        send_part(id, std::move(*part));
        unread_ids_.pop_front();
        if (is_resuming()) {
          read_next_part();
          return;
        }
        for (const Task& task : std::exchange(deferred_tasks_, {})) {
          task();
        }
      }));
}

void Outbox::stage_chunk(ShardId shard_id, Sequence last_sequence, std::string chunk) {
  PROBE("coordinator.chunk_staged");
  const PartId id{session_.get_session_id(), shard_id, last_sequence};
  session_.leader.get_records().put_record(encode_chunk_key(id, staged_chunk_counts_[id]++),
                                           std::move(chunk));
}

void Outbox::discard_staged_chunks() {
  for (const auto& [id, chunk_count] : std::exchange(staged_chunk_counts_, {})) {
    PROBE("coordinator.staged_chunks_discarded");
    erase_chunks(id, chunk_count);
  }
}

void Outbox::add_part(ShardId shard_id, proto::ChangeSet change_set) {
  const PartId id{session_.get_session_id(), shard_id, change_set.last_sequence()};
  const bool is_staged = staged_chunk_counts_.contains(id);
  if (!is_staged && shard_id == session_.leader.get_shard_id() &&
      session_.leader.get_participant_queue().try_apply_part(id.session_id, change_set)) {
    return;
  }
  proto::BatchPart part;
  if (is_staged && change_set.snapshot_number() != 0) {
    // Parsing merges this chunk into the earlier ones.
    part.mutable_change_set()->set_snapshot_number(change_set.snapshot_number());
    stage_chunk(shard_id, id.last_sequence, serialize_message(part));
  }
  part.set_session_id(id.session_id);
  *part.mutable_change_set() = std::move(change_set);
  session_.leader.get_records().put_record(encode_outbox_key(id),
                                           is_staged ? "" : serialize_message(part));
  register_part(id);
  send_part(id, std::move(part));
}

bool Outbox::has_parts(ShardId shard_id) const {
  const auto part = parts_.lower_bound({session_.get_session_id(), shard_id, 0});
  return part != parts_.end() && part->first.shard_id == shard_id;
}

bool Outbox::has_parts_of_snapshot(uint64_t snapshot_number) const {
  return std::ranges::any_of(
      parts_, [&](const auto& part) { return part.second.snapshot_number < snapshot_number; });
}

void Outbox::register_part(const PartId& id) {
  const auto staged = staged_chunk_counts_.extract(id);
  parts_[id].chunk_count = staged ? staged.mapped() : 0;
}

void Outbox::send_part(const PartId& id, proto::BatchPart part) {
  parts_.at(id).snapshot_number = part.change_set().snapshot_number();
  // A call to the home shard would start late, and the session's requests could overtake it.
  if (id.shard_id == session_.leader.get_shard_id()) {
    session_.leader.get_participant_queue().apply_part(
        id.session_id, std::move(*part.mutable_change_set()), ParticipantQueue::Start::kInLaterTask,
        lifetime_.guard_callback([this, id] { remove_part(id); }));
    return;
  }
  proto::PeerRequest request;
  *request.mutable_apply() = std::move(part);
  parts_.at(id).call = session_.leader.call_shard(
      id.shard_id, std::move(request), [this, id](const proto::PeerReply&) { remove_part(id); });
}

void Outbox::remove_part(const PartId& id) {
  session_.leader.get_records().erase_record(encode_outbox_key(id));
  erase_chunks(id, parts_.at(id).chunk_count);
  parts_.erase(id);
  on_part_applied_();
}

void Outbox::erase_chunks(const PartId& id, uint64_t chunk_count) {
  for (uint64_t chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
    session_.leader.get_records().erase_record(encode_chunk_key(id, chunk_index));
  }
}

}  // namespace epochfs::server
