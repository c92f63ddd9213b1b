#pragma once

#include <cstdint>
#include <utility>

#include "client/session_context.h"

namespace epochfs::client {

// Estimates the rate of the site's whole link, which a recalled session may use, and derives the
// limit of the backlog from it. Other sessions can only lower a sample, so the estimate is the
// highest sample. It falls only while commits are slower than it predicts.
class LinkEstimator {
 public:
  LinkEstimator(SessionContext& context, Task on_probe_finished)
      : context_(context), on_probe_finished_(std::move(on_probe_finished)) {}

  // The folded and compressed backlog that a recall may have to wait for.
  [[nodiscard]] uint64_t get_limit_bytes() const;
  // 0 until the probe has finished.
  [[nodiscard]] Duration get_transfer_duration(uint64_t size_bytes) const;

  // Measures the link with padding, because a batch could upload a temporary file. Only the first
  // call has an effect.
  void start_probe();
  [[nodiscard]] bool is_probing() const { return probe_state_ == ProbeState::kRunning; }

  // The sizes are those of batches before compression.
  void record_batch(uint64_t size_bytes);
  void record_commit(uint64_t size_bytes, TimePoint send_time);
  void forget_batches() { busy_period_ = {}; }

 private:
  enum class ProbeState : uint8_t { kNotStarted, kRunning, kFinished };

  // A period in which some batch is always in flight.
  struct BusyPeriod {
    TimePoint start_time;
    TimePoint last_commit_time;
    uint64_t initial_link_bytes = 0;
    uint64_t sent_bytes = 0;
    uint64_t committed_bytes = 0;
  };

  void send_probe_round(int remaining_round_count);

  SessionContext& context_;
  Task on_probe_finished_;
  double bytes_per_second_ = 0;
  BusyPeriod busy_period_;
  ProbeState probe_state_ = ProbeState::kNotStarted;
  Duration min_round_trip_ = Duration::max();
  Duration min_padded_round_trip_ = Duration::max();
};

}  // namespace epochfs::client
