#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "model/lock_ranges.h"
#include "runtime/timer.h"
#include "server/locks/expired_delegations.h"
#include "server/shard_context.h"

namespace epochfs::server {

// What the arbiters of one shard share.
struct LockArbiterContext {
  ShardContext& shard;
  // Orders claims and recalls, also across terms.
  uint64_t last_generation = 0;
  // Reports a holder whose lease has expired. May destroy the arbiter.
  std::function<void(SessionId)> on_session_expired;
};

void reply_without_outcomes(const PeerResponder& responder);

// The delegations and claims of one LockTarget; see proto/lock.proto. Delegations are replicated.
// Claims and recalls are not, because requests are repeated to a new leader.
class LockArbiter {
 public:
  LockArbiter(LockArbiterContext& context, const LockTarget& target)
      : context_(context), target_(target) {}

  // Each sets the initial state.
  void load_delegation(const proto::LockDelegationRecord& record);
  void delegate_to_creator(SessionId session_id);

  // `request` must be well-formed. If `permission` is an error, it is the reply to the claims.
  void handle_request(SessionId session_id, const proto::LockRequest& request,
                      const Result<void>& permission, PeerResponder responder);
  // For a session that has expired or ended.
  void remove_session(SessionId session_id);
  void forward_probe(SessionId session_id, const proto::DeadlockProbe& probe);

  // Without claims, the records have all of its state, so it may be destroyed.
  [[nodiscard]] bool has_claims() const { return !claims_.empty(); }

 private:
  struct Recall {
    explicit Recall(Runtime& runtime) : repeat_timer(runtime) {}

    uint64_t generation = 0;
    Timer repeat_timer;
    std::unique_ptr<PeerCall> call;
  };
  struct Session {
    uint64_t request_number = 0;
    LockRanges delegation;
    // For the claims up to this generation, all of `delegation` is known to be locked.
    uint64_t confirmed_generation = 0;
    PeerResponder responder;  // Its claims are suspended while this is empty.
    TimePoint reply_time;
    std::optional<Recall> recall;
  };
  struct Claim {
    SessionId session_id = 0;
    uint64_t claim_id = 0;
    LockRange range;
    bool is_blocking = false;
    uint64_t generation = 0;
    TimePoint start_time;
    bool has_waited = false;
  };

  // Whether the records show that the session has ended, and that its locks may be reclaimed.
  [[nodiscard]] bool is_retained(SessionId session_id) const;
  proto::ReclaimOutcome reclaim_delegation(SessionId session_id, const proto::LockRequest& request);
  void shrink_delegation(SessionId session_id, const proto::LockRequest& request);
  void replace_claims(SessionId session_id,
                      const google::protobuf::RepeatedPtrField<proto::LockClaim>& claims);
  // Answers the claims that can be decided, and recalls what conflicts with the others.
  void process_claims();
  // Returns whether it added an outcome to the session's element of `replies`.
  bool decide_claim(Claim& claim, std::map<SessionId, proto::PeerReply>& replies);
  // Whether an older claim could be granted once its session has sent its next request. `claim` is
  // an element of `claims_`.
  [[nodiscard]] bool is_behind_suspended_claim(const Claim& claim) const;
  void grant_claim(const Claim& claim);
  [[nodiscard]] bool has_other_claimant(SessionId session_id) const;
  [[nodiscard]] bool has_other_holder(SessionId session_id, const LockRange& range) const;
  void update_recall(SessionId session_id, Session& session);
  [[nodiscard]] proto::PeerRequest make_recall(SessionId session_id, uint64_t generation) const;
  void send_recall(SessionId session_id, Recall& recall);
  void persist_delegation(SessionId session_id, const Session& session);

  LockArbiterContext& context_;
  LockTarget target_;
  std::map<SessionId, Session> sessions_;  // Those with a delegation or a claim.
  ExpiredDelegations expired_{context_.shard.get_records(), target_};
  std::vector<Claim> claims_;  // Oldest first.
  std::list<std::unique_ptr<PeerCall>> probe_calls_;
  Timer suspension_timer_{context_.shard.get_runtime()};
};

}  // namespace epochfs::server
