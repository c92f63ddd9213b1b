#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "model/credential_rights.h"
#include "proto/peer.pb.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// Decides from the current records of one shard whether a restricted session can reach an object:
// whether it can search every directory on a path from the root. Under a directory that it cannot
// list, it must also have looked up the name. Valid until the records or leases change.
class AncestorWalk {
 public:
  // Ordered, so that the best of an object's parents decides.
  enum class Verdict : uint8_t { kUnreachable, kUndecided, kReachable };
  // The answers of other shards, by directory. Empty for one that is not searchable.
  using RemoteDirectories = absl::btree_map<InodeId, std::optional<proto::SearchableDirectory>>;

  // The limit on the ancestors that one walk reads. It treats further ones like those of another
  // shard. The same limit applies to the judged objects, which no grant could then contain.
  static constexpr uint64_t kMaxLoadedBytes = 32 * kMiB;

  AncestorWalk(const ShardTables& tables, ShardId shard_id, SessionId session_id,
               CredentialRights rights, const RemoteDirectories& remote_directories)
      : tables_(tables),
        shard_id_(shard_id),
        session_id_(session_id),
        rights_(rights),
        remote_directories_(remote_directories) {}

  // If `range` is a name that the session holds, its child needs no search of the directory's
  // leases.
  void add_known_name(const KeyRange& range);
  // The credential has looked up a name of the object in an earlier session.
  void set_proven_object(InodeId inode_id) { proven_id_ = inode_id; }
  // Only the object's committed record is read, so its own writer does not contest the verdict.
  void set_committed_object(InodeId inode_id) { committed_id_ = inode_id; }
  // The judged objects are ancestors of another walk's objects.
  void set_continuation() { is_continuation_ = true; }
  // An id without an object is reachable, and so is an orphan that the session has open and
  // could reach at its unlink.
  Verdict judge_object(InodeId inode_id);
  // Whether an earlier judgment found the object reachable.
  [[nodiscard]] bool has_reached(InodeId inode_id) const;
  // Returns nothing unless has_reached holds and the session can search the object.
  std::optional<proto::SearchableDirectory> describe_directory(InodeId inode_id);

  // The reasons for undecided verdicts: local objects whose access key another session holds
  // exclusively, and remote directories for which there is no answer.
  [[nodiscard]] const std::vector<InodeId>& get_contested_ids() const { return contested_ids_; }
  [[nodiscard]] const absl::btree_set<InodeId>& get_unknown_ids() const { return unknown_ids_; }
  // Whether an object with several links has `verdict`.
  [[nodiscard]] bool has_hard_link(Verdict verdict) const;
  // The local objects whose access records the verdicts depend on.
  [[nodiscard]] std::vector<InodeId> list_visited_ids() const;

 private:
  struct Node {
    Verdict verdict = Verdict::kUnreachable;
    std::vector<InodeId> pending_parent_ids;  // Those that have yet to contribute to the verdict.
    bool is_searchable = false;
    bool is_listable = false;
    bool has_multiple_links = false;
    std::optional<std::vector<InodeId>> named_child_ids;  // Ascending. Loaded on demand.
  };

  // Whether a directory without a node is decided by a SearchCheckRequest.
  [[nodiscard]] bool is_remote(InodeId directory_id) const;
  Verdict judge_remote_directory(InodeId directory_id);
  Node load_node(InodeId inode_id, uint64_t& loaded_bytes);
  bool may_search_former_ancestors(InodeId orphan_id, const proto::Access& access);
  // A parent must be remote or have a node.
  Verdict judge_link(InodeId parent_id, InodeId child_id);
  const std::vector<InodeId>& get_named_child_ids(InodeId directory_id);
  [[nodiscard]] LeaseMode get_access_mode(InodeId inode_id) const;

  const ShardTables& tables_;
  ShardId shard_id_;
  SessionId session_id_;
  CredentialRights rights_;
  const RemoteDirectories& remote_directories_;
  absl::btree_map<InodeId, Node> nodes_;
  absl::btree_set<std::pair<InodeId, InodeId>> known_links_;  // Parent and child.
  absl::btree_map<std::string, bool> searchable_chains_;      // Of former ancestors, by id.
  InodeId committed_id_ = 0;
  InodeId proven_id_ = 0;
  bool is_continuation_ = false;
  uint64_t object_bytes_ = 0;
  uint64_t ancestor_bytes_ = 0;
  size_t segment_budget_ = tables_.leases.get_options().max_segment_count;
  uint64_t named_child_count_ = 0;
  std::vector<InodeId> contested_ids_;
  absl::btree_set<InodeId> unknown_ids_;
};

// A long chain of ancestors is truncated, and the caller requests the rest. `is_recalled` tells
// whether a recall of the request's session overlaps a range.
[[nodiscard]] proto::AncestorReply list_directory_ancestors(
    const ShardTables& tables, const proto::AncestorRequest& request,
    absl::FunctionRef<bool(const KeyRange&)> is_recalled);

}  // namespace epochfs::server
