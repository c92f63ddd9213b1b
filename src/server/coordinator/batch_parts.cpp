#include "server/coordinator/batch_parts.h"

#include <optional>
#include <utility>
#include <vector>

namespace epochfs::server {

Result<proto::ChangeSet> parse_batch(std::string_view data) {
  proto::ChangeSet change_set;
  if (!change_set.ParseFromArray(data.data(), static_cast<int>(data.size()))) {
    return make_error(std::errc::bad_message, "change_set is not a serialized ChangeSet");
  }
  return change_set;
}

Result<BatchParts> split_batch(proto::ChangeSet batch, ShardId shard_count) {
  BatchParts parts;
  InodeId previous_inode_id = 0;
  for (const proto::ObjectChange& change : batch.objects()) {
    const InodeId inode_id = change.inode_id();
    if (inode_id <= previous_inode_id) {
      return make_error(std::errc::invalid_argument, "inode_id={} does not exceed inode_id={}",
                        inode_id, previous_inode_id);
    }
    previous_inode_id = inode_id;
  }
  std::vector<proto::ObjectChange*> changes(batch.objects_size());
  batch.mutable_objects()->ExtractSubrange(0, batch.objects_size(), changes.data());
  for (proto::ObjectChange* change : changes) {
    parts[get_shard_id(change->inode_id())].mutable_objects()->AddAllocated(change);
  }
  std::optional<ShardId> previous_shard_id;
  for (proto::SpaceCharge& charge : *batch.mutable_charges()) {
    const ShardId shard_id = charge.shard_id();
    if (previous_shard_id && shard_id <= *previous_shard_id) {
      return make_error(std::errc::invalid_argument,
                        "charge for shard_id={} follows the charge for shard_id={}", shard_id,
                        *previous_shard_id);
    }
    previous_shard_id = shard_id;
    *parts[shard_id].add_charges() = std::move(charge);
  }
  for (auto& [shard_id, part] : parts) {
    if (shard_id >= shard_count) {
      return make_error(std::errc::invalid_argument, "shard_id={} is not below shard_count={}",
                        shard_id, shard_count);
    }
    part.set_first_sequence(batch.first_sequence());
    part.set_last_sequence(batch.last_sequence());
  }
  return parts;
}

}  // namespace epochfs::server
