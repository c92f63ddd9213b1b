#include "server/coordinator/outbox.h"

#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/participant/record_format.h"

namespace epochfs::server {

Outbox::Outbox(SessionContext& session, Task on_part_applied)
    : session_(session), on_part_applied_(std::move(on_part_applied)) {
  const storage::RecordStore& records = session.leader.get_records();
  const auto scan_session_records = [&](RecordPrefix prefix, const auto& visitor) {
    records.scan_range(encode_record_key(prefix, {session.get_session_id()}),
                       encode_record_key(prefix, {session.get_session_id() + 1}),
                       [&](std::string_view key, std::string_view value) {
                         visitor(require_well_formed(decode_part_id(key)), value);
                         return true;
                       });
  };
  scan_session_records(RecordPrefix::kStagedChunk,
                       [&](const PartId& id, std::string_view) { ++staged_chunk_counts_[id]; });
  scan_session_records(RecordPrefix::kOutbox, [&](const PartId& id, std::string_view value) {
    PROBE("coordinator.outbox_resumed");
    send_part(id, require_well_formed(read_outbox_part(records, id, value)));
  });
  discard_staged_chunks();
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
  part.set_session_id(id.session_id);
  *part.mutable_change_set() = std::move(change_set);
  session_.leader.get_records().put_record(encode_outbox_key(id),
                                           is_staged ? "" : serialize_message(part));
  send_part(id, std::move(part));
}

bool Outbox::has_parts(ShardId shard_id) const {
  const auto part = parts_.lower_bound({session_.get_session_id(), shard_id, 0});
  return part != parts_.end() && part->first.shard_id == shard_id;
}

void Outbox::send_part(const PartId& id, proto::BatchPart part) {
  StoredPart& stored = parts_[id];
  if (const auto staged = staged_chunk_counts_.extract(id)) {
    stored.chunk_count = staged.mapped();
  }
  // A call to the home shard would start late, and the session's requests could overtake it.
  if (id.shard_id == session_.leader.get_shard_id()) {
    session_.leader.get_participant_queue().apply_part(
        id.session_id, std::move(*part.mutable_change_set()), ParticipantQueue::Start::kInLaterTask,
        lifetime_.guard_callback([this, id] { remove_part(id); }));
    return;
  }
  proto::PeerRequest request;
  *request.mutable_apply() = std::move(part);
  stored.call = session_.leader.call_shard(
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
