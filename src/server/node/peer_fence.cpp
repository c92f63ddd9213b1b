#include "server/node/peer_fence.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "proto/coordinator_records.pb.h"
#include "proto/message.pb.h"
#include "server/message_record.h"

namespace epochfs::server {

bool PeerFence::admit_connection(const proto::PeerHello& hello, const Requester& requester) {
  const std::string key = encode_record_key(RecordPrefix::kPeerTerm, {hello.shard_id()});
  proto::PeerTermRecord record =
      load_message_record<proto::PeerTermRecord>(records_, key).value_or(proto::PeerTermRecord());
  Peer& peer = peers_[hello.shard_id()];
  if (std::pair(hello.term(), hello.connection_number()) <=
      std::pair(record.term(), peer.connection_number)) {
    PROBE("node.stale_peer_fenced");
    if (hello.term() == record.term()) {
      requester.close_connection();
    } else {
      // A shard that was restored from a copy must learn which terms it has already used.
      proto::Message reply;
      reply.mutable_peer_reply()->mutable_hello()->set_later_term(record.term());
      requester.send_reply(std::move(reply));
    }
    return false;
  }
  if (hello.term() > record.term()) {
    record.set_term(hello.term());
    records_.put_record(key, serialize_message(record));
  }
  peer.requester.close_connection();
  peer = {hello.connection_number(), requester};
  return true;
}

bool PeerFence::is_admitted(const Requester& requester) const {
  return std::ranges::any_of(peers_, [&](const auto& element) {
    return element.second.requester.has_same_connection(requester);
  });
}

}  // namespace epochfs::server
