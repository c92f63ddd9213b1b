#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/check/shard_check.h"

namespace epochfs::client {

// Checks all shards while they are in use. Their snapshots are not simultaneous, so a fault between
// shards counts only if the same versions show it in several rounds.
class FileSystemCheck {
 public:
  // `on_done` may destroy the check.
  FileSystemCheck(Runtime& runtime, proto::ClusterMap cluster_map,
                  std::function<void(Result<CheckReport>)> on_done);

 private:
  // A defect that each round so far has shown.
  struct Suspicion {
    std::string versioned_defect;
    bool has_changed_version = false;
    int unexplained_count = 0;  // Of the rounds in which no pending part concerned its object.
  };

  void start_round();
  void update_suspicions(const std::set<std::string>& defects,
                         const std::set<std::string>& unexplained_defects);
  void finish_round();

  Runtime& runtime_;
  proto::ClusterMap cluster_map_;
  std::function<void(Result<CheckReport>)> on_done_;
  std::vector<std::unique_ptr<ShardCheck>> shards_;
  size_t running_shard_count_ = 0;
  LinkBucketSet suspect_buckets_;  // Empty until a preliminary round has selected them.
  int round_count_ = 0;
  std::map<std::string, Suspicion> suspicions_;  // By the defect without its version.
  std::set<std::string> damage_defects_;         // Of all rounds.
  Timer timer_;
};

// Returns the links that lack their other end, and the cycles that span shards.
[[nodiscard]] std::set<std::string> find_remote_link_defects(
    const std::vector<proto::RemoteLink>& links);

}  // namespace epochfs::client
