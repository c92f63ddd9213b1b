#include "server/coordinator/outbox.h"

#include "base/probe.h"
#include "base/serialization.h"

namespace epochfs::server {
namespace {

// A part has a charge or an object, and all of them name its shard.
ShardId get_part_shard_id(const proto::ChangeSet& part) {
  return part.objects().empty() ? part.charges(0).shard_id()
                                : get_shard_id(part.objects(0).inode_id());
}

}  // namespace

Outbox::Outbox(SessionContext& session, Task on_part_applied)
    : session_(session), on_part_applied_(std::move(on_part_applied)) {
  const SessionId session_id = session.get_session_id();
  scan_message_records<proto::BatchPart>(
      session.leader.get_records(), encode_record_key(RecordPrefix::kOutbox, {session_id}),
      encode_record_key(RecordPrefix::kOutbox, {session_id + 1}), [this](proto::BatchPart part) {
        PROBE("coordinator.outbox_resumed");
        const ShardId shard_id = get_part_shard_id(part.change_set());
        send_part(shard_id, std::move(part));
        return true;
      });
}

void Outbox::add_part(ShardId shard_id, proto::ChangeSet change_set) {
  proto::BatchPart part;
  part.set_session_id(session_.get_session_id());
  *part.mutable_change_set() = std::move(change_set);
  session_.leader.get_records().put_record(make_key(shard_id, part.change_set().last_sequence()),
                                           serialize_message(part));
  send_part(shard_id, std::move(part));
}

bool Outbox::has_parts(ShardId shard_id) const {
  const auto call = calls_.lower_bound({shard_id, 0});
  return call != calls_.end() && call->first.first == shard_id;
}

void Outbox::send_part(ShardId shard_id, proto::BatchPart part) {
  const Sequence last_sequence = part.change_set().last_sequence();
  proto::PeerRequest request;
  *request.mutable_apply() = std::move(part);
  calls_[{shard_id, last_sequence}] = session_.leader.call_shard(
      shard_id, std::move(request), [this, shard_id, last_sequence](const proto::PeerReply&) {
        session_.leader.get_records().erase_record(make_key(shard_id, last_sequence));
        calls_.erase({shard_id, last_sequence});
        on_part_applied_();
      });
}

std::string Outbox::make_key(ShardId shard_id, Sequence last_sequence) const {
  return encode_record_key(RecordPrefix::kOutbox,
                           {session_.get_session_id(), shard_id, last_sequence});
}

}  // namespace epochfs::server
