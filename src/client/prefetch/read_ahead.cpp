#include "client/prefetch/read_ahead.h"

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "base/probe.h"
#include "client/prefetch/tree_walk.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

// Within a file.
constexpr uint64_t kMinFileWindowBytes = 256 * kKiB;
constexpr uint64_t kFileWindowGrowthFactor = 4;
constexpr uint64_t kFileStepBytes = 2 * kMiB;
// The kernel issues its read-ahead concurrently, so sequential reads arrive slightly reordered.
constexpr uint64_t kReorderBytes = 2 * kMiB;

// Across files. The amount per miss doubles with each miss in the scope.
constexpr uint64_t kBaseMissBytes = 256 * kKiB;
constexpr uint64_t kMaxMissBytes = 4 * kMiB;
constexpr uint32_t kMaxDoublingCount = 20;
constexpr uint64_t kFilePrefixBytes = 512 * kKiB;

// Misses on one stem in this many directories fetch its files throughout the scope.
constexpr uint32_t kStemDirectoryCount = 2;
constexpr uint64_t kBaseStemBytes = 256 * kKiB;

// A scan reads at least this fraction of the recently prefetched bytes.
constexpr uint64_t kScanUseDivisor = 2;
constexpr uint64_t kMinScanBytes = 2 * kMiB;
constexpr uint64_t kScanHistoryBytes = kGiB;
constexpr uint64_t kScannedFilePrefixBytes = 8 * kMiB;
constexpr uint64_t kRefillsPerBudget = 8;
constexpr uint64_t kMaxScanWindowBytes = 256 * kMiB;

// `Kconfig.debug` has the stem `Kconfig`.
std::string_view get_stem(std::string_view name) { return name.substr(0, name.find('.', 1)); }

}  // namespace

void ReadAhead::record_miss(Inode& inode, uint64_t offset, uint64_t size_bytes) {
  // A program that follows a growing file will read all that was appended.
  if (const SequentialRun* run = runs_.find_value(inode.inode_id);
      run != nullptr && run->is_at_end && offset <= run->end_offset &&
      run->end_offset < offset + size_bytes) {
    PROBE("client.appended_data_prefetched");
    fetch_within_file(inode, offset + size_bytes, kMaxMissBytes);
  }
  if (offset != 0) {
    return;
  }
  fetch_within_file(inode, size_bytes, kMinFileWindowBytes);
  if (was_read(inode.inode_id) && !fetcher_.has_block(inode, 0)) {
    PROBE("client.read_pass_repeated");
    read_ids_.clear_values();
  }
  const std::optional<MissScope> scope = misses_.record_miss(inode.get_parent_id(), inode.inode_id);
  if (!scope) {
    return;
  }
  scan_.scope_id = scope->directory_id;
  if (is_scanning()) {
    // The program's order differs from that of the walk, so more must be ready for it.
    const uint64_t max_bytes = std::min(kMaxScanWindowBytes, capacity_.data_bytes / 3);
    scan_.window_bytes =
        std::min(2 * std::max(scan_.window_bytes, capacity_.prefetch_bytes / 2), max_bytes);
    fetch_neighbors(inode, {.fetch_limit_bytes = capacity_.prefetch_bytes});
  } else if (!fetch_files_with_same_stem(inode, scope->directory_id)) {
    scan_.window_bytes = 0;
    fetch_neighbors(inode, {.fetch_limit_bytes = std::min(
                                kBaseMissBytes << std::min(scope->miss_count, kMaxDoublingCount),
                                kMaxMissBytes)});
  }
}

void ReadAhead::record_read(Inode& inode, uint64_t offset, uint64_t size_bytes) {
  if (!was_read(inode.inode_id)) {
    record_first_read(inode);
  }
  if (inode.status.size_bytes() <= kMinFileWindowBytes) {
    return;
  }
  SequentialRun& run = runs_.get_or_add_value(inode.inode_id);
  const uint64_t previous_offset = run.end_offset;
  run.is_at_end = std::max(previous_offset, offset + size_bytes) == inode.status.size_bytes();
  if (offset > previous_offset + kReorderBytes || offset + kReorderBytes < previous_offset) {
    run.end_offset = offset + size_bytes;
    run.size_bytes = 0;
    return;
  }
  run.end_offset = std::max(previous_offset, offset + size_bytes);
  const uint64_t previous_bytes = run.size_bytes;
  run.size_bytes += size_bytes;
  // Extend the window in steps, so that requests are large and the scan for gaps is rare.
  const uint64_t step_bytes =
      previous_bytes < kFileStepBytes ? kMinFileWindowBytes : kFileStepBytes;
  if (previous_bytes / step_bytes != run.size_bytes / step_bytes) {
    fetch_within_file(inode, run.end_offset, run.size_bytes * kFileWindowGrowthFactor);
  }
}

void ReadAhead::record_first_read(Inode& inode) {
  bool is_in_scope = false;
  for (Inode* current = &inode; current != nullptr && !is_in_scope;
       current = cache_.find_inode(current->get_parent_id())) {
    read_ids_.get_or_add_value(current->inode_id / kIdsPerBitSet)
        .set(current->inode_id % kIdsPerBitSet);
    is_in_scope = current->inode_id == scan_.scope_id;
  }
  const uint64_t total_used_bytes = context_.counters.prefetch.used_data_bytes;
  const uint64_t used_bytes =
      total_used_bytes - std::exchange(counted_used_bytes_, total_used_bytes);
  if (!is_in_scope) {
    return;
  }
  scan_.used_bytes = std::min(scan_.used_bytes + used_bytes, scan_.fetched_bytes);
  scan_.bytes_since_refill += used_bytes;
  if (is_scanning() && scan_.bytes_since_refill >= capacity_.prefetch_bytes / kRefillsPerBudget) {
    fetch_neighbors(inode,
                    {.fetch_limit_bytes = capacity_.prefetch_bytes, .is_continuation = true});
  }
}

void ReadAhead::fetch_within_file(Inode& inode, uint64_t offset, uint64_t size_bytes) {
  if (fetcher_.get_unused_budget_bytes() == 0) {
    return;
  }
  BlockFetcher::RequestBuilder builder(fetcher_, /*is_prefetch=*/true);
  builder.add_missing_blocks(inode, offset / kBlockBytes,
                             offset + std::min(size_bytes, capacity_.prefetch_bytes));
  builder.send_requests();
}

// Build systems read one file per directory, one after another: Makefile, Kconfig, package.json.
bool ReadAhead::fetch_files_with_same_stem(const Inode& inode, InodeId scope_id) {
  const InodeId directory_id = inode.get_parent_id();
  const Inode* directory = cache_.find_inode(directory_id);
  const std::optional<EntryTable::Entry> missed =
      directory == nullptr ? std::nullopt : directory->entries.find_child(inode.inode_id);
  if (!missed) {
    return false;
  }
  const std::string_view stem = get_stem(missed->name);
  StemHistory& history = stems_.get_or_add_value(std::string(stem));
  history.directory_count +=
      std::exchange(history.last_directory_id, directory_id) != directory_id ? 1 : 0;
  if (history.directory_count < kStemDirectoryCount) {
    return false;
  }
  const uint64_t limit_bytes =
      std::min(kBaseStemBytes << std::min(history.directory_count, kMaxDoublingCount),
               fetcher_.get_unused_budget_bytes());
  BlockFetcher::RequestBuilder builder(fetcher_, /*is_prefetch=*/true);
  walk_outward(cache_, {directory_id, scope_id}, [&](const EntryTable::Entry& entry) {
    if (builder.get_total_bytes() >= limit_bytes) {
      return WalkAction::kStop;
    }
    if (entry.name.starts_with(stem) && get_stem(entry.name).size() == stem.size()) {
      if (const Inode* file = find_unread_file(entry.target)) {
        builder.add_missing_blocks(*file, 0, kFilePrefixBytes);
      }
    }
    return WalkAction::kDescend;
  });
  builder.send_requests();
  return builder.get_total_bytes() > 0;
}

void ReadAhead::fetch_neighbors(const Inode& inode, const NeighborOptions& options) {
  const uint64_t budget_bytes = capacity_.prefetch_bytes;
  const uint64_t limit_bytes =
      std::min(options.fetch_limit_bytes, fetcher_.get_unused_budget_bytes());
  const uint64_t prefix_bytes =
      std::min(is_scanning() ? kScannedFilePrefixBytes : kFilePrefixBytes, budget_bytes / 2);
  const uint64_t window_bytes =
      options.is_continuation ? std::max(scan_.window_bytes, budget_bytes) : UINT64_MAX;
  uint64_t unread_bytes = 0;
  BlockFetcher::RequestBuilder builder(fetcher_, /*is_prefetch=*/true);
  walk_outward(cache_, {inode.get_parent_id(), scan_.scope_id},
               [&](const EntryTable::Entry& entry) {
                 if (builder.get_total_bytes() >= limit_bytes || unread_bytes >= window_bytes) {
                   return WalkAction::kStop;
                 }
                 if (const Inode* file = find_unread_file(entry.target)) {
                   builder.add_missing_blocks(*file, 0, prefix_bytes);
                   unread_bytes += std::min(file->status.size_bytes(), prefix_bytes);
                 } else if (options.is_continuation && was_read(entry.target.child_id)) {
                   return WalkAction::kSkip;
                 }
                 return WalkAction::kDescend;
               });
  builder.send_requests();

  scan_.bytes_since_refill = 0;
  scan_.fetched_bytes += builder.get_total_bytes();
  if (scan_.fetched_bytes > kScanHistoryBytes) {
    scan_.fetched_bytes /= 2;
    scan_.used_bytes /= 2;
  }
}

bool ReadAhead::is_scanning() const {
  return scan_.used_bytes >= kMinScanBytes &&
         scan_.used_bytes * kScanUseDivisor >= scan_.fetched_bytes;
}

bool ReadAhead::was_read(InodeId inode_id) const {
  const auto* bits = read_ids_.find_value(inode_id / kIdsPerBitSet);
  return bits != nullptr && bits->test(inode_id % kIdsPerBitSet);
}

const Inode* ReadAhead::find_unread_file(const EntryTarget& target) const {
  const Inode* file =
      target.child_type == proto::FILE_TYPE_REGULAR ? cache_.peek_inode(target.child_id) : nullptr;
  const bool is_unread = file != nullptr && file->has_status && !was_read(file->inode_id) &&
                         file->last_change_sequence <= pipeline_.get_committed_sequence();
  return is_unread ? file : nullptr;
}

}  // namespace epochfs::client
