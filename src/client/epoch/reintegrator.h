#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "client/epoch/backlog.h"
#include "client/epoch/batch_selection.h"
#include "client/epoch/delta_sender.h"
#include "client/epoch/link_estimator.h"
#include "client/session_context.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Folds the backlog into batches and sends them to the coordinator, several at a time. An epoch is
// held, so that it can fold, until it is requested, too old, or the backlog is too large.
class Reintegrator {
 public:
  struct Handlers {
    // Must remove the epochs up to the sequence from the backlog.
    std::function<void(Sequence)> on_committed;
    // The oldest epoch of the backlog is invalid. Nothing more is sent.
    std::function<void(const std::string& reason)> on_rejected;
  };

  Reintegrator(SessionContext& context, Backlog& backlog, shared_cache::CacheClient& office_cache,
               Handlers handlers);

  // Makes the epochs up to `sequence` due, including those that are sealed later.
  void request_upload(Sequence sequence);
  // The same for epochs that a call or another session waits for, which no encoding may delay.
  void request_flush(Sequence sequence);
  // Sends no epoch after `last_sequence`, which must end one, while that exists and until
  // `timeout`.
  void add_send_limit(std::weak_ptr<const Sequence> last_sequence, Duration timeout);
  // Call it when the backlog has grown.
  void send_due_batches();
  // Whether the link can carry the backlog within the time that a recall may take.
  [[nodiscard]] bool has_capacity() const;

 private:
  struct Batch {
    Sequence first_sequence = 0;
    Sequence last_sequence = 0;
    BatchSelection selection;
    uint64_t upload_bytes = 0;  // An estimate of its size after compression.
    uint64_t size_bytes = 0;    // 0 until it is folded.
    TimePoint send_time;
    bool is_unreadable = false;  // The state directory has lost one of its epochs.
  };
  struct SendLimit {
    std::weak_ptr<const Sequence> last_sequence;
    TimePoint deadline;
  };
  using EpochIterator = Backlog::Epochs::const_iterator;

  [[nodiscard]] std::optional<EpochIterator> find_last_due_epoch(const EpochIterator& first) const;
  // The limit on the epochs as they are stored, in memory and on the edges.
  [[nodiscard]] uint64_t get_stored_limit_bytes() const;
  [[nodiscard]] uint64_t get_max_batch_bytes() const;
  [[nodiscard]] BatchLimits get_batch_limits(Sequence due_sequence) const;
  [[nodiscard]] bool can_send_batch() const;
  // Returns the lowest limit that remains, or UINT64_MAX.
  Sequence expire_send_limits();
  void start_batch(const EpochIterator& first, const BatchSelection& selection);
  void send_batch(Sequence first_sequence, std::optional<std::string> change_set);
  // Treats the oldest batch as rejected if it is unreadable. So all earlier epochs commit first.
  void reject_unreadable_batch();
  void receive_reply(const Batch& batch, const proto::Message& reply);
  void handle_rejection(const Batch& batch, const std::string& reason);

  SessionContext& context_;
  Backlog& backlog_;
  Handlers handlers_;
  DeltaSender sender_;
  LinkEstimator link_estimator_;
  std::deque<Batch> batches_;     // In flight, oldest first.
  uint64_t in_flight_bytes_ = 0;  // After folding.
  uint64_t in_flight_upload_bytes_ = 0;
  Sequence flush_sequence_ = 0;
  Sequence awaited_sequence_ = 0;  // The highest argument of request_flush.
  // After a rejection these epochs go one by one, so that the valid ones among them commit.
  Sequence last_unfolded_sequence_ = 0;
  bool is_stopped_ = false;
  std::deque<SendLimit> send_limits_;  // In ascending order.
  Timer send_limit_timer_{context_.runtime};
  Timer fold_timer_;
  Lifetime folds_;
};

}  // namespace epochfs::client
