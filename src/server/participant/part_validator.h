#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <vector>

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
    bool has_sliced_format = false;
  };

  PartValidator(const ShardTables& tables, const proto::ChangeSet& part, const Writer& writer,
                ShardId shard_id)
      : tables_(tables), part_(part), writer_(writer), shard_id_(shard_id) {}

  [[nodiscard]] std::optional<proto::ValidateReply> validate_slice(uint64_t record_limit) override;

 private:
  [[nodiscard]] Result<void> check_header() const;
  Result<void> check_slice(uint64_t record_limit);
  // Each object is checked in this order. A slice may end between any two items.
  Result<void> begin_object(const proto::ObjectChange& change);
  Result<void> check_item(const proto::ObjectChange& change, int item_index);
  [[nodiscard]] Result<void> finish_object(const proto::ObjectChange& change) const;

  Result<void> check_object_slice(uint64_t record_limit);
  [[nodiscard]] Result<void> check_leases(const proto::ObjectChange& change) const;
  [[nodiscard]] Result<void> check_exclusive_lease(Key key) const;
  Result<void> load_expected_record(const proto::ObjectChange& change);
  Result<void> check_access_change(const proto::ObjectChange& change);
  Result<void> check_entry_change(InodeId directory_id, const proto::EntryChange& entry);

  const ShardTables& tables_;
  const proto::ChangeSet& part_;
  Writer writer_;
  ShardId shard_id_;
  int checked_object_count_ = 0;
  uint64_t slice_record_count_ = 0;
  uint64_t rewritten_bytes_ = 0;  // Only without the sliced format.
  // Of the current object. Its items are its entries, and then its writes.
  std::optional<int> next_item_index_;
  std::optional<proto::ObjectChange> rebased_change_;  // For a hot object.
  proto::Object record_;                               // Before the change.
  std::vector<InodeId> changed_parent_ids_;            // Only a buffer.
  uint64_t entry_count_ = 0;
  uint64_t subdirectory_count_ = 0;

  UsageChange usage_;
  proto::ValidateReply reply_;
  absl::flat_hash_set<InodeId> reported_parent_ids_;
  LinkBalance links_;
};

}  // namespace epochfs::server
