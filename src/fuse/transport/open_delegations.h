#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

// A read-only handle that uses the page cache and sends no FLUSH.
struct DelegatedHandle {
  InodeId inode_id = 0;
  pid_t thread_id = 0;
  uint64_t file_handle = 0;
  uint64_t discard_count = 0;  // See OpenFile.
};

// The files that workers open for reading and release without the lock of the handlers.
//
// A handler delegates a file whose next OPEN would only be counted. It revokes the delegation
// before it next uses the file's state, and then adopts the handles that are still open. So the
// handlers see every handle that could matter to them. All methods are thread-safe.
class OpenDelegations {
 public:
  // Sets the last two fields of a new handle. Must be thread-safe.
  using HandleInitializer = std::function<void(DelegatedHandle&)>;

  explicit OpenDelegations(HandleInitializer initialize_handle)
      : initialize_handle_(std::move(initialize_handle)) {}

  // Returns the file handle, or nothing if the OPEN needs its handler.
  [[nodiscard]] std::optional<uint64_t> try_to_open(InodeId inode_id, pid_t thread_id, int flags);
  // Returns false if the RELEASE needs its handler.
  [[nodiscard]] bool try_to_release(InodeId inode_id, uint64_t file_handle);

  // `excluded_thread_ids` are all threads whose next OPEN needs its handler. If the table is full,
  // it returns another file, which the caller must revoke.
  [[nodiscard]] std::optional<InodeId> delegate_file(InodeId inode_id,
                                                     std::vector<pid_t> excluded_thread_ids);
  [[nodiscard]] std::vector<DelegatedHandle> revoke_file(InodeId inode_id);

  // Both visit every shard.
  [[nodiscard]] std::optional<InodeId> find_file(uint64_t file_handle);
  [[nodiscard]] std::vector<InodeId> list_files();

 private:
  struct alignas(64) Shard {
    Mutex mutex;
    absl::flat_hash_set<InodeId> file_ids ABSL_GUARDED_BY(mutex);
    std::vector<DelegatedHandle> handles ABSL_GUARDED_BY(mutex);
    std::vector<pid_t> excluded_thread_ids ABSL_GUARDED_BY(mutex);
  };

  [[nodiscard]] Shard& get_shard(InodeId inode_id) { return shards_[inode_id % shards_.size()]; }

  const HandleInitializer initialize_handle_;
  std::array<Shard, 61> shards_;  // A prime, because runs of inode ids start at round numbers.
};

}  // namespace epochfs::fuse
