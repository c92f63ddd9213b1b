#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/peer.pb.h"

namespace epochfs::server {

// For each link between a directory and a child: the entries that changes add, minus the parent
// pointers that they add. It is zero for every link of a valid batch.
class LinkBalance {
 public:
  void add_change(InodeId parent_id, InodeId child_id, proto::FileType child_type, int32_t count) {
    changes_.push_back({child_id, parent_id, child_type, count});
  }
  void add_imbalances(const proto::ValidateReply& reply);
  [[nodiscard]] size_t get_change_count() const { return changes_.size(); }

  // Fails if a link is unbalanced.
  [[nodiscard]] Result<void> check_all_links();
  // Fails if a link within one shard is unbalanced. Appends the other unbalanced links to `reply`.
  [[nodiscard]] Result<void> check_local_links(proto::ValidateReply& reply);

 private:
  struct Change {
    InodeId child_id = 0;
    InodeId parent_id = 0;
    proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;
    int32_t count = 0;
  };

  // Leaves one change for each unbalanced link.
  void sum_changes();
  [[nodiscard]] static tl::unexpected<Error> make_imbalance_error(const Change& change);

  std::vector<Change> changes_;
};

}  // namespace epochfs::server
