#pragma once

#include <absl/container/btree_map.h>
#include <sys/stat.h>

#include <deque>
#include <string>

#include "fuse/transport/libfuse.h"

namespace epochfs {

// Which requests the kernel sends for open and close.
enum class OpenStrategy : uint8_t {
  kOpen,        // OPEN and RELEASE, and FLUSH for writable descriptors, as in epochfs.
  kFlushOnly,   // FLUSH for every descriptor. Descriptors cannot be told apart.
  kNoRequests,  // None. A close cannot save.
};

// The least that a FUSE file system can do to run a build. It keeps everything in memory, never
// frees an inode, and leaves all checks to the kernel, whose caches never time out.
class MemoryFileSystem {
 public:
  struct Node {
    struct stat attributes{};
    std::string content;  // File data, or the target of a symlink.
    absl::btree_map<std::string, fuse_ino_t> children;
    absl::btree_map<off_t, std::string> names_by_offset;
  };

  explicit MemoryFileSystem(OpenStrategy open_strategy);

  // The handlers expect this object as the context of their FuseChannel.
  [[nodiscard]] static fuse_lowlevel_ops make_operations();

  [[nodiscard]] OpenStrategy get_open_strategy() const { return open_strategy_; }
  [[nodiscard]] Node& get_node(fuse_ino_t inode_id) { return nodes_.at(inode_id - FUSE_ROOT_ID); }
  fuse_ino_t add_node(mode_t mode, uid_t user_id, gid_t group_id);

 private:
  OpenStrategy open_strategy_;
  std::deque<Node> nodes_;
};

}  // namespace epochfs
