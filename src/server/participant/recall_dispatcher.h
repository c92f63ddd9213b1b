#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "model/range_map.h"
#include "runtime/timer.h"
#include "server/participant/lease_limits.h"
#include "server/shard_context.h"

namespace epochfs::server {

// On whose behalf a recall is sent. Lower values are served first.
struct RecallOrigin {
  uint64_t priority = 0;
  SessionId waiter_session_id = 0;

  friend auto operator<=>(const RecallOrigin&, const RecallOrigin&) = default;
};

// How far a recall of an expired session has been revoked.
struct RevocationProgress {
  Key next_key;
  bool has_surviving_lease = false;
};

// The outstanding recalls of one term, and the counter of generations. Repeats each recall until it
// is completed.
class RecallDispatcher {
 public:
  // `on_session_ended` reports a holder whose coordinator answered that it has ended.
  RecallDispatcher(ShardContext& context, std::function<void(SessionId)> on_session_ended);

  // Returns a value above all earlier ones, of this and of earlier terms.
  uint64_t take_generation() { return ++last_generation_; }
  [[nodiscard]] uint64_t get_last_generation() const { return last_generation_; }

  // Recalls the leases that the holder has asked to give up.
  void start_voluntary_recall(SessionId holder_id, LeaseLimits limits);
  // Starts a recall without limits, and returns its generation.
  uint64_t start_update(SessionId holder_id, const proto::WatchUpdate& update);

  // Recalls the part of `limits` that no outstanding recall covers, and returns whether there was
  // one. Repeats at once the overlapping recalls whose origin is younger than `origin`. With
  // `speculation` the holder may decline the recall. It may keep the statuses of `status_read_ids`.
  bool share_or_start_recall(SessionId holder_id, const LeaseLimits& limits,
                             const RecallOrigin& origin,
                             const proto::Speculation* speculation = nullptr,
                             std::span<const InodeId> status_read_ids = {});

  // Returns null unless the recall is outstanding and unanswered.
  [[nodiscard]] const LeaseLimits* find_limits(SessionId holder_id, uint64_t generation) const;
  // The recall must be outstanding.
  [[nodiscard]] bool is_speculative(SessionId holder_id, uint64_t generation) const {
    return holders_.at(holder_id).recalls.at(generation).speculation.has_value();
  }
  [[nodiscard]] const std::vector<InodeId>& get_status_read_ids(SessionId holder_id,
                                                                uint64_t generation) const {
    return holders_.at(holder_id).recalls.at(generation).status_read_ids;
  }
  // Whether the holder itself asked for the outstanding recall.
  [[nodiscard]] bool is_voluntary(SessionId holder_id, uint64_t generation) const {
    return holders_.at(holder_id).recalls.at(generation).is_voluntary;
  }
  [[nodiscard]] bool is_stalled(SessionId holder_id, uint64_t generation) const {
    return holders_.at(holder_id).recalls.at(generation).is_stalled;
  }
  // Stops repeating the recall. It stays outstanding, so its keys are not granted to the holder.
  void mark_answered(SessionId holder_id, uint64_t generation);
  // Adds an answered recall of an earlier term.
  void restore_answered_recall(SessionId holder_id, uint64_t generation, LeaseLimits limits);
  // The recall must be outstanding. Returns its ranges.
  [[nodiscard]] std::vector<KeyRange> complete_recall(SessionId holder_id, uint64_t generation);
  // Records that the outstanding recall cannot complete before the holder's edges are recovered.
  void mark_stalled(SessionId holder_id, uint64_t generation);
  // The recall must be outstanding.
  [[nodiscard]] RevocationProgress& get_revocation(SessionId holder_id, uint64_t generation) {
    return holders_.at(holder_id).recalls.at(generation).revocation;
  }
  // Sends the outstanding recall again in a later task.
  void repeat_recall(SessionId holder_id, uint64_t generation);
  void remove_session(SessionId holder_id);

  [[nodiscard]] bool overlaps_recall(SessionId holder_id, const KeyRange& range) const;
  // Whether an unanswered recall that overlaps `range` started at or before `max_start_time`.
  [[nodiscard]] bool has_overdue_recall(SessionId holder_id, const KeyRange& range,
                                        TimePoint max_start_time) const;
  // Whether a recall up to `generation` is outstanding and not stalled.
  [[nodiscard]] bool is_release_expected(SessionId holder_id, uint64_t generation) const;
  [[nodiscard]] const absl::btree_set<SessionId>& get_stalled_sessions() const {
    return stalled_session_ids_;
  }

 private:
  struct Recall {
    explicit Recall(Runtime& runtime) : start_time(runtime.get_time()), repeat_timer(runtime) {}

    TimePoint start_time;
    LeaseLimits limits;
    RecallOrigin origin;
    std::optional<proto::Speculation> speculation;
    std::vector<InodeId> status_read_ids;
    std::optional<proto::WatchUpdate> update;
    bool is_voluntary = false;
    bool is_answered = false;
    bool is_stalled = false;
    RevocationProgress revocation;
    Timer repeat_timer;
    std::unique_ptr<PeerCall> call;
  };
  // The generations of the outstanding recalls of a key, each with its limit.
  using Coverage = absl::InlinedVector<std::pair<uint64_t, LeaseMode>, 1>;
  struct Holder {
    std::map<uint64_t, Recall> recalls;  // By generation.
    RangeMap<Coverage> coverage;
  };

  Recall& add_recall(SessionId holder_id, uint64_t generation, LeaseLimits limits);
  void send_recall(SessionId holder_id, uint64_t generation, Recall& recall);

  ShardContext& context_;
  std::function<void(SessionId)> on_session_ended_;
  uint64_t last_generation_;
  std::map<SessionId, Holder> holders_;  // Only sessions with outstanding recalls.
  absl::btree_set<SessionId> stalled_session_ids_;
};

}  // namespace epochfs::server
