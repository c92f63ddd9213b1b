#include "raft/leadership_transfer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"

namespace epochfs::raft {
namespace {

constexpr uint64_t kMaxDelayTicks = 3000;
constexpr uint64_t kTimeoutTicks = 10;
constexpr uint64_t kMaxPostponedTicks = 300;
constexpr uint64_t kMinHeavyBytesPerSecond = kMiB;
constexpr uint64_t kTicksPerSecond = std::chrono::seconds(1) / kRaftTickInterval;

}  // namespace

void LeadershipTransfer::advance_tick(std::optional<ServerId> successor_id) {
  const bool is_changed = std::exchange(successor_id_, successor_id) != successor_id;
  if (elapsed_ticks_ >= kTimeoutTicks || (is_changed && elapsed_ticks_ > 0)) {
    PROBE("raft.transfer_failed");
    elapsed_ticks_ = 0;
    stable_tick_count_ = 0;
    delay_ticks_ = std::min(2 * delay_ticks_, kMaxDelayTicks);
  }
  stable_tick_count_ = is_changed ? 0 : stable_tick_count_ + 1;
  measure_write_rate();
  const bool is_urgent =
      context_.is_stopping() || context_.get_store_origin() == proto::STORE_ORIGIN_SUSPECT_COPY;
  is_request_due_ =
      successor_id && (is_urgent || (stable_tick_count_ >= delay_ticks_ && !is_postponed()));
  elapsed_ticks_ += is_request_due_ ? 1 : 0;
}

void LeadershipTransfer::measure_write_rate() {
  const uint64_t total_bytes = context_.get_log().get_total_bytes();
  recent_bytes_ -= recent_bytes_ / kTicksPerSecond;
  recent_bytes_ += total_bytes - std::exchange(log_bytes_, total_bytes).value_or(total_bytes);
}

bool LeadershipTransfer::is_postponed() const {
  return elapsed_ticks_ == 0 && recent_bytes_ >= kMinHeavyBytesPerSecond &&
         stable_tick_count_ < kMaxPostponedTicks &&
         contains_server(context_.get_membership().target_ids(), context_.get_server_id());
}

void LeadershipTransfer::send_request(const FollowerProgress& successor) {
  const uint64_t last_index = context_.get_log().get_last_index();
  // Waiting for the commit gives the proposals that are in the log a known outcome. A leader
  // without a store has none, and its majority may accept no entry before its successor has sent
  // snapshots.
  if (is_request_due_ &&
      (context_.get_commit_index() == last_index || !context_.has_usable_store()) &&
      successor.get_durable_index() == last_index) {
    is_request_due_ = false;
    context_.add_message(*successor_id_).mutable_transfer_request();
  }
}

}  // namespace epochfs::raft
