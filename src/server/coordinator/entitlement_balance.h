#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/peer.pb.h"

namespace epochfs::server {

// Compares the entitlements that the parts of one batch need with those that they prove.
class EntitlementBalance {
 public:
  void add_part(const proto::ValidateReply& reply) {
    needed_.add_entitlements(reply.needed());
    proven_.add_entitlements(reply.proven());
  }

  [[nodiscard]] Result<void> check_balance() const {
    for (const InodeId inode_id : needed_.owned_inode_ids) {
      if (!proven_.owned_inode_ids.contains(inode_id)) {
        return make_error(std::errc::operation_not_permitted,
                          "only its owner may remove inode_id={} from a sticky directory",
                          inode_id);
      }
    }
    for (const uint32_t group_id : needed_.inherited_group_ids) {
      if (!proven_.inherited_group_ids.contains(group_id)) {
        return make_error(std::errc::operation_not_permitted,
                          "group_id={} is neither in the credential nor inherited", group_id);
      }
    }
    return {};
  }

 private:
  struct EntitlementSet {
    void add_entitlements(const proto::Entitlements& added) {
      owned_inode_ids.insert(added.owned_inode_ids().begin(), added.owned_inode_ids().end());
      inherited_group_ids.insert(added.inherited_group_ids().begin(),
                                 added.inherited_group_ids().end());
    }

    absl::btree_set<InodeId> owned_inode_ids;
    absl::btree_set<uint32_t> inherited_group_ids;
  };

  EntitlementSet needed_;
  EntitlementSet proven_;
};

}  // namespace epochfs::server
