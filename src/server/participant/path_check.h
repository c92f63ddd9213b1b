#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "proto/peer.pb.h"
#include "server/participant/ancestor_walk.h"
#include "server/participant/change_log.h"
#include "server/shard_context.h"

#include "runtime/timer.h"

namespace epochfs::server {

// The objects that one request of a restricted session names.
struct PathQuery {
  SessionId session_id = 0;
  proto::Credential credential;
  uint64_t priority = 0;
  uint32_t hop_count = 0;
  std::vector<KeyRange> required_ranges;  // Each within one object.
  std::vector<InodeId> optional_ids;      // Unreachable if a decision would need a recall.
  InodeId proven_id = 0;                  // The object of a valid LookupProof.
  InodeId committed_id = 0;               // The request asks for nothing but its committed status.
  google::protobuf::RepeatedPtrField<proto::Lease> entry_hints;  // See AcquireRequest.
  uint64_t cycle_marker = 0;                                     // See SearchCheckRequest.
};

// Decides a PathQuery, and asks other shards about the ancestors that they hold. It asks
// its own shard in the same way about those beyond the limit of one walk.
//
// Their answers were true at some time during the call, so they cover only records that have not
// changed since it began. Otherwise `chmod 700 directory; echo secret > directory/file` could
// complete between an answer and the grant.
class PathCheck {
 public:
  // `on_answered` runs when decide_paths can make progress, and when the check stalls. It must not
  // destroy this object.
  PathCheck(ShardContext& context, const ShardTables& tables, ChangeLog& changes, PathQuery query,
            Task on_answered);

  // Returns whether the query is decided. If not, the caller repeats the call after `on_answered`,
  // or after it has recalled the writers of the access keys that were added to `contested_ids`.
  [[nodiscard]] bool decide_paths(std::vector<InodeId>& contested_ids);
  // Whether another shard has not answered for a second, as when a cut office holds an ancestor.
  [[nodiscard]] bool is_stalled() const { return !calls_.empty() && !stall_timer_.is_pending(); }
  // Lets the next decision cover what has changed since the answers.
  void forget_answers();

  // Returns the objects whose required statuses keep changing before the answers arrive.
  [[nodiscard]] std::vector<InodeId> take_changing_ids() {
    return std::exchange(changing_ids_, {});
  }

  // These are valid after a decision, within the same task.
  [[nodiscard]] bool is_reachable(InodeId inode_id) const;
  [[nodiscard]] proto::SearchCheckReply describe_directories();
  // Whether the answers cover the current records of an object below a reachable directory.
  [[nodiscard]] bool is_unchanged(InodeId inode_id) const;

 private:
  // Starts a new walk. Returns whether all required objects are decided.
  bool judge_required_objects();
  // Returns whether it has asked for all unknown ancestors as optional directories.
  bool start_optional_round();
  [[nodiscard]] bool has_changed(const KeyRange& range) const;
  [[nodiscard]] bool are_answers_outdated() const;
  void record_outdated_answers();
  // Whether an access record that the walk has read changed since the answers.
  [[nodiscard]] bool has_changed_access() const;
  void request_answers(const absl::btree_set<InodeId>& required_ids);
  void handle_answer(ShardId shard_id, const proto::PeerReply& reply);
  void handle_stall();

  ShardContext& context_;
  const ShardTables& tables_;
  ChangeLog& changes_;
  PathQuery query_;
  Task on_answered_;
  AncestorWalk::RemoteDirectories answers_;
  std::optional<ChangeLog::Observation> observation_;  // Since before the first call.
  int outdated_count_ = 0;
  bool is_round_optional_ = false;
  bool has_optional_round_failed_ = false;
  std::vector<InodeId> changing_ids_;
  std::unique_ptr<AncestorWalk> walk_;
  std::map<ShardId, std::unique_ptr<PeerCall>> calls_;
  Timer stall_timer_;
};

[[nodiscard]] PathQuery make_path_query(const proto::RelayedRequest& relayed);
[[nodiscard]] PathQuery make_path_query(const proto::SearchCheckRequest& request);

}  // namespace epochfs::server
