#include "raft/repair_source.h"

#include <algorithm>

#include "storage/damage_registry.h"

namespace epochfs::raft {

void RepairSource::receive_request(ServerId peer_id, const proto::RaftRepairRequest& request) {
  const proto::KeyInterval& interval = request.interval();
  if (context_.has_usable_store() && interval.begin() >= kFirstReplicatedKey &&
      interval.begin() < interval.end()) {
    waiting_requests_[peer_id] = request;
  } else {
    context_.add_message(peer_id).mutable_repair_reply()->set_request_id(request.request_id());
  }
}

void RepairSource::serve_requests() {
  for (auto request = waiting_requests_.begin(); request != waiting_requests_.end();) {
    if (store_.can_create_snapshot() && !snapshots_.contains(request->first) &&
        context_.get_applied_position().index >= request->second.min_index()) {
      start_read(request->first, request->second);
      request = waiting_requests_.erase(request);
    } else {
      ++request;
    }
  }
}

void RepairSource::start_read(ServerId peer_id, const proto::RaftRepairRequest& request) {
  const ReplicatedStore::Snapshot snapshot = store_.create_snapshot();
  snapshots_[peer_id] = snapshot.reader;
  const auto reply = std::make_shared<proto::RaftRepairReply>();
  reply->set_request_id(request.request_id());
  reply->set_origin(store_.get_damage().get_origin());
  *reply->mutable_position() = encode_log_position(snapshot.position);
  store_.read_in_background(
      [reply, weak_reader = std::weak_ptr(snapshot.reader),
       interval = storage::decode_key_interval(request.interval()),
       limit_bytes = context_.get_options().fragment_bytes] {
        if (const auto reader = weak_reader.lock()) {
          StoreChunk chunk = read_store_chunk(*reader, interval, limit_bytes);
          reply->set_end_key(chunk.damaged_interval ? chunk.damaged_interval->begin
                                                    : chunk.end_key);
          if (chunk.damaged_interval) {
            reply->set_damaged_end_key(chunk.damaged_interval->end);
          }
          *reply->mutable_records() = std::move(chunk.batch);
        }
      },
      [this, peer_id, reply] {
        snapshots_.erase(peer_id);
        *context_.add_message(peer_id).mutable_repair_reply() = std::move(*reply);
        on_reply_();
      });
}

}  // namespace epochfs::raft
