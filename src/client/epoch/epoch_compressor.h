#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "client/epoch/backlog.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Compresses the epochs of the backlog, once for all edges. Large ones are compressed in the
// background, and the edges wait briefly for the result.
class EpochCompressor {
 public:
  // `on_ready` runs when get_ready_sequence() may have advanced, or the backlog shrunk.
  EpochCompressor(Runtime& runtime, Backlog& backlog, Task on_ready)
      : runtime_(runtime), backlog_(backlog), on_ready_(std::move(on_ready)), timer_(runtime) {}

  // Skips a tiny epoch, and a large one while the writers outrun the compression.
  void compress_newest_epoch();
  // Shortens that wait, for a save.
  void start_save_timeout();
  // The edges may get the epochs up to here.
  [[nodiscard]] Sequence get_ready_sequence() const {
    return awaited_sequences_.empty() ? backlog_.get_sealed_sequence()
                                      : *awaited_sequences_.begin() - 1;
  }

 private:
  // Lets the edges have all sealed epochs as they are.
  void release_epochs();
  void replace_epoch(Sequence first_sequence, std::optional<std::string> frame);
  void finish_job(Sequence first_sequence, std::optional<std::string> result);
  void start_timer(Timer& timer, Duration timeout);

  Runtime& runtime_;
  Backlog& backlog_;
  Task on_ready_;
  std::set<Sequence> awaited_sequences_;  // The first of each epoch that the edges wait for.
  size_t job_count_ = 0;
  Timer timer_;  // Runs while any epoch is awaited.
  Timer save_timer_{runtime_};
  Lifetime lifetime_;
};

}  // namespace epochfs::client
