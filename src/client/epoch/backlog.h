#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::client {

struct SealedEpoch {
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  std::shared_ptr<const std::string> change_set;  // Serialized.
  std::vector<InodeId> destroyed_inode_ids;
  TimePoint seal_time;
  // Every mutation was made under leases that survive expiry, so the edges can save it.
  bool is_edge_backed = true;
  // No later epoch depends on it before its commit, so the edges get an empty epoch in its place.
  bool is_pending = false;
  // The earliest creation of a short-lived object that this epoch destroys. A batch that ends
  // between there and here would send that object.
  Sequence first_cancelled_sequence = UINT64_MAX;
  uint32_t cancelled_object_count = 0;  // Those short-lived objects.
  uint32_t object_count = 0;            // In `change_set`, like the next count.
  uint32_t created_object_count = 0;
  uint32_t record_count = 0;  // See model/change_set_summary.h.
  // The memory of all the session's epochs before this one, and up to this one.
  uint64_t begin_offset_bytes = 0;
  uint64_t end_offset_bytes = 0;
};

// The sealed epochs that the datacenter has not acknowledged, oldest first.
class Backlog {
 public:
  using Epochs = std::deque<SealedEpoch>;

  void append_epoch(SealedEpoch epoch);
  // Removes the oldest epoch, which is committed.
  SealedEpoch remove_oldest_epoch();

  [[nodiscard]] const Epochs& get_epochs() const { return epochs_; }
  // Returns the first epoch that ends after `sequence`.
  [[nodiscard]] Epochs::const_iterator find_epoch_after(Sequence sequence) const;
  // The memory of the epochs that end after `sequence`.
  [[nodiscard]] uint64_t get_bytes_after(Sequence sequence) const;
  [[nodiscard]] uint64_t get_size_bytes() const {
    return epochs_.empty() ? 0 : total_bytes_ - epochs_.front().begin_offset_bytes;
  }

  [[nodiscard]] Sequence get_committed_sequence() const { return committed_sequence_; }
  [[nodiscard]] Sequence get_sealed_sequence() const {
    return epochs_.empty() ? committed_sequence_ : epochs_.back().last_sequence;
  }

 private:
  Epochs epochs_;
  Sequence committed_sequence_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace epochfs::client
