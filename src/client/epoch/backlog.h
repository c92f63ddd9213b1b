#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "client/epoch/epoch_spiller.h"
#include "model/identifiers.h"

namespace epochfs::client {

// Bytes that an epoch makes obsolete by a destruction, a truncation or a write.
struct Cancellation {
  Sequence source_sequence = 0;  // Within the epoch that contains the bytes.
  // Folding drops the bytes only if the batch starts at or before this sequence.
  Sequence required_sequence = 0;
  uint64_t size_bytes = 0;  // A lower bound.
};

struct DestroyedObject {
  InodeId inode_id = 0;
  Sequence creation_sequence = 0;  // 0 if it is unknown or another session created the object.
};

struct SealedEpoch {
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  std::shared_ptr<StoredChangeSet> change_set;  // See model/epoch_encoding.h.
  uint64_t size_bytes = 0;                      // Of `change_set` before compression.
  std::vector<DestroyedObject> destroyed_objects;
  std::vector<Cancellation> cancellations;
  TimePoint seal_time;
  // Every mutation was made under leases that survive expiry, so the edges can save it.
  bool is_edge_backed = true;
  // No later epoch depends on it before its commit, so the edges get an empty epoch in its place.
  bool is_pending = false;
  uint32_t record_count = 0;  // See model/change_set_summary.h.
  // The memory of all the session's epochs before this one, without compression.
  uint64_t begin_offset_bytes = 0;
  uint64_t cancelled_bytes = 0;  // The part of `size_bytes` that folding all held epochs drops.
};

// The sealed epochs that the datacenter has not acknowledged, oldest first.
class Backlog {
 public:
  using Epochs = std::deque<SealedEpoch>;

  explicit Backlog(SessionContext& context) : spiller_(context) {}

  void append_epoch(SealedEpoch epoch);
  // Replaces the change set of the epoch that starts at `first_sequence`, unless it is committed.
  void replace_change_set(Sequence first_sequence, std::string compressed_change_set);
  // The epochs up to `sequence` are in batches or committed. The later ones are *held*.
  void set_sent_sequence(Sequence sequence);
  // Advances that sequence for one batch, and returns an estimate of its compressed size.
  uint64_t mark_epochs_sent(Sequence last_sequence);
  // Removes the oldest epoch, which is committed.
  SealedEpoch remove_oldest_epoch();

  [[nodiscard]] const Epochs& get_epochs() const { return epochs_; }
  // Returns the first epoch that ends after `sequence`.
  [[nodiscard]] Epochs::const_iterator find_epoch_after(Sequence sequence) const;
  // The memory of the epochs that end after `sequence`, without compression.
  [[nodiscard]] uint64_t get_bytes_after(Sequence sequence) const;
  // What all epochs, and the held ones, count against the memory limit.
  [[nodiscard]] uint64_t get_size_bytes() const { return memory_bytes_; }
  [[nodiscard]] uint64_t get_held_memory_bytes() const { return held_memory_bytes_; }
  // An estimate of the held epochs after folding and compression.
  [[nodiscard]] uint64_t get_held_upload_bytes() const { return held_upload_bytes_; }

  [[nodiscard]] Sequence get_committed_sequence() const { return committed_sequence_; }
  [[nodiscard]] Sequence get_sent_sequence() const { return sent_sequence_; }
  [[nodiscard]] Sequence get_sealed_sequence() const {
    return epochs_.empty() ? committed_sequence_ : epochs_.back().last_sequence;
  }

 private:
  // `sequence` must be in the backlog.
  [[nodiscard]] SealedEpoch& get_epoch(Sequence sequence);
  void merge_cancellations(std::vector<Cancellation>& cancellations);
  void count_held_epochs(Sequence last_sequence);
  void count_held_epoch(SealedEpoch& epoch);

  Epochs epochs_;
  EpochSpiller spiller_;
  Sequence committed_sequence_ = 0;
  Sequence sent_sequence_ = 0;
  uint64_t total_bytes_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t held_memory_bytes_ = 0;
  uint64_t held_upload_bytes_ = 0;
};

}  // namespace epochfs::client
