#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

// A timeout for cached pages, which have none in the kernel. The daemon publishes its open files,
// its directories and a deadline in shared memory. If it is stopped, a child process drops their
// pages and attributes at that deadline.
class PageExpiry {
 public:
  // The order of the invalidation. Dirty pages can block it, and directories also have a timeout.
  enum class Pass : uint8_t { kCleanFiles, kMappableFiles, kDirectories };

  [[nodiscard]] static Result<std::unique_ptr<PageExpiry>> create();
  PageExpiry(const PageExpiry&) = delete;
  PageExpiry& operator=(const PageExpiry&) = delete;
  ~PageExpiry();

  // For the daemon, from one thread at a time.
  void add_handle(InodeId inode_id, Pass pass);
  void remove_handle(InodeId inode_id);
  [[nodiscard]] bool has_handle(InodeId inode_id) const { return slots_.contains(inode_id); }
  void set_deadline(TimePoint deadline);  // On the clock of net::get_boot_time.

  // For a process that was forked from the daemon. Starts or continues the invalidation if the
  // deadline has passed, and returns the delay until the next call. Async-signal-safe, and never
  // blocks.
  [[nodiscard]] Duration drop_expired_pages(int device_descriptor);
  // For the same process, after the daemon has died. Returns once the invalidation of each file has
  // ended or is blocked. The abort of the connection completes a blocked one. Async-signal-safe.
  // It repeatedly calls `fail_requests` with the node id of any open file, or 0.
  void drop_all_pages(int device_descriptor, absl::FunctionRef<void(uint64_t)> fail_requests);

 private:
  struct SharedState;
  struct Slot {
    uint32_t index = 0;
    uint32_t handle_count = 0;
  };

  explicit PageExpiry(SharedState* state) : state_(state) {}
  void reap_children();
  bool continue_invalidation(int device_descriptor);
  [[noreturn]] void invalidate_files(int device_descriptor) const;

  SharedState* state_;
  absl::flat_hash_map<InodeId, Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  TimePoint expired_deadline_;   // The one for which the last invalidation was started.
  uint32_t observed_index_ = 0;  // SharedState::next_index at the last drop_expired_pages.
  uint32_t child_count_ = 0;
};

}  // namespace epochfs::fuse
