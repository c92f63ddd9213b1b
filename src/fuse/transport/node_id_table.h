#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>

#include "base/mutex.h"
#include "base/result.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

// What a request for a revoked node id gets. After ESTALE, the kernel looks its path up again.
enum class RevocationError : uint8_t {
  kIoError,
  kStaleWithoutHandle,  // A request with a file handle gets EIO.
  kStale,
};

// The ids by which the kernel knows inodes. A node id is the inode id until it is revoked. The next
// lookup then creates another kernel inode with its own page cache, and the descriptors, mappings
// and working directories of the old one can be told apart. All methods are thread-safe.
class NodeIdTable {
 public:
  [[nodiscard]] uint64_t get_node_id(InodeId inode_id) const;
  // `node_id` may be revoked.
  [[nodiscard]] InodeId get_inode_id(uint64_t node_id) const;
  [[nodiscard]] bool is_revoked(uint64_t node_id) const {
    return get_node_id(get_inode_id(node_id)) != node_id;
  }
  void revoke_node_id(InodeId inode_id, RevocationError error = RevocationError::kIoError);
  // Replaces the node ids in a request by inode ids, except those that the kernel forgets. Returns
  // the inode to which it is addressed. Fails if it uses a revoked id and closes no
  // descriptor.
  [[nodiscard]] Result<InodeId> translate_request(char* request) const;

 private:
  std::atomic<uint64_t> revocation_count_ = 0;
  mutable Mutex mutex_;
  absl::flat_hash_map<InodeId, uint64_t> node_ids_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, InodeId> inode_ids_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, RevocationError> errors_by_node_id_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochfs::fuse
