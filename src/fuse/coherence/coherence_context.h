#pragma once

#include <cstdint>
#include <functional>

#include "base/lifetime.h"
#include "client/client.h"
#include "fuse/coherence/inode_table.h"
#include "fuse/coherence/kernel.h"
#include "fuse/coherence/request.h"

namespace epochfs::fuse {

class RequestTracker;
class ReplyTracker;
class WatchUpdater;
class NameCoherence;
class AttributeCoherence;
class ResizeTracker;
class PageCoherence;
class WriteCoherence;
class RecallSequencer;

// See BackgroundQueue.
inline constexpr uint32_t kMaxBackgroundRequestCount = 4096;

struct CoherenceOptions {
  uint64_t max_name_count = UINT64_MAX;  // See InodeTable.
  uint64_t page_bytes = 4 * kKiB;
  bool has_open_requests = true;  // See MountOptions.
  uint64_t max_background_count = kMaxBackgroundRequestCount;
  // Returns the number of the kernel's unfinished requests, sent or not. Does not block.
  std::function<uint64_t()> count_kernel_requests = [] { return uint64_t{0}; };
  // Whether the connection is aborted while the kernel still has the file system. Does not block.
  std::function<bool()> is_aborted_in_use = [] { return false; };
};

// The private base of each component of Coherence, which owns or borrows all that this refers to.
// The constructor of a component must not use another component.
struct CoherenceContext {
  // Neither runs `task` after the destruction of Coherence.
  void post_task(Task task);
  void start_timer(Duration delay, Task task);

  Runtime& runtime_;
  Kernel& kernel_;
  const CoherenceOptions& options_;
  client::Client* const& client_;
  const InodeId& root_id_;
  InodeTable& inodes_;
  const Lifetime& lifetime_;
  RequestTracker& requests_;
  ReplyTracker& replies_;
  WatchUpdater& watches_;
  NameCoherence& names_;
  AttributeCoherence& attributes_;
  ResizeTracker& resizes_;
  PageCoherence& pages_;
  WriteCoherence& writes_;
  RecallSequencer& recalls_;
};

}  // namespace epochfs::fuse
