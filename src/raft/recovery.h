#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "raft/leadership.h"
#include "raft/raft_context.h"

namespace epochfs::raft {

// Restores, after every start, the promises that this member may have forgotten: a disk that was
// restored from a copy cannot be told from a current one without asking the peers.
//
// The member ignores the rest of the protocol until the replies of one round bound its earlier
// votes and acknowledgements, however long that takes. That is the case when
//  1. every voter has replied, apart from absent and lost ones, which is also how empty members
//     bootstrap a group; or
//  2. the verified peers that replied intersect every quorum even without this member, and the
//     leader of the highest reported term has replied after committing an entry in it.
// It then adopts the highest reported term, and the highest reported log position as its required
// position. It votes for no log below that position. Once its own log reaches it, the member is
// verified and may campaign. A member that is known to have lost data does not vote before then,
// unless the complete members are no quorum and rule 1 holds.
//
// The disk's membership may be as old as its log. Replies therefore carry their senders'
// memberships, and the rules must hold for the newest committed one and for every later one that a
// log holds. A new learner starts like any empty member, because it may have been a voter before.
//
// Rule 1 does not apply if it would restart a group without its data, or if a majority is
// incomplete or lost while a retired log may still hold its entries. The member then waits for that
// log or for the operator.
//
// No committed entry is lost while the members with an empty, old or lost disk are a minority.
class Recovery {
 public:
  explicit Recovery(RaftContext& context);

  void advance_tick();
  // Call these for every message from a peer, and after the log has grown, respectively.
  void record_incarnation(ServerId peer_id, uint64_t incarnation);
  void check_log();
  // `own_incarnation` is the highest that `peer_id` has seen of this member. A second process with
  // this server id may have made promises, so this one starts over, like one with an old disk.
  [[nodiscard]] bool restart_if_superseded(ServerId peer_id, uint64_t own_incarnation);

  // `leadership` is null unless this member leads.
  void answer_request(ServerId peer_id, const proto::RaftStatusRequest& request,
                      const Leadership* leadership);
  void receive_reply(ServerId peer_id, uint64_t term, const proto::RaftStatusReply& reply);

  [[nodiscard]] bool may_participate() const { return required_position_.has_value(); }
  [[nodiscard]] bool may_vote_for(LogPosition candidate_position) const;
  [[nodiscard]] bool is_verified() const { return is_verified_; }
  // The peers whose replies rule 1 needs.
  [[nodiscard]] std::set<ServerId> list_required_peer_ids() const;

 private:
  struct PeerStatus {
    uint64_t term = 0;
    LogPosition last_position;
    LogPosition storeless_last_position;
    uint64_t storeless_base_index = 0;
    proto::ShardMembership pending_membership;  // Of version 0 if there is none.
    bool has_committed_in_term = false;  // It leads `term`, and has committed an entry in it.
    bool is_verified = false;
    bool is_complete = false;
    bool has_group_existed = false;
    bool has_lost_entries = false;
    bool awaits_evidence = false;
    bool has_unreported_log = false;  // It has no store, and runs a release before 0.4.1.
  };

  void start_round();
  void send_requests();
  void send_request(ServerId peer_id);
  void evaluate_replies();
  void adopt_evidence(uint64_t term, LogPosition position);
  void mark_disk_old(ServerId peer_id);

  [[nodiscard]] bool has_group_existed() const;
  [[nodiscard]] bool has_lost_entries() const;
  // An uncertain peer may still learn that its disk is old.
  [[nodiscard]] bool has_incomplete_majority(bool counts_uncertain_peers) const;
  // Returns why the group must not continue from its best log, or null. `has_data` is whether any
  // member has both a log and a store. `has_gap` is whether this member has lost entries, and the
  // log of a peer without a store begins after the end of all others.
  [[nodiscard]] const char* find_data_loss(bool has_data, bool has_gap) const;
  [[nodiscard]] uint64_t get_highest_term() const;
  // The memberships under which a quorum may have formed last.
  [[nodiscard]] std::vector<const proto::ShardMembership*> list_possible_memberships() const;
  [[nodiscard]] std::set<ServerId> list_peer_ids() const;
  [[nodiscard]] bool has_replied_with(ServerId peer_id, bool PeerStatus::* flag) const;
  [[nodiscard]] bool may_lead(ServerId peer_id, const PeerStatus& status) const;
  [[nodiscard]] bool has_verified_quorum() const;
  [[nodiscard]] bool has_current_leader_replied() const;
  [[nodiscard]] bool has_complete_quorum() const;

  RaftContext& context_;
  uint64_t round_id_ = 0;
  uint64_t round_tick_count_ = 0;
  std::map<ServerId, PeerStatus> replies_;  // Of the current round.
  uint64_t highest_own_incarnation_ = 0;
  std::optional<LogPosition> required_position_;
  bool is_vote_indispensable_ = false;
  bool is_verified_ = false;
  bool has_logged_data_loss_ = false;
};

}  // namespace epochfs::raft
