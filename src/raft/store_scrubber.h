#pragma once

#include <cstdint>
#include <optional>

#include "base/lifetime.h"
#include "proto/storage.pb.h"
#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Reads a member's whole store in passes, in the background and at a bounded rate, so that the
// store finds damage while its peers still have intact copies. A pass resumes after a restart.
class StoreScrubber {
 public:
  StoreScrubber(Runtime& runtime, RaftContext& context, ReplicatedStore& store);

  void advance_tick();
  // Starts a pass from the first key, at a multiple of the rate.
  void start_urgent_pass();
  [[nodiscard]] bool is_pass_urgent() const { return is_pass_urgent_; }
  [[nodiscard]] const proto::ScrubProgress& get_progress() const { return progress_; }

 private:
  struct Step;

  void start_pass();
  void start_step(uint64_t limit_bytes);
  void finish_step(const Step& step);
  [[nodiscard]] bool is_pass_due() const;

  Runtime& runtime_;
  RaftContext& context_;
  ReplicatedStore& store_;
  proto::ScrubProgress progress_;
  int64_t credit_bytes_ = 0;  // Negative after a step that has exceeded its limit.
  uint64_t step_count_ = 0;
  bool is_step_running_ = false;
  bool is_pass_urgent_ = false;
  Lifetime pass_lifetime_;
};

}  // namespace epochfs::raft
