#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/follower_progress.h"
#include "raft/leadership_transfer.h"
#include "raft/raft_context.h"

namespace epochfs::raft {

// The leader of one term: commits entries, confirms read barriers, records absent voters, moves the
// membership towards the placement, and transfers the leadership to the preferred leader.
class Leadership {
 public:
  // Appends the term's first entry, which commits those of earlier terms.
  explicit Leadership(RaftContext& context);

  void advance_tick();
  // Advances the commit index and queues the messages that are due. It reads one fragment for each
  // follower, so call it again in another task while may_send_entries is true.
  void send_requests();
  [[nodiscard]] bool may_send_entries() const;

  // Returns the index of the batch's last fragment.
  uint64_t append_batch(std::string serialized_batch);
  // Returns a round that has not been sent yet. Its confirmation proves that no later leader had
  // been elected at the time of this call.
  uint64_t request_round();
  [[nodiscard]] uint64_t get_confirmed_round() const;

  // Runs on each tick. A stopping leader calls it without waiting for the next one.
  void advance_transfer() { transfer_.advance_tick(find_successor()); }
  // While this holds, the owner appends nothing.
  [[nodiscard]] bool is_transferring() const {
    return transfer_.get_active_successor_id().has_value();
  }
  // Whether an unimpaired voter answers, and can catch up from the log. The successor of a suspect
  // copy also needs a safer store.
  [[nodiscard]] bool has_possible_successor() const;
  [[nodiscard]] bool has_committed_in_term() const;
  [[nodiscard]] bool has_responsive_quorum() const;
  [[nodiscard]] std::vector<ServerId> get_healthy_member_ids() const;
  // The highest index that every responsive follower has synced, or receives in a snapshot.
  [[nodiscard]] uint64_t get_replicated_index() const;
  // The other voters and the learners. The set changes in send_requests.
  [[nodiscard]] const std::map<ServerId, FollowerProgress>& get_followers() const {
    return followers_;
  }
  // Returns null if `server_id` is not among them.
  [[nodiscard]] FollowerProgress* find_follower(ServerId server_id);

 private:
  struct Progress {
    uint64_t commit_index = 0;
    uint64_t applied_index = 0;
  };

  // The highest value that a quorum has reached.
  [[nodiscard]] uint64_t get_quorum_value(uint64_t own_value,
                                          uint64_t (FollowerProgress::*get_value)() const) const;
  void advance_commit_index();
  // The followers that are lost, or were silent for the absence delay.
  [[nodiscard]] std::vector<ServerId> list_silent_follower_ids() const;
  // The members that answer, are verified, and have synced and applied the entry at `index`.
  [[nodiscard]] std::vector<ServerId> list_caught_up_member_ids(uint64_t index) const;
  [[nodiscard]] bool has_suspect_copy() const;
  // Whether the follower stays in the group, and has a lower risk level than this member's store.
  [[nodiscard]] bool has_safer_store(ServerId follower_id) const;
  [[nodiscard]] std::optional<ServerId> find_successor() const;
  // Whether `next` removes a voter that may supply the damaged keys of a remaining one.
  [[nodiscard]] bool removes_repair_source(const proto::ShardMembership& next) const;
  void change_membership();
  void update_followers();

  RaftContext& context_;
  std::map<ServerId, FollowerProgress> followers_;
  std::optional<uint64_t> followers_version_;  // Of the membership that `followers_` reflects.
  uint64_t tick_count_ = 0;
  uint64_t round_ = 0;
  uint64_t confirmation_round_ = 0;  // See advance_commit_index.
  bool is_round_requested_ = false;
  std::deque<Progress> recent_progress_;  // One for each of the last ticks.
  LeadershipTransfer transfer_;
};

}  // namespace epochfs::raft
