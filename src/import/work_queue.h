#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "import/source_object.h"
#include "model/identifiers.h"

namespace epochfs::tree_import {

// A directory of the source, as it was when the import opened it.
struct SourceAncestor {
  std::string path;
  std::pair<dev_t, ino_t> key;
  proto::Access access;
  std::shared_ptr<const SourceAncestor> parent;
};

// A directory whose entries are being imported, possibly by several workers.
struct TargetDirectory {
  InodeId inode_id = 0;
  std::string source_path;
  std::shared_ptr<const SourceAncestor> source;
  // It or an ancestor gets its permissions at the end. See DeferredAccess.
  bool is_restricted = false;
  uint64_t source_entry_count = 0;
  bool is_new = false;               // This import created it, so no name in it needs a lookup.
  uint64_t initial_entry_count = 0;  // Before this import.
  bool is_set_group_id = false;
  timespec access_time{};
  timespec modification_time{};
  // An earlier import has set the times, and no entry has changed since.
  std::atomic<bool> has_final_times = false;
  // The listing and the postponed entries. Whoever finishes the last one sets the times.
  std::atomic<size_t> unfinished_count = 1;
};

// Entries of one directory.
struct EntryGroup {
  std::shared_ptr<TargetDirectory> target;
  std::shared_ptr<const FileDescriptor> source;
  std::vector<SourceEntry> entries;
};

// Passes entries from busy workers to idle ones. Each transfer costs a recall of the directory, so
// workers keep their entries while no other worker is idle. Thread-safe.
class WorkQueue {
 public:
  // All workers count as busy until they call take_group.
  WorkQueue(size_t worker_count, size_t max_taken_entry_count)
      : worker_count_(worker_count), max_taken_entry_count_(max_taken_entry_count) {}

  [[nodiscard]] bool has_idle_worker() const { return is_starved_.load(std::memory_order_relaxed); }
  void add_group(EntryGroup group);
  // Waits for entries. Returns a share of the oldest group, which shrinks with the group so that
  // the workers finish together. Returns nothing once all workers wait, or after `stop`.
  [[nodiscard]] std::optional<EntryGroup> take_group();

  void stop();
  [[nodiscard]] bool is_stopped() const { return is_stopped_.load(std::memory_order_relaxed); }

 private:
  const size_t worker_count_;
  const size_t max_taken_entry_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<EntryGroup> groups_;
  size_t idle_count_ = 0;
  std::atomic<bool> is_starved_ = false;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace epochfs::tree_import
