#pragma once

#include <string>
#include <utility>
#include <vector>

#include "server/packs/pack_context.h"

namespace epochfs::server {

// Moves large contents from the store to packs: those that predate packs, and those that a small
// batch or a merge of patches has stored. No header changes, so snapshots and clones keep sharing
// them. One commit adds a pack and replaces its contents, so the leader may end at any point.
class PackMigrator {
 public:
  explicit PackMigrator(PackContext& context) : context_(context) {}

  void start_due_work();

 private:
  using Values = std::vector<std::pair<std::string, std::string>>;  // With their keys.

  // Marks further contents that predate packs. Returns false once there are no more.
  bool continue_initial_scan();
  // Reads the next marked contents, and erases the markers that are outdated.
  [[nodiscard]] Values read_marked_values(const std::vector<std::string>& marker_keys) const;
  void replace_values(const Values& values, const proto::PackRecord& pack) const;
  void end_pass();

  PackContext& context_;
  bool is_writing_ = false;
  std::string next_marker_key_;
  TimePoint pass_start_time_ =
      context_.shard.get_runtime().get_time() + context_.options.packs.migration_interval;
};

}  // namespace epochfs::server
