#pragma once

#include "base/serialization.h"
#include "model/identifiers.h"
#include "proto/coordinator_records.pb.h"
#include "proto/message.pb.h"
#include "runtime/revocation_set.h"
#include "server/leader_context.h"
#include "server/message_record.h"
#include "server/participant.h"

namespace epochfs::server {

class DeltaService;
class EdgeRouter;
struct FlowControl;

// What the components of one session share.
struct SessionContext {
  LeaderContext& leader;
  Participant& home_participant;
  FlowControl& flow_control;
  DeltaService& deltas;
  EdgeRouter& edge_router;
  const RevocationSet& revocations;
  proto::SessionRecord record;

  [[nodiscard]] SessionId get_session_id() const { return record.state().session_id(); }
  [[nodiscard]] Sequence get_committed_sequence() const {
    return record.state().committed_sequence();
  }
  [[nodiscard]] Duration get_lease_duration() const {
    return std::chrono::milliseconds(record.state().lease_duration_ms());
  }
  [[nodiscard]] bool is_recovering() const {
    return record.state().phase() == proto::SESSION_PHASE_RECOVERING;
  }
  void store_record() const {
    leader.get_records().put_record(encode_record_key(RecordPrefix::kSession, {get_session_id()}),
                                    serialize_message(record));
  }
};

// Sends `reply` to a Requester or RequesterGroup once all earlier writes are committed.
template <typename Recipient>
void send_reply_after_commit(ShardContext& context, Recipient recipient, proto::Message reply) {
  context.run_after_commit([recipient = std::move(recipient), reply = std::move(reply)]() mutable {
    recipient.send_reply(std::move(reply));
  });
}

inline proto::Message make_state_reply(const proto::SessionState& state) {
  proto::Message reply;
  *reply.mutable_session_state() = state;
  return reply;
}

}  // namespace epochfs::server
