#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "client/cache/stored_length_query.h"
#include "client/operation/mutation.h"
#include "client/operation/operation_attempt.h"
#include "client/operation/privileges.h"
#include "client/operation/space_plan.h"
#include "client/overlay/pending_change.h"
#include "model/file_allocation.h"
#include "model/file_reservation.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

// Other clients can outdate each query. After this many, a call continues with lower bounds.
constexpr int kMaxLengthQueryCount = 3;
// After this many outdated downloads of its partial blocks, a write delays the recalls of its file.
constexpr int kMaxOutdatedDownloadCount = 2;

// Returns the blocks that punching `range` frees. The last block of the file is only zeroed if a
// reserved range continues in it, because storing it again would need more space.
BlockRun get_freed_blocks(const proto::Status& status, const ByteRange& range) {
  BlockRun run = get_covered_blocks(status, range);
  const uint64_t last_index = status.size_bytes() / kBlockBytes;
  if (run.begin <= last_index && last_index < run.end &&
      get_reserved_length(status, last_index) > status.size_bytes() % kBlockBytes) {
    run.end = last_index;
  }
  return run;
}

// Returns the parts of `range` in the blocks of the file that punching it does not free.
absl::InlinedVector<ByteRange, 2> get_partial_ranges(const proto::Status& status,
                                                     const ByteRange& range) {
  const BlockRun covered = get_freed_blocks(status, range);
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

// Each change by another client outdates the reply to `request`. With a round trip above the usual
// deferral of a recall, a series of them would starve the call.
void keep_lease_until_reply(Session& session, InodeId inode_id, const SharedOutcome& request) {
  session.recalls.delay_recalls(inode_id, request, session.lease.get_remaining_duration() / 4);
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
  const auto authorize = [rights = session_->rights](const proto::Access& access) {
    return authorize_write(rights, access, rights.get_foreign_set_id_bits(access));
  };
  // A read continues after this error, and a denied lease among its needs would fail it.
  if (cached != nullptr && cached->has_access &&
      is_readable(session_->cache.get_mode({inode_id, kAccessPosition}))) {
    RETURN_IF_ERROR(authorize(cached->access));
  }
  // A write or truncation that removes privileges must not have to wait for a lease either.
  const bool is_access_changed = has_privileges(cached, S_ISUID | S_ISGID);
  if (cached != nullptr && cached->page_reservation) {
    check.require_write_back(inode_id, is_access_changed);
  } else {
    check.require_object_change(inode_id, is_access_changed);
  }
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  RETURN_IF_ERROR(authorize(inode->access));
  if (!inode->page_reservation && session_->recalls.postpones_reservation(inode_id)) {
    PROBE("client.reservation_awaits_recall");
    depends_on_other_clients_ = true;
    return wait_for_retry();
  }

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
  SpacePlan plan(session_->blocks, *inode);
  for (uint64_t index = run.begin; index < run.end; ++index) {
    // On a full file system, the pages up to `end_offset` may still have space.
    plan.add_pages(index, state_.space_refusal_count == 0 ? file_bytes : end_offset);
  }
  const ShardCost need = plan.get_needed_space();
  RETURN_IF_ERROR(wait_for_space({&need, 1}));
  session_->cache.add_page_reservation(*inode);
  plan.update_pages(session_->grants);
  return {};
}

Result<void> OperationAttempt::reserve_write(InodeId inode_id,
                                             const std::optional<ByteRange>& range) {
  RETURN_IF_ERROR(reserve_pages(inode_id, 0, 0));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  const StoredLengthQuery* lengths = nullptr;
  if (range && state_.has_space_refusal()) {
    ASSIGN_OR_RETURN(lengths, wait_for_stored_lengths(
                                  *inode, {range->begin / kBlockBytes, get_block_count(range->end)},
                                  /*must_be_exact=*/true));
  }
  SpacePlan plan(session_->blocks, *inode, lengths);
  plan.add_announced_write(range);
  const ShardCost need = plan.get_needed_space();
  RETURN_IF_ERROR(wait_for_space({&need, 1}));
  plan.update_pages(session_->grants);
  return {};
}

Result<const StoredLengthQuery*> OperationAttempt::wait_for_stored_lengths(const Inode& inode,
                                                                           const BlockRun& run,
                                                                           bool must_be_exact) {
  std::shared_ptr<StoredLengthQuery>& query = state_.length_query;
  if (query == nullptr || query->get_inode_id() != inode.inode_id ||
      (!query->is_exact(inode) &&
       (must_be_exact || state_.length_query_count < kMaxLengthQueryCount))) {
    ++state_.length_query_count;
    query = std::make_shared<StoredLengthQuery>(inode);
  }
  if (const SharedOutcome request =
          query->continue_query(session_->blocks, session_->requester, inode, run)) {
    if (must_be_exact) {
      keep_lease_until_reply(*session_, inode.inode_id, request);
    }
    return request->error ? tl::unexpected(*request->error) : wait_in_queue(request->waiters);
  }
  return query.get();
}

// The remaining ranges can have any number of uncached blocks, so the removed ones are measured.
Result<uint64_t> OperationAttempt::get_remaining_reservation(const Inode& inode,
                                                             const ByteRange& range) {
  const proto::Status& status = inode.status;
  const BlockSet& ranges = status.reserved_ranges();
  const uint64_t begin_offset = find_block(ranges, range.begin, true);
  if (begin_offset >= range.end || status.has_unpaid_ranges()) {
    return status.reserved_bytes();
  }
  const uint64_t end_offset = std::min(range.end, *ranges.rbegin());
  if (begin_offset == *ranges.begin() && end_offset == *ranges.rbegin()) {
    return 0;
  }
  ASSIGN_OR_RETURN(
      const StoredLengthQuery* const query,
      wait_for_stored_lengths(inode, {begin_offset / kBlockBytes, get_block_count(end_offset)}));
  if (!query->is_exact(inode)) {
    return status.reserved_bytes();
  }
  return status.reserved_bytes() - get_paid_bytes(status, range, [&](uint64_t block_index) {
           return query->get_stored_length(session_->blocks, inode, block_index);
         });
}

// An extension lengthens the last page of the file.
Result<void> OperationAttempt::adjust_page_reservation(Inode& inode, uint64_t size_bytes,
                                                       bool is_truncation) {
  const uint64_t file_bytes = inode.status.size_bytes();
  if (size_bytes < file_bytes && size_bytes % kBlockBytes != 0 &&
      (inode.page_reservation || inode.status.reserved_bytes() != 0) &&
      session_->rights.may_read(inode.access)) {
    // Mutation::resize_file preserves the stored length only of a block that is in memory.
    const BlockRun run{size_bytes / kBlockBytes, get_block_count(size_bytes)};
    return wait_for_blocks(inode, {&run, 1});
  }
  if (!inode.page_reservation || size_bytes <= file_bytes || file_bytes % kBlockBytes == 0) {
    return {};
  }
  SpacePlan plan(session_->blocks, inode);
  plan.add_pages(file_bytes / kBlockBytes, size_bytes);
  ShardCost need = plan.get_needed_space();
  // A truncation blocks the write-back, which must precede the end of the session.
  need.may_overdraw = is_truncation && session_->lease.is_renewal_overdue();
  if (Result<void> result = wait_for_space({&need, 1}, /*may_block_page_release=*/is_truncation);
      !result) {
    // The overdraft covers a store to that page.
    const proto::OverdraftState state = session_->grants.get_overdraft_state(need.shard_id);
    const bool is_covered = result.error().code == std::errc::no_space_on_device &&
                            (state == proto::OVERDRAFT_AVAILABLE || state == proto::OVERDRAFT_LOW);
    return is_covered ? Result<void>() : result;
  }
  plan.update_pages(session_->grants);
  return {};
}

Result<void> OperationAttempt::wait_for_written_blocks(Inode& inode,
                                                       std::span<const BlockRun> runs) {
  Result<void> result = wait_for_blocks(inode, runs);
  if (!result && state_.block_round_count > kMaxOutdatedDownloadCount) {
    for (const SharedOutcome& request : state_.block_requests) {
      keep_lease_until_reply(*session_, inode.inode_id, request);
    }
  }
  return result;
}

Result<uint64_t> OperationAttempt::write_data(InodeId inode_id, uint64_t offset,
                                              std::string_view data, const WriteOptions& options) {
  if (data.size() > kMaxTransferBytes) {
    return make_error(std::errc::invalid_argument, "data has {} bytes, the limit is {}",
                      data.size(), kMaxTransferBytes);
  }
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write(inode_id, options.is_write_back));
  const Inode* cached = session_->cache.find_inode(inode_id);
  // The kernel clears no bit for a store to a mapping, but the servers require it.
  const uint32_t mode_bits_to_clear =
      options.mode_bits_to_clear | (options.is_write_back && cached != nullptr
                                        ? session_->rights.get_foreign_set_id_bits(cached->access)
                                        : 0);
  const bool is_access_changed = has_privileges(cached, mode_bits_to_clear);
  if (options.is_write_back) {
    check.skip_commit_wait();
    check.require_write_back(inode_id, is_access_changed);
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
  // In a cut, a download or a query would complete only after the end of the session.
  const bool avoids_requests = options.is_write_back && session_->lease.is_renewal_overdue();
  absl::InlinedVector<BlockRun, 2> unloaded_runs;
  if ((is_head_kept || is_tail_kept) && session_->rights.may_read(inode->access)) {
    absl::InlinedVector<BlockRun, 2> runs;
    if (is_head_kept) {
      runs.push_back({first_block_index, first_block_index + 1});
    }
    if (is_tail_kept && (runs.empty() || last_block_index != first_block_index)) {
      runs.push_back({last_block_index, last_block_index + 1});
    }
    if (avoids_requests) {
      const absl::InlinedVector<BlockRun, 2> partial_runs = runs;
      runs.clear();
      for (const BlockRun& run : partial_runs) {
        (session_->blocks.has_blocks(*inode, run) ? runs : unloaded_runs).push_back(run);
      }
    }
    RETURN_IF_ERROR(wait_for_written_blocks(*inode, runs));
  }
  // A block that is not loaded counts as empty. That must neither leave the file's reservation
  // unconsumed, nor exceed that of the pages, nor fail a write that needs no space.
  const auto exceeds_grant = [&] {
    SpacePlan plan(session_->blocks, *inode);
    plan.add_write({offset, end_offset});
    return !session_->grants.get_unused_grant(get_shard_id(inode_id))
                .covers(plan.get_charge().space);
  };
  const StoredLengthQuery* lengths = nullptr;
  if (!avoids_requests && (inode->status.reserved_bytes() != 0 || state_.has_space_refusal() ||
                           (options.is_write_back && exceeds_grant()))) {
    ASSIGN_OR_RETURN(lengths,
                     wait_for_stored_lengths(*inode, {first_block_index, last_block_index + 1},
                                             /*must_be_exact=*/state_.has_space_refusal()));
  }
  if (file_bytes / kBlockBytes < first_block_index) {
    RETURN_IF_ERROR(adjust_page_reservation(*inode, end_offset));
  }
  SpacePlan plan(session_->blocks, *inode, lengths);
  plan.add_write({offset, end_offset});
  ShardCost need = plan.get_needed_space();
  need.may_overdraw = options.is_write_back;
  RETURN_IF_ERROR(wait_for_space({&need, 1}, /*may_block_page_release=*/options.is_write_back));
  plan.update_pages(session_->grants);
  const std::array costs = {plan.get_charge()};

  check.record_new_size(*inode, std::max(file_bytes, end_offset));
  Mutation mutation = begin_mutation(check, costs);
  mutation.drop_privileges(*inode, mode_bits_to_clear);
  mutation.write_data(*inode, offset, data);
  plan.update_status();
  for (const BlockRun& run : unloaded_runs) {
    session_->pipeline.seal_epoch();
    session_->blocks.erase_partial_block(inode_id, run.begin);
  }
  return finish_mutation(mutation, offset);
}

Result<void> OperationAttempt::allocate_range(InodeId inode_id, uint64_t offset,
                                              uint64_t size_bytes,
                                              const AllocationOptions& options) {
  if (size_bytes == 0) {
    return make_error(std::errc::invalid_argument, "size_bytes=0 is not a range");
  }
  RETURN_IF_ERROR(check_file_range(offset, size_bytes));
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write(inode_id));
  check.require_object_change(
      inode_id, has_privileges(session_->cache.find_inode(inode_id), options.mode_bits_to_clear));
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  RETURN_IF_ERROR(authorize_write(session_->rights, inode->access, options.mode_bits_to_clear));
  const ByteRange range{offset, offset + size_bytes};

  proto::Status status = inode->status;
  SpacePlan zeroing(session_->blocks, *inode);
  absl::InlinedVector<ByteRange, 2> zeroed_ranges;
  const BlockRun freed = options.is_zeroing ? get_freed_blocks(status, range) : BlockRun{};
  const ByteRange freed_range{freed.begin * kBlockBytes, freed.end * kBlockBytes};
  const bool may_read = session_->rights.may_read(inode->access);
  if (options.is_zeroing) {
    const auto partial_ranges = get_partial_ranges(status, range);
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
        zeroing.add_write(part);
      }
    }
  }
  if (options.is_reserving) {
    ASSIGN_OR_RETURN(
        const StoredLengthQuery* const query,
        wait_for_stored_lengths(*inode, {range.begin / kBlockBytes, get_block_count(range.end)}));
    add_reserved_range(status, range, freed, [&](uint64_t block_index) {
      return query->get_stored_length(session_->blocks, *inode, block_index);
    });
  } else if (freed.begin < freed.end) {
    ASSIGN_OR_RETURN(const uint64_t reserved_bytes, get_remaining_reservation(*inode, freed_range));
    status.set_reserved_bytes(reserved_bytes);
    erase_blocks(*status.mutable_reserved_ranges(), {freed_range.begin, freed_range.end});
  }
  RETURN_IF_ERROR(check_reservation_limits(status));
  if (!options.keeps_size && range.end > status.size_bytes()) {
    RETURN_IF_ERROR(adjust_page_reservation(*inode, range.end));
  }
  const Space reservation = get_reservation_cost(status) - get_reservation_cost(inode->status);
  const std::array<ShardCost, 1> costs = {
      {{get_shard_id(inode_id), zeroing.get_growth() + reservation, reservation.bytes}}};
  RETURN_IF_ERROR(wait_for_space(costs));

  check.record_new_size(*inode, std::max(status.size_bytes(), options.keeps_size ? 0 : range.end));
  Mutation mutation = begin_mutation(check, costs);
  mutation.drop_privileges(*inode, options.mode_bits_to_clear);
  mutation.change_data(*inode);
  for (const ByteRange& part : zeroed_ranges) {
    mutation.write_data(*inode, part.begin, std::string(part.end - part.begin, '\0'));
  }
  if (freed.begin < freed.end) {
    mutation.punch_range(*inode, freed_range);
  }
  if (!options.keeps_size && range.end > status.size_bytes()) {
    mutation.resize_file(*inode, range.end);
  }
  if (options.is_reserving) {
    inode->status.set_reserved_bytes(status.reserved_bytes());
    inode->status.mutable_reserved_ranges()->Swap(status.mutable_reserved_ranges());
    inode->status.set_has_unpaid_ranges(status.has_unpaid_ranges());
  } else {
    limit_reservation(*inode, status.reserved_bytes());
  }
  return finish_mutation(mutation);
}

}  // namespace epochfs::client
