#include "server/coordinator/batch_parts.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "model/limits.h"

namespace epochfs::server {
namespace {

constexpr Sequence kMaxSequence = std::numeric_limits<int64_t>::max();

Result<void> check_size(const std::string& data) {
  if (data.size() > kMaxChangeSetBytes) {
    return make_error(std::errc::message_size, "change_set has {} bytes, the limit is {}",
                      data.size(), kMaxChangeSetBytes);
  }
  return {};
}

Result<void> check_sequences(const SequenceRange& sequences) {
  if (sequences.first == 0 || sequences.last < sequences.first || sequences.last > kMaxSequence) {
    return make_error(std::errc::invalid_argument,
                      "first_sequence={} and last_sequence={} are not a valid range",
                      sequences.first, sequences.last);
  }
  return {};
}

tl::unexpected<Error> make_parse_error() {
  return make_error(std::errc::bad_message, "change_set is not a serialized ChangeSet");
}

}  // namespace

Result<SequenceRange> read_batch_sequences(const std::string& data) {
  using Wire = google::protobuf::internal::WireFormatLite;
  constexpr uint32_t kFirstTag =
      Wire::MakeTag(proto::ChangeSet::kFirstSequenceFieldNumber, Wire::WIRETYPE_VARINT);
  constexpr uint32_t kLastTag =
      Wire::MakeTag(proto::ChangeSet::kLastSequenceFieldNumber, Wire::WIRETYPE_VARINT);
  RETURN_IF_ERROR(check_size(data));
  google::protobuf::io::ArrayInputStream array(data.data(), static_cast<int>(data.size()));
  google::protobuf::io::CodedInputStream input(&array);
  SequenceRange sequences;
  while (const uint32_t tag = input.ReadTag()) {
    const bool is_sequence = tag == kFirstTag || tag == kLastTag;
    if (is_sequence ? !input.ReadVarint64(tag == kFirstTag ? &sequences.first : &sequences.last)
                    : !Wire::SkipField(&input, tag)) {
      return make_parse_error();
    }
  }
  RETURN_IF_ERROR(check_sequences(sequences));
  return sequences;
}

Result<proto::ChangeSet> parse_batch(const std::string& data) {
  RETURN_IF_ERROR(check_size(data));
  proto::ChangeSet change_set;
  if (!change_set.ParseFromString(data)) {
    return make_parse_error();
  }
  RETURN_IF_ERROR(check_sequences({change_set.first_sequence(), change_set.last_sequence()}));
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
