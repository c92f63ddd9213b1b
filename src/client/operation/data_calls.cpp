#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "client/operation/mutation.h"
#include "client/operation/operation_attempt.h"
#include "client/operation/privileges.h"
#include "client/overlay/pending_change.h"
#include "model/file_allocation.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

// Returns the worst-case growth of one block from writing up to `end_offset`, which is in or after
// it.
Space get_block_growth(const BlockCache& blocks, const Inode& inode, uint64_t block_index,
                       uint64_t end_offset) {
  return get_block_cost(std::min(kBlockBytes, end_offset - (block_index * kBlockBytes))) -
         get_block_cost(blocks.get_stored_length(inode, block_index));
}

// Returns the worst-case growth from writing `range`, which is not empty.
Space get_write_cost(const BlockCache& blocks, const Inode& inode, const ByteRange& range) {
  Space cost;
  for (uint64_t index = range.begin / kBlockBytes; index < get_block_count(range.end); ++index) {
    cost += get_block_growth(blocks, inode, index, range.end);
  }
  return cost;
}

// New amounts for some blocks of a PageReservation.
class ReservationChange {
 public:
  // The change has no effect if `inode` has no reserved pages when it is applied.
  explicit ReservationChange(Inode& inode)
      : inode_(inode),
        total_bytes_(inode.page_reservation ? inode.page_reservation->total_bytes : 0) {}

  [[nodiscard]] uint64_t get_block_bytes(uint64_t block_index) const {
    if (!inode_.page_reservation) {
      return 0;
    }
    const auto& block_bytes = inode_.page_reservation->block_bytes;
    const auto block = block_bytes.find(block_index);
    return block == block_bytes.end() ? 0 : block->second;
  }
  // At most once per block.
  void set_block_bytes(uint64_t block_index, uint64_t size_bytes) {
    if (const uint64_t previous_bytes = get_block_bytes(block_index);
        size_bytes != previous_bytes) {
      total_bytes_ += size_bytes - previous_bytes;
      changes_.emplace_back(block_index, size_bytes);
    }
  }

  // Returns how much unused grant is needed for the change and a charge of `charge`. Afterwards the
  // file's own reservation is `file_reservation`.
  [[nodiscard]] Space get_needed_space(const Space& charge, const Space& file_reservation) const {
    const Space held{inode_.page_reservation ? inode_.page_reservation->held_bytes : 0};
    return charge + (Space{total_bytes_} - file_reservation) - held;
  }
  // Must precede that charge.
  void apply_change(SpaceGrants& grants, const Space& file_reservation) const {
    if (!inode_.page_reservation) {
      return;
    }
    for (const auto& [block_index, size_bytes] : changes_) {
      if (size_bytes == 0) {
        inode_.page_reservation->block_bytes.erase(block_index);
      } else {
        inode_.page_reservation->block_bytes[block_index] = size_bytes;
      }
    }
    inode_.page_reservation->total_bytes = total_bytes_;
    grants.set_held_bytes(inode_, (Space{total_bytes_} - file_reservation).bytes);
  }

 private:
  Inode& inode_;
  uint64_t total_bytes_;
  std::vector<std::pair<uint64_t, uint64_t>> changes_;
};

// Returns the change by which a write of `range` consumes the space of reserved pages.
ReservationChange consume_reservation(const BlockCache& blocks, Inode& inode,
                                      const ByteRange& range) {
  ReservationChange change(inode);
  for (uint64_t index = range.begin / kBlockBytes;
       inode.page_reservation && index < get_block_count(range.end); ++index) {
    const Space growth = get_block_growth(blocks, inode, index, range.end);
    change.set_block_bytes(index, (Space{change.get_block_bytes(index)} - growth).bytes);
  }
  return change;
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

}  // namespace

Result<void> check_file_range(uint64_t offset, uint64_t size_bytes) {
  if (size_bytes > kMaxFileBytes || offset > kMaxFileBytes - size_bytes) {
    return make_error(std::errc::file_too_large, "the file would exceed {} bytes", kMaxFileBytes);
  }
  return {};
}

Result<void> OperationAttempt::reserve_pages(InodeId inode_id, uint64_t offset,
                                             uint64_t size_bytes) {
  RETURN_IF_ERROR(gate_.check_nothing_discarded());
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  const Inode* cached = session_->cache.find_inode(inode_id);
  // A write or truncation that removes privileges must not have to wait for a lease either.
  const bool is_access_changed = has_privileges(cached, S_ISUID | S_ISGID);
  if (cached != nullptr && cached->page_reservation) {
    check.require_write_back(inode_id, is_access_changed);
  } else {
    check.require_object_change(inode_id, is_access_changed);
  }
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  RETURN_IF_ERROR(authorize_write(session_->rights, inode->access,
                                  session_->rights.get_foreign_set_id_bits(inode->access)));

  // Only a cached block has a known stored length.
  const bool is_in_file = offset < inode->status.size_bytes();
  const uint64_t file_bytes = is_in_file ? inode->status.size_bytes() : offset + size_bytes;
  const uint64_t end_offset = std::min(file_bytes, offset + size_bytes);
  const BlockRun run{offset / kBlockBytes, offset < end_offset ? get_block_count(end_offset) : 0};
  if (is_in_file && offset < end_offset) {
    const bool is_first_round = state_.block_round_count == 0;
    if (Result<void> loaded = wait_for_blocks(*inode, {&run, 1}); !loaded) {
      if (is_first_round && !session_->blocks.has_blocks(*inode, run)) {
        session_->read_ahead.record_miss(*inode, offset, end_offset - offset);
      }
      return loaded;
    }
  }
  ReservationChange change(*inode);
  for (uint64_t index = run.begin; index < run.end; ++index) {
    change.set_block_bytes(index,
                           get_block_growth(session_->blocks, *inode, index, file_bytes).bytes);
  }
  const Space reservation = get_reservation_cost(inode->status);
  const ShardCost need{get_shard_id(inode_id), change.get_needed_space({}, reservation)};
  RETURN_IF_ERROR(wait_for_space({&need, 1}));
  if (!inode->page_reservation) {
    inode->page_reservation = std::make_unique<PageReservation>();
  }
  change.apply_change(session_->grants, reservation);
  return {};
}

// Only the block at the smaller size is affected. An extension lengthens its last page, and after a
// truncation its stored length counts as 0.
Result<void> OperationAttempt::adjust_page_reservation(Inode& inode, uint64_t size_bytes) {
  const uint64_t file_bytes = inode.status.size_bytes();
  const uint64_t offset = std::min(file_bytes, size_bytes);
  if (!inode.page_reservation || size_bytes == file_bytes || offset % kBlockBytes == 0) {
    return {};
  }
  const uint64_t index = offset / kBlockBytes;
  const Space growth = size_bytes < file_bytes
                           ? get_block_cost(offset % kBlockBytes)
                           : get_block_growth(session_->blocks, inode, index, size_bytes);
  ReservationChange change(inode);
  change.set_block_bytes(index, growth.bytes);
  const Space reservation = get_reservation_cost(inode.status);
  const ShardCost need{get_shard_id(inode.inode_id), change.get_needed_space({}, reservation)};
  RETURN_IF_ERROR(wait_for_space({&need, 1}));
  change.apply_change(session_->grants, reservation);
  return {};
}

Result<uint64_t> OperationAttempt::write_data(InodeId inode_id, uint64_t offset,
                                              std::string_view data, const WriteOptions& options) {
  if (data.size() > kMaxTransferBytes) {
    return make_error(std::errc::invalid_argument, "data has {} bytes, the limit is {}",
                      data.size(), kMaxTransferBytes);
  }
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const Inode* cached = session_->cache.find_inode(inode_id);
  // The kernel clears no bit for a store to a mapping, but the servers require it.
  const uint32_t mode_bits_to_clear =
      options.mode_bits_to_clear | (options.is_write_back && cached != nullptr
                                        ? session_->rights.get_foreign_set_id_bits(cached->access)
                                        : 0);
  const bool is_access_changed = has_privileges(cached, mode_bits_to_clear);
  if (options.is_write_back) {
    check.require_write_back(inode_id, is_access_changed);
    check.skip_commit_wait();
  } else {
    check.require_object_change(inode_id, is_access_changed);
  }
  session_->grants.prepare_space(get_shard_id(inode_id), get_block_cost(data.size()));
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  RETURN_IF_ERROR(authorize_write(session_->rights, inode->access, mode_bits_to_clear));
  const uint64_t file_bytes = inode->status.size_bytes();
  offset = options.is_append ? file_bytes : offset;
  if (options.is_write_back) {
    data = data.substr(0, file_bytes - std::min(offset, file_bytes));
  }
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
  if ((is_head_kept || is_tail_kept) && session_->rights.may_read(inode->access)) {
    absl::InlinedVector<BlockRun, 2> runs;
    if (is_head_kept) {
      runs.push_back({first_block_index, first_block_index + 1});
    }
    if (is_tail_kept && (runs.empty() || last_block_index != first_block_index)) {
      runs.push_back({last_block_index, last_block_index + 1});
    }
    RETURN_IF_ERROR(wait_for_blocks(*inode, runs));
  }
  // A block that is not cached counts as empty, but the reservation relies on its stored length.
  if (options.is_write_back && session_->rights.may_read(inode->access) &&
      !session_->grants.get_unused_grant(get_shard_id(inode_id))
           .covers(get_write_cost(session_->blocks, *inode, {offset, end_offset}))) {
    const BlockRun run{first_block_index, last_block_index + 1};
    RETURN_IF_ERROR(wait_for_blocks(*inode, {&run, 1}));
  }
  if (file_bytes / kBlockBytes < first_block_index) {
    RETURN_IF_ERROR(adjust_page_reservation(*inode, end_offset));
  }
  const Space cost = get_write_cost(session_->blocks, *inode, {offset, end_offset});
  const Space reservation = get_reservation_cost(inode->status);
  const std::array<ShardCost, 1> costs = {{{get_shard_id(inode_id), cost - reservation}}};
  const ReservationChange change =
      consume_reservation(session_->blocks, *inode, {offset, end_offset});
  const ShardCost need{costs[0].shard_id,
                       change.get_needed_space(costs[0].space, reservation - cost)};
  RETURN_IF_ERROR(wait_for_space({&need, 1}));
  change.apply_change(session_->grants, reservation - cost);

  Mutation mutation = begin_mutation(check, costs);
  mutation.drop_privileges(*inode, mode_bits_to_clear);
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
  if (!options.keeps_size && range.end > status.size_bytes()) {
    RETURN_IF_ERROR(adjust_page_reservation(*inode, range.end));
  }
  cost += get_reservation_cost(status) - get_reservation_cost(inode->status);
  const std::array<ShardCost, 1> costs = {{{get_shard_id(inode_id), cost}}};
  RETURN_IF_ERROR(wait_for_space(costs));

  Mutation mutation = begin_mutation(check, costs);
  mutation.drop_privileges(*inode, options.mode_bits_to_clear);
  mutation.change_data(*inode);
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
