#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "runtime/timer.h"
#include "server/shard_context.h"
#include "server/space/pool_client.h"
#include "server/space/space_accounts.h"

namespace epochfs::server {

// Serves the ReclaimRequests to one shard: recalls grants, has the writers flush their deletions,
// and returns free space to the pool.
class SpaceReclaimer {
 public:
  // How long a request waits for holders that do not give up their grant.
  static constexpr Duration kRecallTimeout = std::chrono::seconds(5);

  // `on_changed` must arrange a call of serve_requests.
  SpaceReclaimer(ShardContext& context, SpaceAccounts& accounts, PoolClient& pool, Task on_changed)
      : context_(context),
        accounts_(accounts),
        pool_(pool),
        on_changed_(std::move(on_changed)),
        repeat_timer_(context.get_runtime()) {}

  // The grants of `waiting_session_ids` are not idle, and are not recalled.
  void add_request(const proto::ReclaimRequest& request, PeerResponder responder,
                   const std::set<SessionId>& waiting_session_ids);
  // Reports that the session now waits for space. It cannot return what its waiting calls hold.
  void skip_grant(SessionId session_id);
  // Must be called after each change to the accounts and each exchange with the pool.
  void serve_requests();
  // Reports that the shard has applied what the session had accepted when it received `flush_id`.
  // With `keeps_grant`, that recall no longer waits for the unused grant of the session.
  void record_flush(SessionId session_id, uint64_t flush_id, bool keeps_grant);
  void set_erasure_pending(bool is_pending) { is_erasure_pending_ = is_pending; }
  void forget_holder(SessionId session_id);
  // The unused grants of the sessions that had expired at their latest recall.
  [[nodiscard]] Space get_expired_grants() const;
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

 private:
  struct Request {
    PeerResponder responder;
    Space target_returned_total;
    TimePoint deadline;
    std::map<SessionId, Space> recalled_totals;  // The granted totals that are not yet charged.
    uint64_t flush_id = 0;  // Random, so that no answer to an earlier leader has it.
    std::set<SessionId> unflushed_session_ids;
    // Set once the request waits only for this exchange with the pool.
    std::optional<uint64_t> exchange_number;
    proto::ReclaimReply reply;
  };

  // How a session has reacted to recalls since its last charge.
  struct Holder {
    Space charged_total;
    Duration ignored_duration{};  // Counts only while its coordinator reports it as active.
    TimePoint report_time;
    bool is_expired = false;
  };

  void update_request(Request& request);
  void abandon_flushes(SessionId session_id);
  void record_delivery(SessionId session_id, bool is_active);
  [[nodiscard]] Space get_expected_space(const Request& request) const;
  void send_recalls();
  void send_recall(SessionId session_id, proto::SpaceRecall recall);

  ShardContext& context_;
  SpaceAccounts& accounts_;
  PoolClient& pool_;
  Task on_changed_;
  std::list<Request> requests_;
  std::map<SessionId, std::unique_ptr<PeerCall>> recall_calls_;
  std::map<SessionId, Holder> holders_;
  bool is_erasure_pending_ = false;
  Timer repeat_timer_;
};

}  // namespace epochfs::server
