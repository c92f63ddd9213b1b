#pragma once

#include <map>

#include "base/units.h"
#include "edge/epoch_store.h"

namespace epochfs::edge {

// Remembers how far the running clients have sealed their epochs, including those that the edge has
// refused or missed. A recovery waits for such a client; see EdgeRecoverReply.writer_sequence.
class WriterTracker {
 public:
  explicit WriterTracker(TimePoint now) : start_time_(now), pruning_time_(now) {}

  void record_sequence(const SessionLogKey& key, Sequence sealed_sequence, TimePoint now);
  [[nodiscard]] Sequence get_writer_sequence(const SessionLogKey& key, TimePoint now) const;

 private:
  struct Writer {
    Sequence sealed_sequence = 0;
    TimePoint contact_time;
  };

  TimePoint start_time_;
  TimePoint pruning_time_;
  std::map<SessionLogKey, Writer> writers_;
};

}  // namespace epochfs::edge
