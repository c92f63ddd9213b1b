#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "raft/raft_core.h"
#include "raft/repair_source.h"
#include "raft/replicated_store.h"
#include "raft/store_repairer.h"
#include "raft/store_scrubber.h"

namespace epochfs::raft {

// Finds and removes the damage of one member's store, and reports it to the leader.
//
// A store whose damage no repair can remove is replaced by a snapshot. The follower keeps it until
// the leader permits that. The leader does so for one follower at a time, and only after a scrub of
// its own store that began after the follower's report and left no damage. A store that release
// 0.4.0 has repaired is replaced in the same way, but only from one with STORE_ORIGIN_LOG. It is
// the only evidence that the group's copied stores may be wrong, so they first get a durable mark,
// and are replaced after it.
class StoreMaintenance {
 public:
  // `on_ready` must schedule a call of continue_work.
  StoreMaintenance(Runtime& runtime, RaftContext& context, RaftCore& core, ReplicatedStore& store,
                   const Task& on_ready);

  void advance_tick();
  void continue_work();
  void receive_message(const proto::RaftMessage& message);

  [[nodiscard]] proto::StoreHealth get_health() const;

 private:
  void report_impairment();
  void report_new_damage();
  void receive_permit(ServerId leader_id, const proto::RaftReplacementPermit& permit);
  void mark_suspect_copies(const Leadership& leadership);
  void mark_own_store();
  void check_retired_files();
  void permit_replacement(const Leadership& leadership);
  void check_own_replacement(const Leadership& leadership);

  RaftContext& context_;
  RaftCore& core_;
  ReplicatedStore& store_;
  StoreScrubber scrubber_;
  StoreRepairer repairer_;
  RepairSource source_;
  uint64_t tick_count_ = 0;
  uint64_t damage_report_term_ = 0;        // The term whose leader knows of the present damage.
  uint64_t wide_interval_tick_count_ = 0;  // With a damaged interval of more than one key.
  uint64_t unaided_tick_count_ = 0;  // For which no follower could replace the leader's store.
  bool has_permit_ = false;          // For the store that is now being replaced.
  bool is_marking_store_ = false;
  // The followers that already needed a permit when the latest urgent pass began.
  std::set<ServerId> verified_follower_ids_;
};

}  // namespace epochfs::raft
