#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "proto/raft.pb.h"
#include "raft/log_position.h"
#include "storage/append_log.h"

namespace epochfs::raft {

// The entries and the hard state of one member, as records of an AppendLog. Changes take effect at
// once and become durable in order. The log holds the entries after its base position; the newest
// are cached.
class RaftLog {
 public:
  // Replays `records`. Terminates the process on an unknown format version.
  RaftLog(storage::AppendLog& records, uint64_t cache_limit_bytes);

  [[nodiscard]] const proto::RaftHardState& get_hard_state() const { return hard_state_; }
  void set_hard_state(proto::RaftHardState hard_state);
  void set_term_and_vote(uint64_t term, std::optional<uint32_t> voted_for);
  // Records that this disk has lost data.
  void mark_incomplete();
  // Records that damage has removed entries which the store lacks too.
  void mark_entries_lost();

  [[nodiscard]] LogPosition get_base_position() const { return base_; }
  // False if records were lost from the front, so that the replay found no term for the base.
  [[nodiscard]] bool is_base_known() const { return base_.index == 0 || base_.term != 0; }
  // False for an empty log, and if the replay found none of the entries that followed the base.
  [[nodiscard]] bool is_end_known() const { return get_last_index() != 0 && !is_end_lost_; }
  [[nodiscard]] uint64_t get_last_index() const { return base_.index + slots_.size(); }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(get_last_index()); }
  // `index` is between the base index and the last index.
  [[nodiscard]] LogPosition get_position(uint64_t index) const;
  [[nodiscard]] bool contains_position(LogPosition position) const;
  // Returns the last position whose index and term do not exceed those of `limit`, or the base.
  [[nodiscard]] LogPosition find_position_within(LogPosition limit) const;
  // The size of the retained entries in (after_index, last_index], with an overhead for each.
  [[nodiscard]] uint64_t get_range_bytes(uint64_t after_index, uint64_t last_index) const;

  // The size of all entries that this object has held, apart from replaced ones.
  [[nodiscard]] uint64_t get_total_bytes() const { return get_end_offset(get_last_index()); }
  // Those of the retained entries, by index.
  [[nodiscard]] const std::map<uint64_t, proto::ShardMembership>& get_memberships() const {
    return memberships_;
  }

  // For these two, `index` is after the base index and at most the last index.
  [[nodiscard]] bool is_continued(uint64_t index) const { return get_slot(index).is_continued; }
  [[nodiscard]] proto::RaftEntry read_entry(uint64_t index) const;

  // Replaces the entries from `index` on, which is at most one past the last index.
  void write_entry(uint64_t index, proto::RaftEntry entry);
  // Makes `position` the base. Keeps the later entries only if the log contains `position`.
  void set_base_position(LogPosition position);
  // Drops the entries up to `index` from the cache.
  void release_cached_entries(uint64_t index);

  // The owner brackets each AppendLog::sync_records with these two calls. Syncs may overlap.
  void begin_sync();
  void finish_sync();
  [[nodiscard]] bool needs_sync() const { return needs_sync_; }
  [[nodiscard]] bool is_synced() const { return !needs_sync_ && pending_syncs_.empty(); }
  [[nodiscard]] uint64_t get_durable_index() const { return durable_.index; }
  [[nodiscard]] uint64_t get_durable_incarnation() const { return durable_.incarnation; }

 private:
  struct Slot {
    uint64_t term = 0;
    storage::AppendLog::Position record_position = 0;
    uint64_t end_offset = 0;  // The cumulative size of the entries up to this one.
    bool is_continued = false;
  };

  struct SyncPoint {
    uint64_t index = 0;
    uint64_t incarnation = 0;
    storage::AppendLog::Position trim_position = 0;
  };

  [[nodiscard]] const Slot& get_slot(uint64_t index) const;
  [[nodiscard]] uint64_t get_end_offset(uint64_t index) const;
  void replay_record(storage::AppendLog::Position record_position, proto::RaftLogRecord record);
  storage::AppendLog::Position append_record(proto::RaftLogRecord& record);
  void add_slot(storage::AppendLog::Position record_position, proto::RaftEntry entry);
  void discard_entries_after(uint64_t index);
  void move_base(LogPosition position, bool discards_all_entries);

  storage::AppendLog& records_;
  const uint64_t cache_limit_bytes_;
  proto::RaftHardState hard_state_;
  LogPosition base_;
  uint64_t base_offset_ = 0;
  bool is_end_lost_ = false;  // At the time of the replay.
  std::deque<Slot> slots_;
  std::map<uint64_t, proto::ShardMembership> memberships_;
  std::deque<proto::RaftEntry> cached_entries_;  // Those of the last slots.

  bool needs_sync_ = true;  // Replayed records may be in the page cache only.
  storage::AppendLog::Position trim_position_ = 0;
  std::deque<SyncPoint> pending_syncs_;
  SyncPoint durable_;
};

// Whether `records` hold a log that has lost no entry. The suffix of a damaged log may still have a
// hard state that claims so.
[[nodiscard]] bool is_log_complete(storage::AppendLog& records);

}  // namespace epochfs::raft
