#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "client/operation/extended_attributes.h"
#include "client/operation/mutation.h"
#include "client/operation/operation_attempt.h"
#include "model/limits.h"

namespace epochfs {
namespace {

Result<proto::Access> apply_access_changes(proto::Access access, const AttributeChanges& changes) {
  access.set_mode(changes.mode.value_or(access.mode()) & kModeMask);
  access.set_user_id(changes.user_id.value_or(access.user_id()));
  access.set_group_id(changes.group_id.value_or(access.group_id()));
  if (changes.extended_attribute) {
    RETURN_IF_ERROR(change_extended_attribute(*changes.extended_attribute, access));
  }
  return access;
}

tl::unexpected<Error> make_too_large_error() {
  return make_error(std::errc::file_too_large, "the file would exceed {} bytes", kMaxFileBytes);
}

}  // namespace

Result<InodeView> OperationAttempt::set_attributes(InodeId inode_id,
                                                   const AttributeChanges& changes) {
  if (changes.size_bytes > kMaxFileBytes) {
    return make_too_large_error();
  }
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const bool is_access_changed =
      changes.mode || changes.user_id || changes.group_id || changes.extended_attribute;
  check.require_object_change(inode_id, is_access_changed);
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode,
                   changes.size_bytes ? get_regular_file(inode_id) : get_inode(inode_id));
  proto::Access access;
  std::array<ShardCost, 1> costs = {{{.shard_id = get_shard_id(inode_id)}}};
  if (is_access_changed) {
    ASSIGN_OR_RETURN(access, apply_access_changes(inode->access, changes));
    costs[0].space = get_object_cost(access) - get_object_cost(inode->access);
    RETURN_IF_ERROR(wait_for_space(costs));
  }

  Mutation mutation(*session_, check.is_edge_backed(), costs);
  mutation.change_status(*inode);
  if (is_access_changed) {
    inode->access = std::move(access);
    mutation.change_access(*inode);
  }
  if (changes.size_bytes) {
    mutation.resize_file(*inode, *changes.size_bytes);
  }
  const auto resolve_time = [&](int64_t time_ns) {
    return time_ns == kCurrentTime ? mutation.get_time_ns() : time_ns;
  };
  if (changes.access_time_ns) {
    inode->status.set_access_time_ns(resolve_time(*changes.access_time_ns));
  }
  if (changes.modification_time_ns) {
    inode->status.set_modification_time_ns(resolve_time(*changes.modification_time_ns));
  }
  return make_view(*inode);
}

Result<uint64_t> OperationAttempt::write_data(InodeId inode_id, uint64_t offset,
                                              std::string_view data, const WriteOptions& options) {
  if (data.size() > kMaxTransferBytes) {
    return make_error(std::errc::invalid_argument, "data has {} bytes, the limit is {}",
                      data.size(), kMaxTransferBytes);
  }
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const Inode* cached = session_->cache.find_inode(inode_id);
  const bool is_mode_changed = cached != nullptr && cached->has_access &&
                               (cached->access.mode() & options.mode_bits_to_clear) != 0;
  check.require_object_change(inode_id, is_mode_changed);
  session_->grants.prepare_space(get_shard_id(inode_id), get_block_cost(data.size()));
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  const uint64_t file_bytes = inode->status.size_bytes();
  offset = options.is_append ? file_bytes : offset;
  if (data.empty()) {
    return offset;
  }
  if (offset > kMaxFileBytes - data.size()) {
    return make_too_large_error();
  }

  // The cache holds whole blocks, so a block with content outside the write must be loaded.
  const uint64_t end_offset = offset + data.size();
  const uint64_t first_block_index = offset / kBlockBytes;
  const uint64_t last_block_index = (end_offset - 1) / kBlockBytes;
  const bool is_head_kept = offset % kBlockBytes != 0;
  const bool is_tail_kept = end_offset % kBlockBytes != 0 && end_offset < file_bytes;
  if (is_head_kept || is_tail_kept) {
    RETURN_IF_ERROR(wait_for_blocks(*inode, is_head_kept ? first_block_index : last_block_index,
                                    (is_tail_kept ? last_block_index : first_block_index) + 1));
  }
  std::array<ShardCost, 1> costs = {{{.shard_id = get_shard_id(inode_id)}}};
  for (uint64_t block_index = first_block_index; block_index <= last_block_index; ++block_index) {
    costs[0].space +=
        get_block_cost(std::min(kBlockBytes, end_offset - (block_index * kBlockBytes))) -
        get_block_cost(session_->blocks.get_stored_length(*inode, block_index));
  }
  RETURN_IF_ERROR(wait_for_space(costs));

  Mutation mutation(*session_, check.is_edge_backed(), costs);
  if (is_mode_changed) {
    inode->access.set_mode(inode->access.mode() & ~options.mode_bits_to_clear);
    mutation.change_access(*inode);
  }
  mutation.write_data(*inode, offset, data);
  return offset;
}

}  // namespace epochfs
