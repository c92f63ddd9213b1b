#include "client/home_shard_mover.h"

#include <utility>

#include "base/probe.h"

namespace epochfs::client {

HomeShardMover::HomeShardMover(Session& session, uint32_t shard_count, Handlers handlers)
    : session_(session),
      shard_count_(shard_count),
      handlers_(std::move(handlers)),
      timer_(session.context.runtime) {}

void HomeShardMover::update_shard_count(uint32_t shard_count) {
  if (shard_count <= shard_count_) {
    return;
  }
  // The new shards' share of all sessions moves, without any coordination.
  const uint32_t previous_count = std::exchange(shard_count_, shard_count);
  if (session_.context.runtime.generate_random_number() % shard_count >= previous_count &&
      !timer_.is_pending()) {
    last_seen_sequence_ = session_.pipeline.get_accepted_sequence();
    timer_.start_periodic(session_.context.options.exclusive_idle_timeout,
                          [this] { move_if_idle(); });
  }
}

void HomeShardMover::move_if_idle() {
  const Sequence sequence = session_.pipeline.get_accepted_sequence();
  if (std::exchange(last_seen_sequence_, sequence) == sequence && session_.lease.is_valid() &&
      handlers_.is_unused() && !session_.find_loss_at_end()) {
    PROBE("client.home_shard_move");
    ++session_.context.counters.home_shard_move_count;
    timer_.cancel();
    handlers_.close_session();
  }
}

}  // namespace epochfs::client
