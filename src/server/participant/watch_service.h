#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "model/credential_rights.h"
#include "proto/session.pb.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/record_key.h"

namespace epochfs::server {

// Stores which sessions watch each object, and sends them its updates; see proto::WatchUpdate. An
// update travels as a recall without limits. Watches are replicated. Updates and their waiters are
// not: requests are repeated. No request follows the changes of a writer that dies, so each has a
// record until its watchers have it. The shard sends the remaining updates once that session ends.
class WatchService {
 public:
  WatchService(ShardContext& context, const ShardTables& tables, RecallDispatcher& recalls)
      : context_(context), tables_(tables), recalls_(recalls) {
    schedule_pending_updates();
  }

  // Call it before the leases of `release` are lowered.
  void add_watches(SessionId session_id, const proto::ReleaseRequest& release);
  void remove_watches(SessionId session_id, const proto::RelinquishRequest& request);
  // Returns a responder that adds `watched_inode_ids` to a grant.
  [[nodiscard]] PeerResponder report_watches(SessionId session_id, PeerResponder responder) const;

  // These bracket the application of a part, and update the watchers of the files that it resizes.
  void record_part(SessionId writer_id, const proto::ChangeSet& part);
  void finish_part(SessionId writer_id);
  // Runs `on_done` once each watcher other than `writer_id` has answered `update` or has expired.
  void await_update(SessionId writer_id, const proto::WatchUpdate& update, CredentialRights rights,
                    Task on_done);

  // Reports that a recall is answered, or that it is revoked because its holder has expired.
  void finish_recall(SessionId session_id, uint64_t generation, bool is_expired);
  void end_session(SessionId session_id);
  // Adds one watcher for each writer that awaits an update.
  void add_blockers(std::vector<proto::Blocker>& blockers) const;

 private:
  struct Waiter {
    size_t update_count = 0;
    Task on_done;
    SessionId writer_id = 0;
    TimePoint start_time;
  };
  struct Update {
    InodeId inode_id = 0;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };

  // Returns the lowest id from `inode_id` on that has a watch record, or UINT64_MAX.
  [[nodiscard]] InodeId find_next_watched_id(InodeId inode_id) const;
  [[nodiscard]] std::vector<SessionId> list_watchers(InodeId inode_id, SessionId writer_id) const;
  void update_watchers(SessionId writer_id, const proto::WatchUpdate& update, Task on_done);
  void schedule_pending_updates();
  void send_pending_updates();
  void remove_watch(InodeId inode_id, SessionId session_id);
  void notify_unwatched_writers(InodeId inode_id);
  // Returns its generation.
  uint64_t start_update(SessionId watcher_id, const proto::WatchUpdate& update);

  ShardContext& context_;
  const ShardTables& tables_;
  RecallDispatcher& recalls_;
  std::map<std::pair<SessionId, uint64_t>, Update> updates_;  // By watcher and generation.
  // The generation of each unanswered update that follows the last resize of its file.
  std::map<std::pair<SessionId, InodeId>, uint64_t> size_generations_;
  std::map<SessionId, std::vector<InodeId>> resized_ids_;  // By the writer of an unfinished part.
  // The scan for the pending updates of ended sessions continues here.
  std::string next_pending_key_ = encode_record_key(RecordPrefix::kPendingUpdate);
  size_t sent_pending_count_ = 0;  // Unanswered.
  Lifetime lifetime_;
};

}  // namespace epochfs::server
