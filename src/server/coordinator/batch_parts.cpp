#include "server/coordinator/batch_parts.h"

#include <limits>
#include <optional>
#include <utility>

#include "model/limits.h"

namespace epochfs {
namespace {

constexpr Sequence kMaxSequence = std::numeric_limits<int64_t>::max();

}  // namespace

Result<proto::ChangeSet> parse_batch(const std::string& data) {
  if (data.size() > kMaxChangeSetBytes) {
    return make_error(std::errc::message_size, "change_set has {} bytes, the limit is {}",
                      data.size(), kMaxChangeSetBytes);
  }
  proto::ChangeSet change_set;
  if (!change_set.ParseFromString(data)) {
    return make_error(std::errc::bad_message, "change_set is not a serialized ChangeSet");
  }
  if (change_set.first_sequence() == 0 ||
      change_set.last_sequence() < change_set.first_sequence() ||
      change_set.last_sequence() > kMaxSequence) {
    return make_error(std::errc::invalid_argument,
                      "first_sequence={} and last_sequence={} are not a valid range",
                      change_set.first_sequence(), change_set.last_sequence());
  }
  return change_set;
}

Result<BatchParts> split_batch(proto::ChangeSet batch, ShardId shard_count) {
  BatchParts parts;
  InodeId previous_inode_id = 0;
  for (proto::ObjectChange& change : *batch.mutable_objects()) {
    const InodeId inode_id = change.inode_id();
    if (inode_id <= previous_inode_id) {
      return make_error(std::errc::invalid_argument, "inode_id={} does not exceed inode_id={}",
                        inode_id, previous_inode_id);
    }
    previous_inode_id = inode_id;
    *parts[get_shard_id(inode_id)].add_objects() = std::move(change);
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

}  // namespace epochfs
