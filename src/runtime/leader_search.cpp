#include "runtime/leader_search.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

// The delay stays near an eighth of the time since the failure, so it adds little to an election.
constexpr double kDelayGrowthFactor = 1.125;
constexpr int kMaxDelayFactor = 32;
// One attempt in this many goes to a server that is not a member, in case that all members changed.
constexpr uint32_t kAttemptsPerFallback = 8;
constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// No election has ended earlier, and the connection to the witness takes a few round trips.
constexpr int kSilentCheckCount = 8;

}  // namespace

LeaderSearch::LeaderSearch(Runtime& runtime, uint32_t shard_id, Duration initial_delay,
                           Handlers handlers)
    : runtime_(runtime),
      shard_id_(shard_id),
      backoff_(runtime, {initial_delay, kMaxDelayFactor * initial_delay, kDelayGrowthFactor}),
      handlers_(std::move(handlers)),
      attempt_timer_(runtime),
      watch_timer_(runtime) {
  const std::vector<uint32_t> member_ids = handlers_.get_servers().member_ids;
  CHECK(!member_ids.empty());
  candidate_id_ = member_ids.front();
}

bool LeaderSearch::schedule_attempt(std::optional<uint32_t> hinted_id) {
  const ShardServers servers = handlers_.get_servers();
  const bool is_hint_usable = hinted_id && std::ranges::count(servers.member_ids, *hinted_id) != 0;
  candidate_id_ = is_hint_usable ? *hinted_id : choose_next_candidate(servers);
  attempt_timer_.start_once(failure_count_++ == 0 ? Duration::zero() : backoff_.take_delay(),
                            handlers_.on_attempt);
  return is_hint_usable;
}

void LeaderSearch::confirm_leader(uint32_t leader_id) {
  candidate_id_ = leader_id;
  attempt_timer_.cancel();
}

uint32_t LeaderSearch::choose_next_candidate(const ShardServers& servers) {
  if (!servers.fallback_ids.empty() && (failure_count_ + 1) % kAttemptsPerFallback == 0) {
    return draw_server(servers.fallback_ids);
  }
  const std::vector<uint32_t>& member_ids = servers.member_ids;
  // A new search tries the member that campaigns first, because each wrong guess costs every client
  // a handshake. It continues after the leader that has failed.
  if (const auto candidate = std::ranges::find(member_ids, candidate_id_);
      failure_count_ == 0 && candidate != member_ids.end()) {
    member_index_ = candidate - member_ids.begin();
    if (member_index_ != 0) {
      return member_ids.front();
    }
  }
  const bool has_next_failed = member_ids[(member_index_ + 1) % member_ids.size()] == candidate_id_;
  member_index_ = (member_index_ + (has_next_failed ? 2 : 1)) % member_ids.size();
  return member_ids[member_index_];
}

uint32_t LeaderSearch::draw_server(const std::vector<uint32_t>& server_ids) {
  return server_ids[runtime_.generate_random_number() % server_ids.size()];
}

void LeaderSearch::start_watching() {
  if (!watch_timer_.is_pending()) {
    received_bytes_ = handlers_.get_received_bytes();
    silent_check_count_ = 0;
    watch_timer_.start_periodic(kCheckInterval, [this] { check_progress(); });
  }
}

void LeaderSearch::check_progress() {
  const std::optional<uint64_t> received_bytes = handlers_.get_received_bytes();
  if (!received_bytes) {
    watch_timer_.cancel();
    witness_.reset();
  } else if (std::exchange(received_bytes_, received_bytes) != received_bytes) {
    silent_check_count_ = 0;
  } else if (++silent_check_count_ >= kSilentCheckCount) {
    ask_witness();
  }
}

void LeaderSearch::ask_witness() {
  if (witness_ == nullptr) {
    ShardServers servers = handlers_.get_servers();
    std::erase(servers.member_ids, candidate_id_);
    if (servers.member_ids.empty()) {
      return;
    }
    is_answer_awaited_ = false;
    witness_ = runtime_.connect(
        {.address = servers.addresses[draw_server(servers.member_ids)], .service_id = shard_id_});
    witness_->set_handlers(
        {.on_message = std::bind_front(&LeaderSearch::handle_witness_reply, this),
         .on_closed = [this](const Error&) { close_witness(); }});
  }
  if (!std::exchange(is_answer_awaited_, true)) {
    proto::Message request;
    request.mutable_leader_request();
    witness_->send_message(std::move(request));
  }
}

void LeaderSearch::handle_witness_reply(const proto::Message& reply) {
  is_answer_awaited_ = false;
  const proto::NotLeader& hint = reply.not_leader();
  if (silent_check_count_ >= kSilentCheckCount && hint.has_leader_server_id() &&
      hint.leader_server_id() != candidate_id_) {
    PROBE("runtime.silent_leader_left");
    handlers_.on_other_leader(hint);
    close_witness();
  }
}

void LeaderSearch::close_witness() {
  silent_check_count_ = 0;
  witness_.reset();
}

}  // namespace epochfs
