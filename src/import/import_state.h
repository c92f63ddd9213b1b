#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <ctime>
#include <functional>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "import/work_queue.h"

namespace epochfs::tree_import {

struct ImportProgress {
  uint64_t copied_count = 0;  // Of directory entries of any type.
  uint64_t copied_bytes = 0;
  uint64_t unchanged_count = 0;  // Of those that an earlier import had copied.
  uint64_t failure_count = 0;
};

// Permissions that open an existing directory to further users. They wait until everything beneath
// it is updated and committed, because the old permissions may have protected old entries.
struct DeferredAccess {
  InodeId inode_id = 0;
  std::shared_ptr<const SourceAncestor> source;
};

// What the workers of one import share. Thread-safe.
class ImportState {
 public:
  // A file with several names, as its device and inode number in the source.
  using LinkKey = std::pair<dev_t, ino_t>;
  // The birth time distinguishes files that have had the same inode number.
  using FileKey = std::pair<LinkKey, std::optional<int64_t>>;
  struct PendingLink {
    std::shared_ptr<TargetDirectory> parent;
    std::string name;
    FileKey key;
    int64_t change_time_ns = 0;
    mode_t type_bits = 0;
    bool is_counted = false;
    bool is_finished = false;

    // Without a birth time, only an unchanged file is known to be the same.
    [[nodiscard]] bool is_same_file(const FileKey& other_key, int64_t other_change_time_ns) const {
      return key == other_key && (key.second || change_time_ns == other_change_time_ns);
    }
  };
  struct Copy {
    InodeId inode_id = 0;    // 0 if the file has no copy.
    bool is_reused = false;  // An earlier import made it.
  };
  // Called by one thread at a time.
  using FailureHandler = std::function<void(const std::string& source_path, const Error&)>;

  ImportState(size_t worker_count, size_t max_taken_entry_count, FailureHandler on_failure)
      : queue_(worker_count, max_taken_entry_count),
        on_failure_(std::move(on_failure)),
        links_by_worker_(worker_count) {}

  [[nodiscard]] WorkQueue& get_queue() { return queue_; }

  // Returns true for the first name of a file. That worker copies the file, calls record_copy, and
  // later creates the further names, because its session holds the lease on the copy. Fails if
  // `link` may name another file than the first name did.
  [[nodiscard]] Result<bool> claim_file(const PendingLink& link, size_t worker_index);
  // Returns false if another source file already reuses the copy `inode_id`.
  [[nodiscard]] bool claim_existing_copy(InodeId inode_id);
  // A reused copy may be replaced later, so its first name becomes a pending link too.
  void record_copy(const PendingLink& link, Copy copy);
  [[nodiscard]] Copy find_copy(const FileKey& key);
  // Returns the further names of the worker's files, grouped by directory.
  [[nodiscard]] std::vector<PendingLink> take_links(size_t worker_index);

  void defer_access(DeferredAccess access);
  [[nodiscard]] std::vector<DeferredAccess> take_deferred_accesses();
  // Records that the copy of `source_path` differs from it, as report_failure does.
  void record_difference(const std::string& source_path);
  // Returns such a path at or beneath `source_path`, if any.
  [[nodiscard]] std::optional<std::string> find_difference(const std::string& source_path);
  // Whether the change time of `source` may lie after the start of the import.
  [[nodiscard]] bool is_recently_changed(const SourceObject& source) const;

  void count_entry(bool is_copied) { ++(is_copied ? copied_count_ : unchanged_count_); }
  void count_bytes(uint64_t size_bytes) { copied_bytes_ += size_bytes; }
  void report_failure(const std::string& source_path, const Error& error);
  // Warns once per name.
  void report_unsupported_attribute(const std::string& source_path, const std::string& name);
  [[nodiscard]] ImportProgress get_progress() const {
    return {copied_count_, copied_bytes_, unchanged_count_, failure_count_};
  }

 private:
  struct Claim {
    size_t worker_index = 0;
    int64_t change_time_ns = 0;
    Copy copy;
  };

  const time_t start_time_ = time(nullptr);
  WorkQueue queue_;
  const FailureHandler on_failure_;
  std::atomic<uint64_t> copied_count_ = 0;
  std::atomic<uint64_t> copied_bytes_ = 0;
  std::atomic<uint64_t> unchanged_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<FileKey, Claim> claims_;
  absl::flat_hash_set<InodeId> reused_inode_ids_;  // Only of copies with several names.
  std::vector<DeferredAccess> deferred_accesses_;
  std::set<std::string> different_paths_;  // Each ends with a slash.
  std::vector<std::vector<PendingLink>> links_by_worker_;
  std::set<std::string> unsupported_attribute_names_;
};

}  // namespace epochfs::tree_import
