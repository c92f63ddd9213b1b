#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"
#include "model/credential_rights.h"
#include "proto/peer.pb.h"
#include "server/link_balance.h"
#include "server/participant.h"
#include "server/participant/file_data.h"
#include "server/participant/session_progress.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// Checks one part against the state of the shard, and changes nothing. The result lists the
// imbalances of the links that have one end on another shard, and the entitlements.
class PartValidator final : public PartValidation {
 public:
  struct Writer {
    SessionId session_id = 0;
    CredentialRights rights;
    SessionProgress progress;
    Space unused_grant;
  };

  PartValidator(const ShardTables& tables, const proto::ChangeSet& part, const Writer& writer,
                ShardId shard_id)
      : tables_(tables), part_(part), writer_(writer), shard_id_(shard_id) {}

  [[nodiscard]] std::optional<proto::ValidateReply> validate_slice(uint64_t record_limit) override;

 private:
  [[nodiscard]] Result<void> check_header() const;
  Result<void> check_slice(uint64_t record_limit);
  Result<void> check_object_change(const proto::ObjectChange& change);
  Result<void> check_leased_change(const proto::ObjectChange& change);
  [[nodiscard]] Result<void> check_leases(const proto::ObjectChange& change) const;
  Result<void> load_expected_record(const proto::ObjectChange& change);
  Result<void> check_access_change(const proto::ObjectChange& change);
  Result<void> check_entry_changes(const proto::ObjectChange& change);

  const ShardTables& tables_;
  const proto::ChangeSet& part_;
  Writer writer_;
  ShardId shard_id_;
  int checked_object_count_ = 0;
  proto::Object record_;  // Of the current object, before its change.
  UsageChange usage_;
  proto::ValidateReply reply_;
  LinkBalance links_;
};

}  // namespace epochfs::server
