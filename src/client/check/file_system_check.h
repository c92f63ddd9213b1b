#pragma once

#include <functional>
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
  void start_round();
  void finish_round();

  Runtime& runtime_;
  proto::ClusterMap cluster_map_;
  std::function<void(Result<CheckReport>)> on_done_;
  std::vector<std::unique_ptr<ShardCheck>> shards_;
  size_t running_shard_count_ = 0;
  int round_count_ = 0;
  std::set<std::string> initial_defects_;  // Of the first round, with their versions.
  std::set<std::string> suspected_defects_;
  Timer timer_;
};

// Returns the links that lack their other end, and the cycles that span shards.
[[nodiscard]] std::set<std::string> find_remote_link_defects(
    const std::vector<proto::RemoteLink>& links);

}  // namespace epochfs::client
