#include "server/node/shard_history.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/history_records.h"

namespace epochfs::server {

void ShardHistory::start_term() {
  storage::RecordStore& records = context_.get_records();
  if (auto previous = load_message_record<proto::HistoryPosition>(
          records, encode_record_key(RecordPrefix::kHistory))) {
    previous->set_index(replica_.find_last_index(previous->term()));
    records.put_record(encode_record_key(RecordPrefix::kHistory, {previous->term()}),
                       serialize_message(*previous));
    term_.set_peer_loss_count(previous->peer_loss_count());
  }
  term_.set_term(context_.get_term());
  term_.set_term_id(context_.get_runtime().generate_random_number());
  store_term([] {});

  proto::PeerRequest request;
  request.mutable_ping()->set_sender_shard_id(context_.get_shard_id());
  for (ShardId shard_id = 0; std::cmp_less(shard_id, context_.get_cluster_map().shards_size());
       ++shard_id) {
    if (shard_id != context_.get_shard_id()) {
      first_pings_[shard_id] = context_.call_shard(shard_id, request, [](const auto&) {});
    }
  }
}

std::optional<proto::HistoryPosition> ShardHistory::get_position() const {
  std::optional<proto::HistoryPosition> position = committed_term_;
  if (position) {
    position->set_index(replica_.get_commit_index());
  }
  return position;
}

bool ShardHistory::contains_position(const proto::HistoryPosition& position) const {
  return contains_history_position(context_.get_records(), position);
}

Result<void> ShardHistory::check_client_position(const proto::HistoryPosition& position) const {
  if (!contains_position(position)) {
    return make_error(
        std::errc::io_error,
        "shard_id={} was restored from an earlier copy, and lacks the state at term={} "
        "index={} that this client has used",
        context_.get_shard_id(), position.term(), position.index());
  }
  if (position.peer_loss_count() != term_.peer_loss_count()) {
    return make_error(std::errc::io_error,
                      "a shard was restored from an earlier copy, and lacks a state that the "
                      "sessions of shard_id={} have used",
                      context_.get_shard_id());
  }
  return {};
}

std::optional<proto::HistoryPosition> ShardHistory::find_peer_position(ShardId shard_id) const {
  return load_message_record<proto::HistoryPosition>(
      context_.get_records(), encode_record_key(RecordPrefix::kPeerHistory, {shard_id}));
}

void ShardHistory::store_peer_position(ShardId shard_id, const proto::HistoryPosition& position) {
  context_.get_records().put_record(encode_record_key(RecordPrefix::kPeerHistory, {shard_id}),
                                    serialize_message(position));
}

void ShardHistory::record_peer_loss(ShardId shard_id) {
  PROBE("node.peer_history_lost");
  spdlog::error(
      "shard_id={}: shard {} was restored from an earlier copy and lacks changes that this shard "
      "relies on. The mounts of this shard must be mounted again. Run `epochfs fsck`",
      context_.get_shard_id(), shard_id);
  context_.get_records().erase_record(encode_record_key(RecordPrefix::kPeerHistory, {shard_id}));
  term_.set_peer_loss_count(term_.peer_loss_count() + 1);
  store_term(on_peer_loss_);
}

// An idle connection to the sender's previous leader would otherwise not be replaced.
void ShardHistory::handle_ping(const proto::PeerPing& ping) {
  const ShardId shard_id = ping.sender_shard_id();
  if (ping.has_sender_shard_id() && find_peer_position(shard_id)) {
    proto::PeerRequest request;
    request.mutable_ping();
    answering_pings_[shard_id] = context_.call_shard(shard_id, request, [](const auto&) {});
  }
}

void ShardHistory::store_term(Task on_committed) {
  context_.get_records().put_record(encode_record_key(RecordPrefix::kHistory),
                                    serialize_message(term_));
  context_.run_after_commit([this, term = term_, on_committed = std::move(on_committed)] {
    committed_term_ = term;
    on_committed();
  });
}

}  // namespace epochfs::server
