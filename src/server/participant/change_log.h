#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "model/identifiers.h"
#include "model/key.h"
#include "proto/model.pb.h"

namespace epochfs::server {

// The keys that parts have changed while an Observation exists. It does no work otherwise.
class ChangeLog {
 public:
  // Must not outlive its log.
  class Observation {
   public:
    explicit Observation(ChangeLog& log);
    Observation(const Observation&) = delete;
    Observation& operator=(const Observation&) = delete;
    ~Observation();

    // Whether a session other than `session_id` was the last to change a key in `range` since the
    // construction. May be true without such a change.
    [[nodiscard]] bool has_changed(const KeyRange& range, SessionId session_id) const;

   private:
    ChangeLog& log_;
    uint64_t start_part_count_;
  };

  void record_part(SessionId session_id, const proto::ChangeSet& part);

 private:
  struct Change {
    uint64_t part_count = 0;
    SessionId session_id = 0;
  };

  absl::btree_map<Key, Change> changes_;
  uint64_t part_count_ = 0;
  uint64_t forgotten_part_count_ = 0;  // The changes of these first parts are unknown.
  uint64_t observation_count_ = 0;
};

}  // namespace epochfs::server
