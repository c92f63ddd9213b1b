#include <unistd.h>

#include <algorithm>
#include <string>

#include "base/probe.h"
#include "client/cache/cache_capacity.h"
#include "client/operation/operation_attempt.h"
#include "model/limits.h"
#include "model/name.h"

namespace epochfs::client {
namespace {

Result<void> check_prefetch_size(std::span<const DataRange> ranges, uint64_t limit_bytes) {
  if (ranges.size() > kMaxPrefetchRangeCount) {
    return make_error(std::errc::invalid_argument, "range_count={} exceeds the limit of {}",
                      ranges.size(), kMaxPrefetchRangeCount);
  }
  uint64_t total_bytes = 0;
  for (const DataRange& range : ranges) {
    RETURN_IF_ERROR(check_file_range(range.offset, range.size_bytes));
    total_bytes += range.size_bytes;
    if (total_bytes > limit_bytes) {
      return make_error(std::errc::invalid_argument, "the ranges cover more than {} bytes",
                        limit_bytes);
    }
  }
  return {};
}

// `end_position` is that of the next entry, or lies in a later bucket than the last visited one.
void visit_listed_entries(const EntryTable& entries, uint64_t first_position, uint64_t end_position,
                          const Operation::EntryVisitor& visitor) {
  // Each entry is visited once the position of its successor is known.
  std::optional<EntryView> previous;
  const auto visit_previous = [&](uint64_t next_position) {
    previous->is_last_in_bucket =
        previous->position / kListingBucketSize < next_position / kListingBucketSize;
    previous->is_last_at_position = previous->position != next_position;
    return visitor(*std::exchange(previous, std::nullopt));
  };
  entries.visit_entries(first_position, [&](const EntryTable::Entry& entry) {
    if (entry.position >= end_position || (previous && !visit_previous(entry.position))) {
      return false;
    }
    previous = {entry.name, entry.target.child_id, entry.target.child_type, entry.position};
    return true;
  });
  if (previous) {
    visit_previous(end_position);
  }
}

}  // namespace

uint64_t InodeView::get_link_count() const {
  if (access->type() != proto::FILE_TYPE_DIRECTORY || access->parent_ids().empty()) {
    return static_cast<uint64_t>(access->parent_ids_size());
  }
  return 2 + status->subdirectory_count();
}

uint64_t InodeView::get_size_bytes() const {
  constexpr uint64_t kDirectoryBytes = 4096;
  switch (access->type()) {
    case proto::FILE_TYPE_DIRECTORY:
      return kDirectoryBytes;
    case proto::FILE_TYPE_SYMLINK:
      return access->symlink_target().size();
    default:
      return status->size_bytes();
  }
}

void OperationAttempt::start_active_read(const LeaseCheck& check, InodeId inode_id) {
  const std::optional<TimePoint> miss_time = state_.lease_needs.start_time;
  if (miss_time && state_.block_round_count == 0) {
    const TimePoint now = check.get_start_time();
    session_->recalls.get_active_reads().start_read(inode_id, now - *miss_time, now);
  }
}

Result<InodeView> OperationAttempt::read_attributes(LeaseCheck& check, InodeId inode_id,
                                                    InodeId directory_id,
                                                    bool needs_current_status) {
  const proto::Status* snapshot = check.require_attributes(
      inode_id, directory_id, {needs_current_status, is_status_lease_optional_});
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_inode(inode_id));
  session_->activity.record_read(*inode);
  if (snapshot != nullptr) {
    return InodeView{inode_id, &inode->access, snapshot, /*is_status_leased=*/false};
  }
  if (!is_status_lease_optional_ && !inode->is_directory()) {
    start_active_read(check, inode_id);
  }
  return make_view(*inode);
}

Result<InodeView> OperationAttempt::get_attributes(InodeId inode_id) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  return read_attributes(check, inode_id, 0, /*needs_current_status=*/true);
}

Result<InodeView> OperationAttempt::get_access_attributes(InodeId inode_id) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  return read_attributes(check, inode_id, 0, /*needs_current_status=*/false);
}

Result<const proto::Access*> OperationAttempt::get_access(InodeId inode_id) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  check.require_access(inode_id);
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(const Inode* inode, get_inode(inode_id));
  return &inode->access;
}

Result<void> OperationAttempt::authorize_access(InodeId inode_id, uint32_t mask) {
  ASSIGN_OR_RETURN(const proto::Access* access, get_access(inode_id));
  if (((mask & (R_OK | X_OK)) != 0 && !session_->rights.may_read(*access)) ||
      ((mask & W_OK) != 0 && !session_->rights.may_write(*access))) {
    return make_error(std::errc::permission_denied,
                      "mode={:o} of inode_id={} denies mask={:o} to the credential", access->mode(),
                      inode_id, mask);
  }
  return {};
}

std::optional<InodeView> OperationAttempt::peek_attributes(InodeId inode_id) {
  // After a discard, only a lookup knows whether the name may be answered.
  const bool is_serving =
      session_ != nullptr && session_->lease.is_usable() && !gate_.discarded_changes;
  Inode* inode = is_serving ? session_->cache.find_inode(inode_id) : nullptr;
  if (inode == nullptr || !inode->has_access || !inode->has_status ||
      (inode->is_hot && inode->is_directory()) ||
      session_->pending_mutations.is_blocked({{inode_id, 0}, {inode_id, kFirstEntryPosition}})) {
    return std::nullopt;
  }
  session_->cache.record_use(*inode);
  return make_view(*inode);
}

Result<InodeView> OperationAttempt::look_up_entry(InodeId parent_id, std::string_view name) {
  RETURN_IF_ERROR(validate_name(name));
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  const EntryName entry_name = make_entry_name(name);
  if (gate_.discarded_changes && gate_.discarded_changes->has_entry(parent_id, entry_name)) {
    PROBE("client.lookup_of_discarded_name");
    return gate_.discarded_changes->get_error();
  }
  check.require_entries(parent_id, make_key_range(parent_id, entry_name.position));
  check.require_access(parent_id);
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(const Inode* parent, get_directory(parent_id));
  const InodeId child_id = parent->get_entry(entry_name).child_id;
  if (child_id == 0) {
    // Builds make many failed lookups, so this message is not formatted.
    return tl::unexpected(Error{std::errc::no_such_file_or_directory, "no such entry"});
  }
  session_->record_path(child_id, {parent_id, entry_name.position});
  session_->acquirer.get_prefetcher().record_lookup(parent_id, entry_name, child_id);
  return read_attributes(check, child_id, parent_id, /*needs_current_status=*/false);
}

Result<const ListingSnapshot*> OperationAttempt::wait_for_listing_snapshot(const LeaseCheck& check,
                                                                           Key first_key) {
  LeaseNeeds& needs = state_.lease_needs;
  // A directory has one snapshot at a time, so the parts that an operation needs can replace each
  // other.
  constexpr int kMaxSnapshotCount = 8;
  if (!is_status_lease_optional_ || needs.was_denied ||
      needs.listing_snapshot_count > kMaxSnapshotCount) {
    return nullptr;
  }
  ListingSnapshots& listings = session_->acquirer.get_listings();
  const TimePoint start_time = needs.start_time.value_or(check.get_start_time());
  if (const ListingSnapshot* snapshot =
          listings.find_snapshot(first_key.inode_id, first_key.position, start_time)) {
    return snapshot;
  }
  SharedOutcome request = listings.request_snapshot(first_key.inode_id, first_key.position);
  if (request == nullptr) {
    return nullptr;
  }
  needs.start_time = start_time;
  ++needs.listing_snapshot_count;
  state_.requests.push_back(std::move(request));
  depends_on_other_clients_ = true;
  return wait_for_retry();
}

Result<void> OperationAttempt::list_entries(InodeId directory_id, uint64_t first_position,
                                            const EntryVisitor& visitor) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  const KeyRange remainder =
      make_object_range(directory_id, std::max(first_position, kFirstEntryPosition));
  Key readable_end = remainder.begin;
  session_->cache.get_leases().visit_runs(remainder, [&](const KeyRange& range, LeaseMode mode) {
    if (range.begin == readable_end && is_readable(mode)) {
      readable_end = range.end;
    }
  });
  const uint64_t first_entry_position = remainder.begin.position;
  const uint64_t end_position =
      readable_end == remainder.end
          ? UINT64_MAX
          : readable_end.position - (readable_end.position % kListingBucketSize);
  Inode* const cached = session_->cache.find_inode(directory_id);
  bool is_leased = end_position == UINT64_MAX;
  if (cached != nullptr) {
    cached->entries.visit_entries(first_entry_position, [&](const EntryTable::Entry& entry) {
      is_leased = entry.position < end_position;
      return false;
    });
  }
  const ListingSnapshot* snapshot = nullptr;
  if (!is_leased) {
    ASSIGN_OR_RETURN(snapshot, wait_for_listing_snapshot(check, remainder.begin));
  }
  has_listed_snapshot_ = snapshot != nullptr;
  if (end_position == UINT64_MAX || (!is_leased && snapshot == nullptr)) {
    check.require_entries(directory_id, remainder);
  }
  check.require_committed(remainder);
  check.require_access(directory_id);
  RETURN_IF_ERROR(wait_for_leases(check));

  if (const Result<Inode*> directory = get_directory(directory_id); !directory) {
    // A removed directory is empty.
    return directory.error().code == std::errc::no_such_file_or_directory
               ? Result<void>()
               : tl::unexpected(directory.error());
  }
  session_->activity.record_read(*cached);
  const EntryVisitor visit_entry = [&](const EntryView& entry) {
    session_->record_path(entry.child_id, {directory_id, entry.position});
    return visitor(entry);
  };
  if (snapshot != nullptr) {
    visit_listed_entries(snapshot->entries, first_entry_position, snapshot->end_position,
                         visit_entry);
    return {};
  }
  if (first_entry_position == kFirstEntryPosition) {
    session_->acquirer.get_listings().record_leased_listing(directory_id);
  }
  session_->acquirer.get_prefetcher().record_listing(*cached, first_entry_position);
  visit_listed_entries(cached->entries, first_entry_position, end_position, visit_entry);
  return {};
}

Result<std::string> OperationAttempt::read_data(InodeId inode_id, uint64_t offset,
                                                uint64_t size_bytes) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  check.require_data(inode_id);
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_regular_file(inode_id));
  if (!session_->rights.may_read(inode->access)) {
    // Its cached blocks hold only this client's own writes.
    return make_error(std::errc::permission_denied, "the credential may not read inode_id={}",
                      inode_id);
  }
  start_active_read(check, inode_id);
  const uint64_t file_bytes = inode->status.size_bytes();
  if (offset >= file_bytes || size_bytes == 0) {
    return std::string();
  }
  size_bytes = std::min(size_bytes, file_bytes - offset);
  if (size_bytes > kMaxTransferBytes) {
    return make_error(std::errc::invalid_argument, "size_bytes={} exceeds the limit of {}",
                      size_bytes, kMaxTransferBytes);
  }
  const uint64_t end_offset = offset + size_bytes;
  const bool is_first_round = state_.block_round_count == 0;
  const BlockRun run{offset / kBlockBytes, get_block_count(end_offset)};
  Result<void> loaded = wait_for_blocks(*inode, {&run, 1});
  session_->recalls.get_active_reads().continue_read(inode_id, !loaded, check.get_start_time());
  if (!loaded) {
    if (is_first_round && !session_->blocks.has_blocks(*inode, run)) {
      session_->read_ahead.record_miss(*inode, offset, size_bytes);
    }
    return tl::unexpected(std::move(loaded.error()));
  }

  std::string data;
  data.reserve(size_bytes);
  for (uint64_t position = offset; position < end_offset; position = offset + data.size()) {
    const uint64_t block_offset = position % kBlockBytes;
    const uint64_t length_bytes = std::min(kBlockBytes - block_offset, end_offset - position);
    const std::string_view block = session_->blocks.get_data(*inode, position / kBlockBytes);
    data.append(block.substr(std::min<uint64_t>(block_offset, block.size()), length_bytes));
    data.resize(position - offset + length_bytes);
  }
  session_->activity.record_read(*inode);
  session_->read_ahead.record_read(*inode, offset, size_bytes);
  return data;
}

Result<std::vector<uint64_t>> OperationAttempt::list_stored_blocks(InodeId inode_id,
                                                                   uint64_t first_index,
                                                                   uint32_t block_count) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  check.require_data(inode_id);
  RETURN_IF_ERROR(wait_for_leases(check));
  RETURN_IF_ERROR(get_regular_file(inode_id));
  SharedOutcome& outcome = state_.block_list_request;
  if (outcome == nullptr) {
    proto::ShardRequest request;
    // The keys replace the data in the reply.
    request.mutable_read_blocks()->set_format(proto::BLOCK_FORMAT_CACHE_KEYS);
    proto::BlockRange& range = *request.mutable_read_blocks()->add_ranges();
    range.set_inode_id(inode_id);
    range.set_first_block_index(first_index);
    range.set_block_count(block_count);
    state_.stored_block_indexes = std::make_shared<std::optional<std::vector<uint64_t>>>();
    outcome = session_->requester.send_request(
        std::move(request), {.shard_id = get_shard_id(inode_id)},
        [result = state_.stored_block_indexes](const Result<proto::ShardReply>& reply) {
          if (reply && reply->has_read_blocks() &&
              reply->read_blocks().unleased_inode_ids().empty()) {
            std::vector<uint64_t>& indexes = result->emplace();
            for (const proto::Block& block : reply->read_blocks().blocks()) {
              indexes.push_back(block.block_index());
            }
          }
        });
  }
  if (outcome->error) {
    return tl::unexpected(*outcome->error);
  }
  if (!outcome->is_finished()) {
    return wait_in_queue(outcome->waiters);
  }
  const std::optional<std::vector<uint64_t>>& indexes = *state_.stored_block_indexes;
  if (!indexes) {
    return make_error(std::errc::no_lock_available, "the lease on inode_id={} was lost", inode_id);
  }
  return *indexes;
}

Result<CacheCapacity> OperationAttempt::prefetch_data(std::span<const DataRange> ranges) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_read());
  CacheCapacity capacity = get_cache_capacity(session_->context);
  capacity.loss_count = session_->fetcher.get_disk_loss_count();
  capacity.evicted_bytes = session_->memory.get_evicted_bytes();
  capacity.lease_request_count = session_->context.counters.lease_request_count;
  if (state_.block_round_count == 0 && !ranges.empty()) {
    RETURN_IF_ERROR(check_prefetch_size(ranges, capacity.prefetch_bytes));
    if (session_->fetcher.get_unused_budget_bytes() == 0) {
      return wait_in_queue(conditions_.prefetch_budget);
    }
    for (const DataRange& range : ranges) {
      check.require_data(range.inode_id);
    }
    RETURN_IF_ERROR(wait_for_leases(check));
    ++state_.block_round_count;
    request_ranges(ranges);
  }
  RETURN_IF_ERROR(state_.check_block_requests());
  if (request_error_ || !std::ranges::all_of(state_.block_requests, &RequestOutcome::is_finished)) {
    return wait_for_retry();
  }
  return capacity;
}

void OperationAttempt::request_ranges(std::span<const DataRange> ranges) {
  BlockFetcher::RequestBuilder builder(session_->fetcher, /*is_prefetch=*/true);
  for (const DataRange& range : ranges) {
    if (const Result<Inode*> file = get_regular_file(range.inode_id);
        file && session_->rights.may_read((*file)->access)) {
      session_->fetcher.copy_blocks_to_disk(
          **file, {range.offset / kBlockBytes, get_block_count(range.offset + range.size_bytes)},
          state_.block_requests);
      builder.add_missing_blocks(**file, range.offset / kBlockBytes,
                                 range.offset + range.size_bytes);
    }
  }
  builder.send_requests();
  for (const DataRange& range : ranges) {
    session_->fetcher.collect_requests(
        range.inode_id,
        {range.offset / kBlockBytes, get_block_count(range.offset + range.size_bytes)},
        state_.block_requests);
  }
}

Result<SpaceUsage> OperationAttempt::get_space_usage() {
  RETURN_IF_ERROR(begin_read());
  if (const std::optional<SpaceUsage> usage = session_->usage.find_recent_usage()) {
    return *usage;
  }
  if (!state_.usage_request) {
    state_.usage_request = session_->usage.request_usage();
  }
  const RequestOutcome& outcome = *state_.usage_request;
  if (!outcome.is_finished()) {
    return wait_for_retry();
  }
  if (outcome.error) {
    return tl::unexpected(*outcome.error);
  }
  return session_->usage.get_usage();
}

}  // namespace epochfs::client
