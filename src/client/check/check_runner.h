#pragma once

#include <functional>
#include <list>
#include <memory>

#include "client/check/file_system_check.h"

namespace epochfs::client {

// Owns the file system checks that are running. Its destruction cancels them.
class CheckRunner {
 public:
  explicit CheckRunner(Runtime& runtime) : runtime_(runtime) {}

  // Runs `on_done` as a later task. Fails if `cluster_map` has no shard.
  void start_check(const proto::ClusterMap& cluster_map,
                   std::function<void(Result<CheckReport>)> on_done);

 private:
  Runtime& runtime_;
  std::list<std::unique_ptr<FileSystemCheck>> checks_;
};

}  // namespace epochfs::client
