#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/coordinator/commit_scheduler.h"
#include "server/coordinator/link_window.h"
#include "server/requester.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Answers the CreditRequests of a shard's sessions, in turn. It bounds the bytes that wait in the
// shard's memory, and those in the queue of each site's link. Nothing here is replicated.
class CreditIssuer {
 public:
  // `memory_bytes` limits the batches that are credited or wait in the shard's memory.
  CreditIssuer(ShardContext& context, const CommitScheduler& scheduler, uint64_t memory_bytes)
      : context_(context),
        scheduler_(scheduler),
        memory_bytes_(memory_bytes),
        expiry_timer_(context.get_runtime()) {}

  // The other methods require a session that is added and not removed.
  void add_session(SessionId session_id, const std::string& site_name);
  void remove_session(SessionId session_id);

  void handle_request(const proto::CreditRequest& request, const Requester& requester);
  void handle_receipt(const proto::CreditReceipt& receipt);
  void answer_all_requests(SessionId session_id, const proto::Message& reply);
  // Another session waits for this one's backlog, which goes first and may take the whole link.
  void record_recall(SessionId session_id);
  [[nodiscard]] bool is_recalled(SessionId session_id) const;

  // Each batch that arrives is reported, with or without a credit.
  void record_arrival(SessionId session_id, Sequence first_sequence);
  // `size_bytes` of the session's batches are in memory. The next one to commit starts at
  // `missing_sequence`, which is 0 if that batch is among them.
  void update_queue(SessionId session_id, uint64_t size_bytes, Sequence missing_sequence);

  // Whether the shard may keep a further batch in memory. Credits keep clients far below this
  // limit, unless a shard is down or they ignore them. A batch that `is_next` to commit in its
  // session has a reserve, which the batches that wait for a predecessor cannot use up.
  [[nodiscard]] bool can_queue_batch(uint64_t size_bytes, bool is_next) const;

  [[nodiscard]] uint64_t get_standing_credit_bytes() const;
  // Must be called when the scheduler becomes idle.
  void schedule_update();

 private:
  struct Request {
    uint64_t size_bytes = 0;
    uint64_t link_bytes = 0;
    RequesterGroup requesters;
  };
  struct Credit {
    uint64_t size_bytes = 0;
    uint64_t link_bytes = 0;
    TimePoint issue_time;
    TimePoint check_time;  // When it expires, unless its batch is on the way.
    RequesterGroup requesters;
    bool has_receipt = false;
  };
  struct Session {
    SessionId session_id = 0;
    LinkWindow* link = nullptr;
    std::map<std::pair<Sequence, uint64_t>, Request> requests;  // By first_sequence and request_id.
    std::multimap<Sequence, Credit> credits;                    // Issued, and not yet used.
    uint64_t queued_bytes = 0;
    Sequence missing_sequence = 0;
    uint64_t last_issue_number = 0;
    TimePoint recall_deadline;
    bool exceeds_window = false;  // With one of its present credits.
  };

  [[nodiscard]] bool is_recalled(const Session& session) const;
  [[nodiscard]] bool has_memory(const Session& session) const;
  void drop_disconnected_requests();
  [[nodiscard]] Session* select_session();
  void issue_credit(Session& session);
  void remove_credit(Session& session, std::multimap<Sequence, Credit>::iterator credit);
  void expire_credits();
  [[nodiscard]] TimePoint get_time() const { return context_.get_runtime().get_time(); }

  ShardContext& context_;
  const CommitScheduler& scheduler_;
  uint64_t memory_bytes_;
  std::map<std::string, LinkWindow> links_;  // By site name. Unknown sites share the empty name.
  std::map<SessionId, Session> sessions_;
  uint64_t request_count_ = 0;
  uint64_t credited_bytes_ = 0;
  uint64_t queued_bytes_ = 0;
  uint64_t issue_count_ = 0;
  bool is_update_scheduled_ = false;
  Timer expiry_timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
