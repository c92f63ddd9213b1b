#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "model/identifiers.h"
#include "proto/model.pb.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The former ancestors of a shard's orphans. No grant covers them, so orphans share them.
//
// An orphan refers to a chain of reference-counted nodes, from its last parent upwards. A node's id
// is a hash of its directory's permissions and of the next id, so equal chains are stored once.
class FormerAncestorStore {
 public:
  explicit FormerAncestorStore(storage::RecordStore& records) : records_(records) {}

  // Moves `access.former_ancestors`, if it has any, to the orphan's chain. Needs format version 4.
  // With `is_disk_full`, a directory that admits no restricted credential replaces a chain that
  // needs large new nodes, or any once too many were added.
  void take_ancestors(InodeId orphan_id, proto::Access& access, bool is_disk_full);
  void erase_ancestors(InodeId orphan_id);

  // Empty for an object without a chain.
  [[nodiscard]] std::string get_chain_id(InodeId orphan_id) const;
  void visit_chain(std::string chain_id,
                   absl::FunctionRef<void(const proto::Access&)> visitor) const;

 private:
  // Returns the previous count.
  uint64_t add_references(const std::string& node_id, int64_t count);

  storage::RecordStore& records_;
  uint64_t full_disk_bytes_ =
      0;  // The growth of the nodes in this term, since the disk became full.
};

}  // namespace epochfs::server
