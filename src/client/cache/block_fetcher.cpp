#include "client/cache/block_fetcher.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "client/cache/tree_walk.h"
#include "model/block_set.h"
#include "model/limits.h"

namespace epochfs {
namespace {

constexpr uint64_t kReadAheadRequestBytes = 2 * kMiB;
constexpr uint64_t kMaxReadAheadBytes = 32 * kMiB;
constexpr uint64_t kMinFileWindowBytes = 256 * kKiB;
constexpr uint64_t kFileWindowGrowthFactor = 4;
// How much of each file a subtree read-ahead fetches.
constexpr uint64_t kFilePrefixBytes = 512 * kKiB;
// The same during a scan: at least this fraction of the recently prefetched bytes was read.
constexpr uint64_t kScannedFilePrefixBytes = 8 * kMiB;
constexpr uint64_t kScanUseDivisor = 3;
constexpr uint64_t kMinScanBytes = 4 * kMiB;
constexpr uint64_t kScanHistoryBytes = 256 * kMiB;
constexpr uint64_t kMinSubtreeWindowBytes = 64 * kKiB;
constexpr uint32_t kMaxSubtreeDoublingCount = 8;
// A request may name at most kMaxReadBytes of blocks, however short they are.
constexpr uint64_t kMaxRequestBlockCount = kMaxReadBytes / kBlockBytes;

KeyRange make_block_range(InodeId inode_id, uint64_t first_block_index, uint64_t end_block_index) {
  return {{inode_id, first_block_index}, {inode_id, end_block_index}};
}

}  // namespace

// Groups blocks into requests, by shard and size.
class BlockFetcher::RequestBuilder {
 public:
  RequestBuilder(BlockFetcher& fetcher, bool is_read_ahead)
      : fetcher_(fetcher), is_read_ahead_(is_read_ahead) {}

  void add_block(const Inode& inode, uint64_t block_index) {
    auto& [request, block_count] = requests_[get_shard_id(inode.inode_id)];
    if (request.spans.empty() || request.spans.back().inode_id != inode.inode_id ||
        request.spans.back().end_block_index != block_index) {
      request.spans.push_back({inode.inode_id, block_index, block_index, inode.data_generation});
    }
    ++request.spans.back().end_block_index;
    request.is_read_ahead = is_read_ahead_;
    request.after_sequence = std::max(request.after_sequence, inode.refetch_sequence);
    const uint64_t size_bytes =
        std::min(kBlockBytes, inode.fetchable_bytes - (block_index * kBlockBytes));
    request.size_bytes += size_bytes;
    total_bytes_ += size_bytes;
    if (++block_count == kMaxRequestBlockCount ||
        request.size_bytes >= (is_read_ahead_ ? kReadAheadRequestBytes : kMaxReadBytes)) {
      fetcher_.send_request(std::exchange(request, {}));
      block_count = 0;
    }
  }

  // Adds the blocks before `end_offset` that are neither cached nor in flight.
  void add_missing_blocks(const Inode& inode, uint64_t first_block_index, uint64_t end_offset) {
    const uint64_t end_block_index = get_block_count(std::min(end_offset, inode.fetchable_bytes));
    for (uint64_t block_index = first_block_index; block_index < end_block_index; ++block_index) {
      if (!fetcher_.blocks_.has_block(inode, block_index) &&
          !fetcher_.is_in_flight(inode.inode_id, block_index)) {
        add_block(inode, block_index);
      }
    }
  }

  void send_requests() {
    for (const auto& [shard_id, pending] : requests_) {
      if (!pending.first.spans.empty()) {
        fetcher_.send_request(pending.first);
      }
    }
  }

  [[nodiscard]] uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  BlockFetcher& fetcher_;
  bool is_read_ahead_;
  absl::btree_map<ShardId, std::pair<Request, uint64_t>> requests_;  // With their block counts.
  uint64_t total_bytes_ = 0;
};

std::vector<SharedOutcome> BlockFetcher::fetch_blocks(Inode& inode, std::span<const BlockRun> runs,
                                                      bool includes_cached) {
  const uint64_t fetchable_block_count = get_block_count(inode.fetchable_bytes);
  RequestBuilder builder(*this, /*is_read_ahead=*/false);
  for (const BlockRun& run : runs) {
    const uint64_t end_block_index = std::min(run.end, fetchable_block_count);
    if (includes_cached) {
      for (uint64_t block_index = run.begin; block_index < end_block_index; ++block_index) {
        builder.add_block(inode, block_index);
      }
    } else {
      builder.add_missing_blocks(inode, run.begin, end_block_index * kBlockBytes);
    }
  }
  builder.send_requests();

  std::vector<SharedOutcome> outcomes;
  for (const BlockRun& run : runs) {
    requests_.visit_runs(
        make_block_range(inode.inode_id, run.begin, std::min(run.end, fetchable_block_count)),
        [&](const KeyRange&, const SharedOutcome& outcome) {
          if (outcome) {
            outcomes.push_back(outcome);
          }
        });
  }
  return outcomes;
}

void BlockFetcher::record_read_miss(Inode& inode, uint64_t offset, uint64_t size_bytes) {
  if (offset == 0) {
    read_ahead_in_file(inode, size_bytes, kMinFileWindowBytes);
    read_ahead_in_subtree(inode);
  }
}

void BlockFetcher::record_read(Inode& inode, uint64_t offset, uint64_t size_bytes) {
  // The kernel issues its read-ahead concurrently, so sequential reads arrive slightly reordered.
  constexpr uint64_t kReorderBytes = 2 * kMiB;
  const uint64_t previous_offset = inode.sequential_read_offset;
  if (previous_offset == 0 && inode.last_change_sequence == 0) {
    record_first_read(inode);
  }
  if (offset > previous_offset + kReorderBytes || offset + kReorderBytes < previous_offset) {
    inode.sequential_read_offset = offset + size_bytes;
    inode.sequential_read_bytes = 0;
    return;
  }
  inode.sequential_read_offset = std::max(previous_offset, offset + size_bytes);
  const uint64_t previous_bytes = inode.sequential_read_bytes;
  inode.sequential_read_bytes += size_bytes;
  // Extend the window in steps, so that requests are large and the scan for gaps is rare.
  const uint64_t step_bytes =
      previous_bytes < kReadAheadRequestBytes ? kMinFileWindowBytes : kReadAheadRequestBytes;
  if (previous_bytes / step_bytes != inode.sequential_read_bytes / step_bytes) {
    read_ahead_in_file(
        inode, inode.sequential_read_offset,
        std::min(inode.sequential_read_bytes, kMaxReadAheadBytes) * kFileWindowGrowthFactor);
  }
}

// A scan of a tree uses most of what is fetched for it, so the read-ahead continues without a miss.
void BlockFetcher::record_first_read(const Inode& inode) {
  const uint64_t size_bytes = std::min(inode.fetchable_bytes, kScannedFilePrefixBytes);
  scan_.used_bytes += size_bytes;
  scan_.used_bytes_in_window += size_bytes;
  if (is_scanning() && scan_.used_bytes_in_window >= scan_.window_bytes / 2) {
    read_ahead_in_subtree(inode);
  }
}

bool BlockFetcher::is_scanning() const {
  return scan_.fetched_bytes >= kMinScanBytes &&
         scan_.used_bytes * kScanUseDivisor >= scan_.fetched_bytes;
}

void BlockFetcher::read_ahead_in_file(Inode& inode, uint64_t offset, uint64_t size_bytes) {
  if (in_flight_bytes_ >= get_read_ahead_budget_bytes()) {
    return;
  }
  RequestBuilder builder(*this, /*is_read_ahead=*/true);
  builder.add_missing_blocks(inode, offset / kBlockBytes,
                             offset + std::min(size_bytes, get_read_ahead_budget_bytes()));
  builder.send_requests();
}

void BlockFetcher::read_ahead_in_subtree(const Inode& inode) {
  const InodeId directory_id = inode.get_parent_id();
  const std::optional<MissScope> scope =
      misses_.record_miss(directory_id, inode.inode_id, context_.runtime.get_time());
  if (!scope) {
    return;
  }
  const uint64_t window_bytes =
      std::min(kMinSubtreeWindowBytes << std::min(scope->miss_count, kMaxSubtreeDoublingCount),
               get_read_ahead_budget_bytes());
  if (in_flight_bytes_ > window_bytes / 2) {
    return;
  }
  const uint64_t prefix_bytes =
      is_scanning() ? std::min(kScannedFilePrefixBytes, window_bytes) : kFilePrefixBytes;
  RequestBuilder builder(*this, /*is_read_ahead=*/true);
  walk_outward(cache_, {directory_id, scope->directory_id}, [&](const EntryTable::Entry& entry) {
    const EntryTarget& target = entry.target;
    const Inode* file = target.child_type == proto::FILE_TYPE_REGULAR
                            ? cache_.find_inode(target.child_id)
                            : nullptr;
    // A file that was read or written here is probably in the kernel's page cache.
    if (file != nullptr && file->has_status && file->sequential_read_offset == 0 &&
        file->last_change_sequence == 0) {
      builder.add_missing_blocks(*file, 0, prefix_bytes);
    }
    return builder.get_total_bytes() < window_bytes ? WalkAction::kDescend : WalkAction::kStop;
  });
  builder.send_requests();

  scan_.window_bytes = window_bytes;
  scan_.used_bytes_in_window = 0;
  scan_.fetched_bytes += builder.get_total_bytes();
  scan_.used_bytes = std::min(scan_.used_bytes, scan_.fetched_bytes);
  if (scan_.fetched_bytes > kScanHistoryBytes) {
    scan_.fetched_bytes /= 2;
    scan_.used_bytes /= 2;
  }
}

uint64_t BlockFetcher::get_read_ahead_budget_bytes() const {
  return std::min(kMaxReadAheadBytes, context_.get_data_limit_bytes() / 3);
}

bool BlockFetcher::is_in_flight(InodeId inode_id, uint64_t block_index) const {
  return requests_.get_value({inode_id, block_index}) != nullptr;
}

SharedOutcome BlockFetcher::send_request(Request request) {
  ++context_.counters.block_request_count;
  in_flight_bytes_ += request.size_bytes;
  proto::ShardRequest message;
  for (Span& span : request.spans) {
    span.fetch_generation =
        blocks_.begin_fetch(span.inode_id, {span.first_block_index, span.end_block_index});
    proto::BlockRange& range = *message.mutable_read_blocks()->add_ranges();
    range.set_inode_id(span.inode_id);
    range.set_first_block_index(span.first_block_index);
    range.set_block_count(static_cast<uint32_t>(span.end_block_index - span.first_block_index));
  }
  SharedOutcome outcome = requester_.send_request(
      std::move(message),
      {.shard_id = get_shard_id(request.spans.front().inode_id),
       .after_sequence = request.after_sequence,
       .channel = Channel::kBulk,
       .expected_reply_bytes = request.size_bytes},
      [this, request](Result<proto::ShardReply> reply) {
        in_flight_bytes_ -= request.size_bytes;
        for (const Span& span : request.spans) {
          requests_.update_runs(
              make_block_range(span.inode_id, span.first_block_index, span.end_block_index),
              [](const KeyRange&, SharedOutcome& outcome) {
                if (outcome && outcome->is_finished) {
                  outcome.reset();
                }
              });
        }
        receive_reply(request,
                      reply && reply->has_read_blocks() ? reply->mutable_read_blocks() : nullptr);
      });
  for (const Span& span : request.spans) {
    requests_.assign_value(
        make_block_range(span.inode_id, span.first_block_index, span.end_block_index), outcome);
  }
  return outcome;
}

void BlockFetcher::receive_reply(const Request& request, proto::ReadBlocksReply* reply) {
  absl::btree_map<Key, std::string> data_by_block;
  if (reply != nullptr) {
    for (proto::Block& block : *reply->mutable_blocks()) {
      data_by_block[{block.inode_id(), block.block_index()}] = std::move(*block.mutable_data());
    }
  }
  for (const Span& span : request.spans) {
    Inode* inode = cache_.find_inode(span.inode_id);
    const bool is_span_current =
        reply != nullptr && inode != nullptr && inode->has_status &&
        inode->data_generation == span.data_generation &&
        std::ranges::count(reply->unleased_inode_ids(), span.inode_id) == 0;
    for (uint64_t index = span.first_block_index; index < span.end_block_index; ++index) {
      if (blocks_.end_fetch(span.inode_id, index, span.fetch_generation) && is_span_current) {
        blocks_.insert_block(*inode, index, std::move(data_by_block[Key{span.inode_id, index}]),
                             request.is_read_ahead);
      }
    }
  }
}

}  // namespace epochfs
