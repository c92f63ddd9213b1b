#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "base/result.h"
#include "model/credential_rights.h"
#include "proto/peer.pb.h"
#include "server/participant/file_data.h"
#include "server/participant/orphan_collector.h"
#include "server/participant/shard_tables.h"

namespace epochfs {

// Checks one part against the state of the shard, and changes nothing. Use an instance once.
class PartValidator {
 public:
  PartValidator(const ShardTables& tables, const OrphanCollector& orphans, ShardId shard_id,
                SessionId session_id, CredentialRights rights)
      : tables_(tables),
        orphans_(orphans),
        shard_id_(shard_id),
        session_id_(session_id),
        rights_(rights) {}

  // Returns the imbalances of the links that have one end on another shard, and the entitlements.
  [[nodiscard]] Result<proto::ValidateReply> validate_part(const proto::ChangeSet& part,
                                                           const Space& unused_grant);

 private:
  struct LinkChange {
    InodeId child_id = 0;
    InodeId parent_id = 0;
    proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;
    int count = 0;  // Entries added minus parent pointers added.

    [[nodiscard]] auto get_link() const { return std::tuple(child_id, parent_id, child_type); }
  };

  Result<void> check_object_change(const proto::ObjectChange& change);
  Result<void> check_leased_change(const proto::ObjectChange& change);
  [[nodiscard]] Result<void> check_leases(const proto::ObjectChange& change) const;
  Result<void> load_expected_record(const proto::ObjectChange& change);
  Result<void> check_access_change(const proto::ObjectChange& change);
  Result<void> check_entry_changes(const proto::ObjectChange& change);
  Result<void> sum_link_changes();

  const ShardTables& tables_;
  const OrphanCollector& orphans_;
  ShardId shard_id_;
  SessionId session_id_;
  CredentialRights rights_;
  proto::Object record_;  // Of the current object, before its change.
  UsageChange usage_;
  proto::ValidateReply reply_;
  std::vector<LinkChange> link_changes_;
};

}  // namespace epochfs
