#include "client/epoch/edge_stream.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "client/link/shard_link.h"
#include "model/epoch_encryption.h"
#include "proto/message.pb.h"
#include "runtime/random_bytes.h"

namespace epochfs::client {
namespace {

constexpr uint64_t kWindowBytes = 32 * kMiB;
constexpr uint64_t kAppendBytes = 512 * kKiB;

}  // namespace

EdgeStream::EdgeStream(SessionContext& context, const SessionLease& lease, const Backlog& backlog,
                       std::string address, Task on_change)
    : context_(context),
      lease_(lease),
      backlog_(backlog),
      address_(std::move(address)),
      on_change_(std::move(on_change)),
      reconnect_timer_(context.runtime) {
  connect_to_edge();
}

void EdgeStream::connect_to_edge() {
  connection_ = context_.link.get_revocations().connect(
      context_.runtime, {.address = address_, .peer_role = proto::ROLE_EDGE});
  connection_->set_handlers({
      .on_message = [this](const proto::Message& message) { receive_message(message); },
      .on_closed = [this](const Error& error) { handle_failure(error.message); },
  });
  sent_committed_sequence_ = backlog_.get_committed_sequence();
  proto::Message message;
  proto::EdgeAttachRequest& request = *message.mutable_edge_attach();
  request.set_session_id(context_.session_id);
  request.set_committed_sequence(sent_committed_sequence_);
  if (const auto& position = context_.link.get_history_position()) {
    *request.mutable_history_position() = *position;
  }
  if (lease_.is_confirmed_after(fence_time_)) {
    request.set_refuted_fence_id(fence_id_);
  }
  request.set_sealed_sequence(backlog_.get_sealed_sequence());
  connection_->send_message(std::move(message));
}

void EdgeStream::send_epochs(Sequence last_sequence, SharedAppend& shared_append) {
  released_sequence_ = last_sequence;
  send_released_epochs(shared_append);
}

void EdgeStream::send_released_epochs(SharedAppend& shared_append) {
  if (!durable_sequence_) {
    return;
  }
  const Sequence committed_sequence = backlog_.get_committed_sequence();
  const uint64_t window_bytes = std::min(kWindowBytes, context_.get_backlog_limit_bytes() / 4);
  sent_sequence_ = std::max(sent_sequence_, committed_sequence);
  if (sent_sequence_ < released_sequence_ && unacknowledged_bytes_ <= window_bytes) {
    if (!shared_append || shared_append->edge_append().committed_sequence() != committed_sequence ||
        shared_append->edge_append().epochs(0).first_sequence() != sent_sequence_ + 1) {
      shared_append = build_append();
    }
    if (!shared_append) {
      return;
    }
    connection_->send_shared_message(shared_append);
    const uint64_t unsent_bytes = backlog_.get_bytes_after(sent_sequence_);
    sent_sequence_ = shared_append->edge_append().epochs().rbegin()->last_sequence();
    sent_committed_sequence_ = committed_sequence;
    appends_.push_back({sent_sequence_, unsent_bytes - backlog_.get_bytes_after(sent_sequence_)});
    unacknowledged_bytes_ += appends_.back().size_bytes;
    // One append per task bounds the time for which the runtime copies epochs.
    if (sent_sequence_ < released_sequence_) {
      context_.runtime.post_task(lifetime_.guard_callback([this] {
        SharedAppend next_append;
        send_released_epochs(next_append);
      }));
    }
  }
  if (sent_committed_sequence_ < committed_sequence && appends_.empty()) {
    sent_committed_sequence_ = committed_sequence;
    proto::Message message;
    message.mutable_edge_append()->set_committed_sequence(committed_sequence);
    connection_->send_message(std::move(message));
  }
}

EdgeStream::SharedAppend EdgeStream::build_append() {
  auto message = std::make_shared<proto::Message>();
  proto::EdgeAppendRequest& request = *message->mutable_edge_append();
  request.set_committed_sequence(backlog_.get_committed_sequence());
  if (const auto& position = context_.link.get_history_position()) {
    *request.mutable_history_position() = *position;
  }
  // Each edge may hold its own copy of the message and of its encoding.
  const uint64_t append_bytes = std::min(kAppendBytes, context_.get_backlog_limit_bytes() / 32);
  // Revocations arrive with the renewals. The edge may be needed for a majority even so.
  const bool may_be_revoked = !lease_.is_valid();
  const auto first = backlog_.find_epoch_after(sent_sequence_);
  for (auto epoch = first;
       epoch != backlog_.get_epochs().end() && epoch->last_sequence <= released_sequence_ &&
       epoch->begin_offset_bytes - first->begin_offset_bytes <= append_bytes;
       ++epoch) {
    std::optional<proto::EdgeEpoch> loaded = make_edge_epoch(*epoch);
    if (!loaded) {
      break;
    }
    proto::EdgeEpoch& copy = *request.add_epochs() = *std::move(loaded);
    if (may_be_revoked) {
      copy.set_change_set(encrypt_epoch(context_.epoch_key,
                                        generate_random_bytes(context_.runtime, kEpochNonceBytes),
                                        copy.change_set()));
    }
  }
  if (request.epochs().empty()) {
    loader_.load_epochs(sent_sequence_, append_bytes, [this] {
      SharedAppend append;
      send_released_epochs(append);
    });
    return nullptr;
  }
  return message;
}

void EdgeStream::receive_message(const proto::Message& message) {
  if (const uint64_t fence_id = message.edge_progress().fence_id();
      std::exchange(fence_id_, fence_id) != fence_id) {
    fence_time_ = context_.runtime.get_time();
  }
  if (!message.has_edge_progress() || message.edge_progress().is_fenced()) {
    handle_failure(message.has_failure() ? message.failure().message() : "the session is fenced");
    return;
  }
  // Only the disk id tells 0.3.0 from older releases.
  if (const proto::EdgeProgress& progress = message.edge_progress();
      std::max(progress.max_format_version(), progress.disk_id() == 0 ? 2U : 3U) <
      context_.link.get_min_edge_format_version()) {
    handle_failure("the cluster does not admit its release; upgrade the edge");
    return;
  }
  const Sequence sequence =
      std::min(message.edge_progress().durable_sequence(), backlog_.get_sealed_sequence());
  if (!durable_sequence_) {
    credential_id_ = connection_->get_peer_credential().credential_id();
    disk_id_ = message.edge_progress().disk_id();
    sent_sequence_ = sequence;
    is_failure_logged_ = false;
    backoff_.reset_delay();
  }
  durable_sequence_ = sequence;
  for (; !appends_.empty() && appends_.front().last_sequence <= sequence; appends_.pop_front()) {
    unacknowledged_bytes_ -= appends_.front().size_bytes;
  }
  SharedAppend shared_append;
  send_released_epochs(shared_append);
  on_change_();
}

void EdgeStream::handle_failure(const std::string& error) {
  connection_.reset();
  appends_.clear();
  unacknowledged_bytes_ = 0;
  reconnect_timer_.start_once(backoff_.take_delay(), [this] { connect_to_edge(); });
  if (!std::exchange(is_failure_logged_, true)) {
    spdlog::warn("cannot use the edge at address={}: {}", address_, error);
  }
  if (std::exchange(durable_sequence_, std::nullopt)) {
    on_change_();
  }
}

}  // namespace epochfs::client
