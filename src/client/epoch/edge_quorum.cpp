#include "client/epoch/edge_quorum.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/probe.h"
#include "client/link/reply_error.h"
#include "client/link/shard_link.h"
#include "model/cluster_map.h"

namespace epochfs::client {
namespace {

// While the session is attached, its recovery waits for the edges, so it leaves dead ones soon.
constexpr Duration kDetachDelay = std::chrono::milliseconds(500);
constexpr Duration kAttachRetryDelay = std::chrono::milliseconds(200);
// Also the most that a stalled edge delays a save.
constexpr Duration kMinorityDelay = std::chrono::milliseconds(5);

}  // namespace

EdgeQuorum::EdgeQuorum(SessionContext& context, const SessionLease& lease, const Backlog& backlog,
                       const std::vector<std::string>& addresses, Handlers handlers)
    : context_(context),
      lease_(lease),
      backlog_(backlog),
      handlers_(std::move(handlers)),
      detach_timer_(context.runtime),
      minority_timer_(context.runtime) {
  assigned_addresses_ = addresses;
  connect_to_edges();
}

void EdgeQuorum::follow_cluster_map(const proto::ClusterMap& cluster_map) {
  assigned_addresses_ =
      select_session_edges(cluster_map, context_.options.site_name, context_.session_id);
  update_attachment();
}

void EdgeQuorum::connect_to_edges() {
  addresses_ = assigned_addresses_;
  streams_.clear();
  for (const std::string& address : addresses_) {
    streams_.push_back(std::make_unique<EdgeStream>(context_, lease_, backlog_, address, [this] {
      update_attachment();
      handlers_.on_change();
    }));
  }
}

void EdgeQuorum::send_epochs(Sequence last_sequence) {
  released_sequence_ = last_sequence;
  send_epochs_to_first(streams_.size());
}

void EdgeQuorum::send_epochs_to_majority(Sequence last_sequence) {
  released_sequence_ = last_sequence;
  // An edge keeps its rank until another one overtakes it.
  std::ranges::stable_sort(streams_, std::greater(),
                           [](const auto& stream) { return stream->get_durable_sequence(); });
  send_epochs_to_first((streams_.size() / 2) + 1);
  if (!minority_timer_.is_pending()) {
    minority_timer_.start_once(kMinorityDelay, [this] { send_epochs_to_first(streams_.size()); });
  }
}

void EdgeQuorum::send_epochs_to_first(size_t edge_count) {
  EdgeStream::SharedAppend shared_append;
  for (const auto& stream : std::span(streams_).first(edge_count)) {
    stream->send_epochs(released_sequence_, shared_append);
  }
  update_attachment();
}

Sequence EdgeQuorum::get_durable_sequence() const {
  size_t edge_count = 0;
  for (const EdgeStream* stream : list_connected_streams()) {
    if (std::ranges::count(recorded_credential_ids_, stream->get_credential_id()) != 0 &&
        ++edge_count > streams_.size() / 2 && is_attached()) {
      return stream->get_durable_sequence().value_or(0);
    }
  }
  return 0;
}

size_t EdgeQuorum::get_connected_edge_count() const { return list_connected_streams().size(); }

absl::InlinedVector<EdgeStream*, 5> EdgeQuorum::list_connected_streams() const {
  absl::InlinedVector<EdgeStream*, 5> streams;
  for (const auto& stream : streams_) {
    if (stream->get_durable_sequence() &&
        std::ranges::none_of(
            streams, [&](const EdgeStream* other) { return stream->has_same_edge(*other); })) {
      streams.push_back(stream.get());
    }
  }
  std::ranges::sort(streams, std::greater(), &EdgeStream::get_durable_sequence);
  return streams;
}

EdgeQuorum::CredentialIds EdgeQuorum::list_credential_ids() const {
  CredentialIds credential_ids;
  for (const std::string& address : addresses_) {
    credential_ids.push_back(
        (*std::ranges::find(streams_, address, &EdgeStream::get_address))->get_credential_id());
  }
  return credential_ids;
}

EdgeQuorum::CredentialIds EdgeQuorum::list_disk_ids() const {
  CredentialIds disk_ids;
  for (const std::string& address : addresses_) {
    disk_ids.push_back(
        (*std::ranges::find(streams_, address, &EdgeStream::get_address))->get_disk_id());
  }
  return disk_ids;
}

void EdgeQuorum::update_attachment() {
  const bool is_outdated = addresses_ != assigned_addresses_;
  if (is_outdated && state_ == State::kDetached) {
    // No stream is calling: this state is never left outdated.
    PROBE("client.edges_changed");
    connect_to_edges();
  } else if (is_outdated && state_ == State::kAttached) {
    detach_timer_.cancel();
    start_draining();
  } else if (!is_outdated && has_majority()) {
    detach_timer_.cancel();
    if (state_ == State::kDetached) {
      state_ = State::kAttaching;
      send_attachment(true);
    } else if (state_ == State::kDraining) {
      state_ = State::kAttached;
    }
    if (state_ == State::kAttached &&
        (list_credential_ids() != sent_credential_ids_ || list_disk_ids() != sent_disk_ids_)) {
      send_attachment(true);
    }
  } else if (state_ == State::kAttached && !detach_timer_.is_pending()) {
    detach_timer_.start_once(kDetachDelay, [this] { start_draining(); });
  } else if (state_ == State::kDraining && backlog_.get_committed_sequence() >= drain_sequence_) {
    PROBE("client.detach_from_edges");
    spdlog::warn(
        "{}; saves wait for the datacenter",
        is_outdated ? "the site's edges change" : "a majority of the edges is unreachable");
    state_ = State::kDetaching;
    send_attachment(false);
  }
}

void EdgeQuorum::start_draining() {
  state_ = State::kDraining;
  drain_sequence_ = backlog_.get_sealed_sequence();
  handlers_.on_flush_needed(drain_sequence_);
  update_attachment();
}

void EdgeQuorum::send_attachment(bool is_attached) {
  sent_credential_ids_ = list_credential_ids();
  sent_disk_ids_ = list_disk_ids();
  std::ranges::replace_if(
      recorded_credential_ids_,
      [&](uint64_t credential_id) {
        return std::ranges::count(sent_credential_ids_, credential_id) == 0;
      },
      0);
  proto::Message message;
  proto::SetEdgeAttachmentRequest& request = *message.mutable_set_edge_attachment();
  request.set_session_id(context_.session_id);
  request.set_is_attached(is_attached);
  request.set_change_number(++change_number_);
  request.mutable_edge_addresses()->Assign(addresses_.begin(), addresses_.end());
  request.mutable_edge_credential_ids()->Assign(sent_credential_ids_.begin(),
                                                sent_credential_ids_.end());
  request.mutable_edge_disk_ids()->Assign(sent_disk_ids_.begin(), sent_disk_ids_.end());
  context_.link.send_request(
      std::move(message), Channel::kControl,
      std::bind_front(&EdgeQuorum::receive_attachment_reply, this, change_number_));
}

void EdgeQuorum::receive_attachment_reply(uint64_t change_number, const proto::Message& reply) {
  if (change_number != change_number_) {
    return;
  }
  if (reply.has_session_state()) {
    recorded_credential_ids_ = sent_credential_ids_;
    if (state_ == State::kAttaching) {
      state_ = State::kAttached;
    } else if (state_ == State::kDetaching) {
      state_ = State::kDetached;
    }
    update_attachment();
    handlers_.on_change();
  } else if (reply.has_cluster_map()) {
    // The coordinator knows other edges. If its map is the older one, it learns the newer one soon.
    if (reply.cluster_map().version() >= context_.link.get_map_version()) {
      follow_cluster_map(reply.cluster_map());
    }
    retry_timer_.start_once(kAttachRetryDelay, [this, change_number] {
      if (state_ == State::kAttaching && change_number == change_number_) {
        state_ = State::kDetached;
      } else if (change_number == change_number_) {
        sent_credential_ids_.clear();
      }
      update_attachment();
    });
  } else {
    // The state stays transitional, so the edges save nothing.
    spdlog::error("cannot change the edge attachment: {}", get_reply_error(reply).message);
  }
}

}  // namespace epochfs::client
