#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <span>
#include <string>

#include "client/cache/pending_change.h"
#include "client/operation/mutation.h"
#include "client/operation/operation_attempt.h"
#include "client/operation/privileges.h"
#include "model/file_allocation.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

// Returns the worst-case growth from writing `range`, which is not empty.
Space get_write_cost(const BlockCache& blocks, const Inode& inode, const ByteRange& range) {
  Space cost;
  for (uint64_t index = range.begin / kBlockBytes; index < get_block_count(range.end); ++index) {
    cost += get_block_cost(std::min(kBlockBytes, range.end - (index * kBlockBytes))) -
            get_block_cost(blocks.get_stored_length(inode, index));
  }
  return cost;
}

// Returns the parts of `range` in blocks of the file that it covers only in part.
absl::InlinedVector<ByteRange, 2> get_partial_ranges(const proto::Status& status,
                                                     const ByteRange& range) {
  const BlockRun covered = get_covered_blocks(status, range);
  const uint64_t end_offset = std::min(range.end, status.size_bytes());
  absl::InlinedVector<ByteRange, 2> ranges;
  for (const ByteRange& part :
       {ByteRange{range.begin, std::min(end_offset, covered.begin * kBlockBytes)},
        ByteRange{covered.end * kBlockBytes, end_offset}}) {
    if (part.begin < part.end) {
      ranges.push_back(part);
    }
  }
  return ranges;
}

// Each of `ranges` lies within one block.
absl::InlinedVector<BlockRun, 2> get_block_runs(std::span<const ByteRange> ranges) {
  absl::InlinedVector<BlockRun, 2> runs;
  for (const ByteRange& range : ranges) {
    runs.push_back({range.begin / kBlockBytes, (range.begin / kBlockBytes) + 1});
  }
  return runs;
}

Result<void> authorize_write(CredentialRights rights, const proto::Access& access,
                             uint32_t mode_bits_to_clear) {
  if (!rights.is_restricted()) {
    return {};
  }
  proto::Access after = access;
  remove_privileges(after, mode_bits_to_clear);
  return rights.authorize_update({.before = &access, .after = after, .changes_data = true});
}

// Prepares a write to a file that the credential may not read. An epoch sends one range per block,
// so it is sealed rather than spanning bytes that this client does not know.
void prepare_blind_write(EpochPipeline& pipeline, const Inode& inode, const ByteRange& range) {
  for (const uint64_t index : {range.begin / kBlockBytes, (range.end - 1) / kBlockBytes}) {
    if (inode.pending_change == nullptr) {
      return;
    }
    const auto written = inode.pending_change->written_ranges.find(index);
    if (written != inode.pending_change->written_ranges.end() &&
        (range.end < (index * kBlockBytes) + written->second.begin ||
         range.begin > (index * kBlockBytes) + written->second.end)) {
      pipeline.seal_epoch();
    }
  }
}

}  // namespace

Result<void> check_file_range(uint64_t offset, uint64_t size_bytes) {
  if (size_bytes > kMaxFileBytes || offset > kMaxFileBytes - size_bytes) {
    return make_error(std::errc::file_too_large, "the file would exceed {} bytes", kMaxFileBytes);
  }
  return {};
}

Result<uint64_t> OperationAttempt::write_data(InodeId inode_id, uint64_t offset,
                                              std::string_view data, const WriteOptions& options) {
  if (data.size() > kMaxTransferBytes) {
    return make_error(std::errc::invalid_argument, "data has {} bytes, the limit is {}",
                      data.size(), kMaxTransferBytes);
  }
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  check.require_object_change(
      inode_id, has_privileges(session_->cache.find_inode(inode_id), options.mode_bits_to_clear));
  session_->grants.prepare_space(get_shard_id(inode_id), get_block_cost(data.size()));
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  RETURN_IF_ERROR(authorize_write(session_->rights, inode->access, options.mode_bits_to_clear));
  const uint64_t file_bytes = inode->status.size_bytes();
  offset = options.is_append ? file_bytes : offset;
  if (data.empty()) {
    return offset;
  }
  RETURN_IF_ERROR(check_file_range(offset, data.size()));

  // The cache holds whole blocks, so a block with content outside the write must be loaded.
  const uint64_t end_offset = offset + data.size();
  const uint64_t first_block_index = offset / kBlockBytes;
  const uint64_t last_block_index = (end_offset - 1) / kBlockBytes;
  const bool is_head_kept = offset % kBlockBytes != 0;
  const bool is_tail_kept = end_offset % kBlockBytes != 0 && end_offset < file_bytes;
  if (!session_->rights.may_read(inode->access)) {
    prepare_blind_write(session_->pipeline, *inode, {offset, end_offset});
  } else if (is_head_kept || is_tail_kept) {
    const BlockRun run{is_head_kept ? first_block_index : last_block_index,
                       (is_tail_kept ? last_block_index : first_block_index) + 1};
    RETURN_IF_ERROR(wait_for_blocks(*inode, {&run, 1}));
  }
  const Space cost = get_write_cost(session_->blocks, *inode, {offset, end_offset});
  const Space reservation = get_reservation_cost(inode->status);
  const std::array<ShardCost, 1> costs = {{{get_shard_id(inode_id), cost - reservation}}};
  RETURN_IF_ERROR(wait_for_space(costs));

  Mutation mutation = begin_mutation(check, costs);
  mutation.drop_privileges(*inode, options.mode_bits_to_clear);
  mutation.write_data(*inode, offset, data);
  inode->status.set_reserved_bytes((reservation - cost).bytes);
  return finish_mutation(mutation, offset);
}

Result<void> OperationAttempt::allocate_range(InodeId inode_id, uint64_t offset,
                                              uint64_t size_bytes,
                                              const AllocationOptions& options) {
  if (size_bytes == 0) {
    return make_error(std::errc::invalid_argument, "size_bytes=0 is not a range");
  }
  RETURN_IF_ERROR(check_file_range(offset, size_bytes));
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  check.require_object_change(
      inode_id, has_privileges(session_->cache.find_inode(inode_id), options.mode_bits_to_clear));
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  RETURN_IF_ERROR(authorize_write(session_->rights, inode->access, options.mode_bits_to_clear));
  const ByteRange range{offset, offset + size_bytes};

  proto::Status status = inode->status;
  Space cost;
  absl::InlinedVector<ByteRange, 2> zeroed_ranges;
  if (options.is_zeroing) {
    const auto partial_ranges = get_partial_ranges(status, range);
    const bool may_read = session_->rights.may_read(inode->access);
    if (may_read) {
      RETURN_IF_ERROR(wait_for_blocks(*inode, get_block_runs(partial_ranges)));
    }
    for (ByteRange part : partial_ranges) {
      if (may_read) {
        const uint64_t index = part.begin / kBlockBytes;
        part.end = std::min(
            part.end, (index * kBlockBytes) + session_->blocks.get_data(*inode, index).size());
      } else {
        prepare_blind_write(session_->pipeline, *inode, part);
      }
      if (part.begin < part.end) {
        zeroed_ranges.push_back(part);
        cost += get_write_cost(session_->blocks, *inode, part);
      }
    }
    mark_punched(status, range);
  }
  if (options.is_reserving) {
    status.set_reserved_bytes(get_required_reservation(status, range));
  }
  if (status.reserved_bytes() > kMaxReservedBytes) {
    return make_error(std::errc::no_space_on_device, "reserved_bytes={} exceeds {}",
                      status.reserved_bytes(), kMaxReservedBytes);
  }
  cost += get_reservation_cost(status) - get_reservation_cost(inode->status);
  const std::array<ShardCost, 1> costs = {{{get_shard_id(inode_id), cost}}};
  RETURN_IF_ERROR(wait_for_space(costs));

  Mutation mutation = begin_mutation(check, costs);
  mutation.drop_privileges(*inode, options.mode_bits_to_clear);
  mutation.change_content(*inode);
  for (const ByteRange& part : zeroed_ranges) {
    mutation.write_data(*inode, part.begin, std::string(part.end - part.begin, '\0'));
  }
  if (options.is_zeroing) {
    mutation.punch_range(*inode, range);
  }
  if (!options.keeps_size && range.end > status.size_bytes()) {
    mutation.resize_file(*inode, range.end);
  }
  inode->status.set_reserved_bytes(status.reserved_bytes());
  return finish_mutation(mutation);
}

}  // namespace epochfs::client
