#include "server/participant/recall_dispatcher.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/metrics.h"
#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr Duration kRepeatInterval = std::chrono::seconds(1);

}  // namespace

RecallDispatcher::RecallDispatcher(ShardContext& context,
                                   std::function<void(SessionId)> on_session_ended)
    : context_(context),
      on_session_ended_(std::move(on_session_ended)),
      last_generation_(context.get_term() << kGenerationCounterBits) {}

void RecallDispatcher::start_voluntary_recall(SessionId holder_id, LeaseLimits limits) {
  const uint64_t generation = take_generation();
  Recall& recall = add_recall(holder_id, generation, std::move(limits));
  recall.origin = {UINT64_MAX, holder_id};
  recall.is_voluntary = true;
  send_recall(holder_id, generation, recall);
}

uint64_t RecallDispatcher::start_update(SessionId holder_id, const proto::WatchUpdate& update) {
  const uint64_t generation = take_generation();
  Recall& recall = add_recall(holder_id, generation, {});
  recall.update = update;
  send_recall(holder_id, generation, recall);
  return generation;
}

bool RecallDispatcher::share_or_start_recall(SessionId holder_id, const LeaseLimits& limits,
                                             const RecallOrigin& origin,
                                             const proto::Speculation* speculation,
                                             std::span<const InodeId> status_read_ids) {
  if (limits.is_empty()) {
    return false;
  }
  Holder& holder = holders_[holder_id];
  LeaseLimits uncovered;
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    holder.coverage.visit_runs(range, [&](const KeyRange& run, const Coverage& coverage) {
      bool is_covered = false;
      for (const auto& [generation, recalled_limit] : coverage) {
        Recall& recall = holder.recalls.at(generation);
        // The holder may decline it, which would cost the operation another round trip.
        const bool is_declinable =
            speculation == nullptr && recall.speculation && !recall.is_answered;
        is_covered =
            is_covered || (!is_declinable && (!is_readable(recalled_limit) || is_readable(limit)));
        if (speculation == nullptr && origin < recall.origin && !recall.is_answered) {
          PROBE("participant.recall_promoted");
          recall.origin = origin;
          send_recall(holder_id, generation, recall);
        }
      }
      if (!is_covered) {
        uncovered.add_limit(run, limit);
      }
    });
  });
  if (uncovered.is_empty()) {
    return false;
  }
  const uint64_t generation = take_generation();
  Recall& recall = add_recall(holder_id, generation, std::move(uncovered));
  recall.origin = origin;
  recall.status_read_ids.assign(status_read_ids.begin(), status_read_ids.end());
  if (speculation != nullptr) {
    recall.speculation = *speculation;
  }
  send_recall(holder_id, generation, recall);
  return true;
}

const LeaseLimits* RecallDispatcher::find_limits(SessionId holder_id, uint64_t generation) const {
  const auto holder = holders_.find(holder_id);
  if (holder == holders_.end()) {
    return nullptr;
  }
  const auto recall = holder->second.recalls.find(generation);
  return recall == holder->second.recalls.end() || recall->second.is_answered
             ? nullptr
             : &recall->second.limits;
}

void RecallDispatcher::mark_answered(SessionId holder_id, uint64_t generation) {
  Recall& recall = holders_.at(holder_id).recalls.at(generation);
  recall.is_answered = true;
  recall.repeat_timer.cancel();
  recall.call.reset();
}

void RecallDispatcher::restore_answered_recall(SessionId holder_id, uint64_t generation,
                                               LeaseLimits limits) {
  add_recall(holder_id, generation, std::move(limits)).is_answered = true;
}

std::vector<KeyRange> RecallDispatcher::complete_recall(SessionId holder_id, uint64_t generation) {
  Holder& holder = holders_.at(holder_id);
  std::vector<KeyRange> ranges = holder.recalls.at(generation).limits.list_ranges();
  for (const KeyRange& range : ranges) {
    holder.coverage.update_runs(range, [&](const KeyRange&, Coverage& coverage) {
      coverage.erase(std::ranges::find(coverage, generation, &Coverage::value_type::first));
    });
  }
  holder.recalls.erase(generation);
  if (holder.recalls.empty()) {
    remove_session(holder_id);
  }
  return ranges;
}

void RecallDispatcher::mark_stalled(SessionId holder_id, uint64_t generation) {
  holders_.at(holder_id).recalls.at(generation).is_stalled = true;
  stalled_session_ids_.insert(holder_id);
}

void RecallDispatcher::repeat_recall(SessionId holder_id, uint64_t generation) {
  Recall& recall = holders_.at(holder_id).recalls.at(generation);
  recall.call.reset();
  recall.repeat_timer.start_once(Duration::zero(), [this, holder_id, generation, &recall] {
    send_recall(holder_id, generation, recall);
  });
}

void RecallDispatcher::remove_session(SessionId holder_id) {
  holders_.erase(holder_id);
  stalled_session_ids_.erase(holder_id);
}

bool RecallDispatcher::overlaps_recall(SessionId holder_id, const KeyRange& range) const {
  bool is_overlapping = false;
  if (const auto holder = holders_.find(holder_id); holder != holders_.end()) {
    holder->second.coverage.visit_runs(range, [&](const KeyRange&, const Coverage& coverage) {
      is_overlapping = is_overlapping || !coverage.empty();
    });
  }
  return is_overlapping;
}

bool RecallDispatcher::has_overdue_recall(SessionId holder_id, const KeyRange& range,
                                          TimePoint max_start_time) const {
  bool is_overdue = false;
  if (const auto holder = holders_.find(holder_id); holder != holders_.end()) {
    holder->second.coverage.visit_runs(range, [&](const KeyRange&, const Coverage& coverage) {
      for (const auto& [generation, limit] : coverage) {
        const Recall& recall = holder->second.recalls.at(generation);
        is_overdue = is_overdue || (!recall.is_answered && recall.start_time <= max_start_time);
      }
    });
  }
  return is_overdue;
}

bool RecallDispatcher::is_release_expected(SessionId holder_id, uint64_t generation) const {
  const auto holder = holders_.find(holder_id);
  return holder != holders_.end() &&
         std::any_of(holder->second.recalls.begin(), holder->second.recalls.upper_bound(generation),
                     [](const auto& element) { return !element.second.is_stalled; });
}

RecallDispatcher::Recall& RecallDispatcher::add_recall(SessionId holder_id, uint64_t generation,
                                                       LeaseLimits limits) {
  COUNT_METRIC("recalls_total", "Lease recalls started.", 1);
  Holder& holder = holders_[holder_id];
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    holder.coverage.update_runs(range, [&](const KeyRange&, Coverage& coverage) {
      coverage.emplace_back(generation, limit);
    });
  });
  Recall& recall = holder.recalls.try_emplace(generation, context_.get_runtime()).first->second;
  recall.limits = std::move(limits);
  return recall;
}

void RecallDispatcher::send_recall(SessionId holder_id, uint64_t generation, Recall& recall) {
  proto::PeerRequest request;
  proto::ShardNotification& notification = *request.mutable_notify();
  notification.set_session_id(holder_id);
  notification.set_shard_id(context_.get_shard_id());
  proto::Recall& message = *notification.mutable_recall();
  message.set_generation(generation);
  message.set_priority(recall.origin.priority);
  message.set_waiter_session_id(recall.origin.waiter_session_id);
  message.mutable_status_read_ids()->Assign(recall.status_read_ids.begin(),
                                            recall.status_read_ids.end());
  if (recall.speculation) {
    *message.mutable_speculation() = *recall.speculation;
  }
  if (recall.update) {
    *message.mutable_update() = *recall.update;
  }
  recall.limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    *message.add_limits() = make_lease(range, limit);
  });

  // `recall` owns the timer and the call, so it outlives their callbacks.
  const auto on_reply = [this, holder_id, generation, &recall](const proto::PeerReply& reply) {
    if (reply.notify().is_session_ended()) {
      PROBE("participant.recall_of_ended_session");
      on_session_ended_(holder_id);
      return;
    }
    recall.repeat_timer.start_once(kRepeatInterval, [this, holder_id, generation, &recall] {
      PROBE("participant.recall_repeated");
      send_recall(holder_id, generation, recall);
    });
  };
  recall.repeat_timer.cancel();
  recall.call = context_.call_shard(get_shard_id(holder_id), std::move(request), on_reply);
}

}  // namespace epochfs::server
