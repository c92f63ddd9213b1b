#pragma once

#include <string>

#include "server/packs/pack_context.h"
#include "server/participant.h"

namespace epochfs::server {

// A partial write cannot wait for a packed content, so it stays a patch even beyond its block's
// budget. This class then fetches the content, and stores the merged block.
class PatchMerger {
 public:
  PatchMerger(PackContext& context, Participant& participant)
      : context_(context), participant_(participant) {}

  void start_due_work();

 private:
  void merge_block(const std::string& marker_key, const Task& on_done);

  PackContext& context_;
  Participant& participant_;
  bool is_merging_ = false;
  std::string next_marker_key_;
};

}  // namespace epochfs::server
