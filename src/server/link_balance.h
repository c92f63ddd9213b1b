#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <tuple>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/peer.pb.h"

namespace epochfs {

// For each link between a directory and a child: the entries that changes add, minus the parent
// pointers that they add. It is zero for every link of a valid batch.
class LinkBalance {
 public:
  void add_change(InodeId parent_id, InodeId child_id, proto::FileType child_type, int64_t count);
  void add_imbalances(const proto::ValidateReply& reply);

  // Each fails with the lowest unbalanced link. The first ignores links between two shards.
  [[nodiscard]] Result<void> check_local_links() const { return check_links(true); }
  [[nodiscard]] Result<void> check_all_links() const { return check_links(false); }
  // Appends the unbalanced links, in no particular order.
  void list_imbalances(proto::ValidateReply& reply) const;

 private:
  using Link = std::tuple<InodeId, InodeId, proto::FileType>;  // Parent, child and child type.

  [[nodiscard]] Result<void> check_links(bool is_local_only) const;

  absl::flat_hash_map<Link, int64_t> counts_;  // Only those that are not zero.
};

}  // namespace epochfs
