#include "server/participant/inode_id_allocator.h"

#include <algorithm>

#include "base/check.h"
#include "server/participant/record_format.h"

namespace epochfs::server {

InodeIdAllocator::InodeIdAllocator(storage::RecordStore& records, ShardId shard_id)
    : records_(records), first_id_(make_id(shard_id, 1)), next_id_(first_id_ + 1) {
  const auto value = records_.get_value(encode_record_key(RecordPrefix::kShardState));
  if (!value) {
    persist_state();
    return;
  }
  const uint64_t format_version = require_well_formed(decode_record_field(*value, 0));
  CHECK(format_version == kParticipantFormatVersion,
        "shard_id={} has format_version={}, but this release supports only {}", shard_id,
        format_version, kParticipantFormatVersion);
  next_id_ = require_well_formed(decode_record_field(*value, 1));
}

KeyRange InodeIdAllocator::allocate_ids(uint32_t count) {
  const InodeId end_id = make_id(get_shard_id(first_id_), (uint64_t{1} << kShardIdShift) - 1);
  const InodeId begin_id = next_id_;
  next_id_ += std::min<uint64_t>(count, end_id - next_id_);
  persist_state();
  return {{begin_id, 0}, {next_id_, 0}};
}

void InodeIdAllocator::persist_state() {
  records_.put_record(encode_record_key(RecordPrefix::kShardState),
                      encode_record_fields({kParticipantFormatVersion, next_id_}));
}

}  // namespace epochfs::server
