#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/space/disk_limit.h"
#include "server/space/pool_client.h"
#include "server/space/reclaim_round.h"
#include "server/space/space_accounts.h"
#include "server/space/space_reclaimer.h"
#include "server/space_ledger.h"

namespace epochfs::server {

// Serves a space request from the shard's free space, else from the pool, else from the idle
// allowances of all shards, else from the idle grants of all sessions. Only then is it refused,
// unless shards or sessions that are temporarily unavailable hold much of the capacity.
class ShardLedger final : public SpaceLedger {
 public:
  explicit ShardLedger(ShardContext& context);

  void handle_reclaim_request(const proto::ReclaimRequest& request, PeerResponder responder);
  // Makes all shards return their unused grants and allowances. `on_progress` runs after each
  // answer.
  void reclaim_idle_space(const Task& on_progress);
  // `handler` precedes the refusal of a session's request. If it returns true, space is about to be
  // freed, and the request waits for a further reclaim.
  void set_shortage_handler(std::function<bool(SessionId)> handler) {
    shortage_handler_ = std::move(handler);
  }
  // `capacity_bytes` is indexed by server_id, and 0 where the capacity is unknown.
  void report_server_limits(const std::vector<uint64_t>& capacity_bytes,
                            const DiskState& fullest_disk);

  void handle_space_request(SessionId session_id, const proto::SpaceRequest& request,
                            PeerResponder responder) override;
  void add_writer(SessionId session_id) override { accounts_.add_writer(session_id); }
  [[nodiscard]] Space get_unused_grant(SessionId session_id) const override;
  [[nodiscard]] Space get_overdraft_credit(SessionId session_id) const override;
  void consume_grant(SessionId session_id, const Space& charge) override;
  void update_usage(const Space& added, const Space& removed) override;
  void set_erasure_pending(bool is_pending) override;
  void end_session(SessionId session_id) override;
  [[nodiscard]] Space get_used_space() const override { return accounts_.get_used_space(); }
  [[nodiscard]] Space get_charged_space() const { return accounts_.get_charged_space(); }
  [[nodiscard]] Space get_granted_space() const override { return accounts_.get_granted_space(); }
  [[nodiscard]] bool is_disk_full() const override { return disk_limit_.is_full(); }

 private:
  // What has been reclaimed since a request arrived.
  enum class Reclaimed : uint8_t { kNothing, kAllowances, kGrants };

  struct Waiter {
    SessionId session_id = 0;
    Space required_total;
    Space desired_total;
    uint64_t reservation_bytes = 0;
    bool may_overdraw = false;
    PeerResponder responder;
    uint64_t exchange_number = 0;  // The exchange with the pool that it waits for, if any.
    Reclaimed reclaimed = Reclaimed::kNothing;
    bool is_in_round = false;
    std::optional<TimePoint> disk_deadline;  // Set while it exceeds the disk limit.
  };

  [[nodiscard]] Space get_required_space(const Waiter& waiter) const;
  // What the waiter asks for beyond the required space.
  [[nodiscard]] Space get_speculative_space(const Waiter& waiter) const;
  [[nodiscard]] Space get_grantable_disk_space() const;
  // `returned` is a part of the unused grants that does not count.
  [[nodiscard]] bool fits_on_disk(const Waiter& waiter, const Space& returned = {}) const;
  [[nodiscard]] Space get_obtainable_space() const;
  [[nodiscard]] proto::OverdraftState get_overdraft_state() const;
  [[nodiscard]] bool has_excess_allowance() const;
  [[nodiscard]] PoolClient::Demand get_demand() const;

  void load_saved_bytes();
  void recall_all_grants();
  void handle_completed_exchange();
  void enforce_disk_limit();
  void schedule_update();
  void update_waiters();
  void grant_free_space(bool may_wait_for_pool);
  void escalate_waiters();
  void start_round(Reclaimed target);
  void handle_round_progress();
  Space& renew_overdraft_credit(SessionId session_id);
  void grant_overdraft(SessionId session_id, const Space& space);
  void refuse_or_overdraw(const Waiter& waiter);
  void answer_waiter(const Waiter& waiter);

  ShardContext& context_;
  SpaceAccounts accounts_;
  PoolClient pool_;
  SpaceReclaimer reclaimer_;
  DiskLimit disk_limit_;
  std::function<bool(SessionId)> shortage_handler_ = [](SessionId) { return false; };
  // What each session may still overdraw at OVERDRAFT_EXHAUSTED.
  std::map<SessionId, Space> overdraft_credits_;
  std::list<Waiter> waiters_;  // In order of arrival.
  std::unique_ptr<ReclaimRound> round_;
  std::unique_ptr<ReclaimRound> early_round_;  // No request waits for it.
  Reclaimed round_target_ = Reclaimed::kNothing;
  Timer pool_timer_;
  Timer disk_timer_;
  TimePoint next_disk_recall_time_;
  bool is_update_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
