#include "client/cache/block_fetcher.h"

#include <algorithm>
#include <utility>

#include "client/cache/cache_capacity.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

constexpr uint64_t kPrefetchRequestBytes = 2 * kMiB;
// A request may name at most kMaxReadBytes of blocks, however short they are.
constexpr uint64_t kMaxRequestBlockCount = kMaxReadBytes / kBlockBytes;
// Up to this much of the data that operations wait for bypasses the prefetches on the bulk
// connections. More would delay renewals and recalls on a slow link.
constexpr uint64_t kMaxControlBytes = 256 * kKiB;

KeyRange make_block_range(InodeId inode_id, uint64_t first_block_index, uint64_t end_block_index) {
  return {{inode_id, first_block_index}, {inode_id, end_block_index}};
}

}  // namespace

void BlockFetcher::RequestBuilder::add_block(const Inode& inode, uint64_t block_index) {
  Request& request = requests_[get_shard_id(inode.inode_id)];
  if (request.spans.empty() || request.spans.back().inode_id != inode.inode_id ||
      request.spans.back().end_block_index != block_index) {
    request.spans.push_back({inode.inode_id, block_index, block_index, inode.data_generation});
  }
  ++request.spans.back().end_block_index;
  request.is_prefetch = is_prefetch_;
  request.after_sequence = std::max(request.after_sequence, inode.refetch_sequence);
  const uint64_t size_bytes =
      std::min(kBlockBytes, inode.fetchable_bytes - (block_index * kBlockBytes));
  request.size_bytes += size_bytes;
  total_bytes_ += size_bytes;
  if (++request.block_count == kMaxRequestBlockCount ||
      (is_prefetch_ && request.size_bytes >= kPrefetchRequestBytes)) {
    fetcher_.send_request(std::exchange(request, {}));
  }
}

void BlockFetcher::RequestBuilder::add_missing_blocks(const Inode& inode,
                                                      uint64_t first_block_index,
                                                      uint64_t end_offset) {
  const uint64_t end_block_index = get_block_count(std::min(end_offset, inode.fetchable_bytes));
  for (uint64_t block_index = first_block_index; block_index < end_block_index; ++block_index) {
    if (!fetcher_.blocks_.has_block(inode, block_index) &&
        !fetcher_.is_in_flight(inode.inode_id, block_index)) {
      add_block(inode, block_index);
    }
  }
}

void BlockFetcher::RequestBuilder::send_requests() {
  for (auto& [shard_id, request] : requests_) {
    if (!request.spans.empty()) {
      fetcher_.send_request(std::move(request));
    }
  }
}

std::vector<SharedOutcome> BlockFetcher::fetch_blocks(Inode& inode, std::span<const BlockRun> runs,
                                                      bool includes_cached) {
  const uint64_t fetchable_block_count = get_block_count(inode.fetchable_bytes);
  RequestBuilder builder(*this, /*is_prefetch=*/false);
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
    collect_requests(inode.inode_id, {run.begin, std::min(run.end, fetchable_block_count)},
                     outcomes);
  }
  return outcomes;
}

void BlockFetcher::collect_requests(InodeId inode_id, const BlockRun& run,
                                    std::vector<SharedOutcome>& outcomes) const {
  requests_.visit_runs(make_block_range(inode_id, run.begin, run.end),
                       [&](const KeyRange&, const SharedOutcome& outcome) {
                         if (outcome && (outcomes.empty() || outcomes.back() != outcome)) {
                           outcomes.push_back(outcome);
                         }
                       });
}

uint64_t BlockFetcher::get_unused_budget_bytes() const {
  const uint64_t budget_bytes = get_cache_capacity(context_).prefetch_bytes;
  return budget_bytes - std::min(budget_bytes, in_flight_bytes_);
}

bool BlockFetcher::is_in_flight(InodeId inode_id, uint64_t block_index) const {
  return requests_.get_value({inode_id, block_index}) != nullptr;
}

void BlockFetcher::send_request(Request request) {
  ++context_.counters.block_request_count;
  in_flight_bytes_ += request.size_bytes;
  const bool is_urgent =
      !request.is_prefetch && control_bytes_ + request.size_bytes <= kMaxControlBytes;
  const uint64_t control_bytes = is_urgent ? request.size_bytes : 0;
  control_bytes_ += control_bytes;
  proto::ShardRequest message;
  for (Span& span : request.spans) {
    span.fetch_generation =
        blocks_.begin_fetch(span.inode_id, {span.first_block_index, span.end_block_index});
    proto::BlockRange& range = *message.mutable_read_blocks()->add_ranges();
    range.set_inode_id(span.inode_id);
    range.set_first_block_index(span.first_block_index);
    range.set_block_count(static_cast<uint32_t>(span.end_block_index - span.first_block_index));
  }
  const SharedOutcome outcome = requester_.send_request(
      std::move(message),
      {.shard_id = get_shard_id(request.spans.front().inode_id),
       .after_sequence = request.after_sequence,
       .channel = is_urgent ? Channel::kControl : Channel::kBulk,
       .expected_reply_bytes = request.size_bytes},
      [this, request, control_bytes](Result<proto::ShardReply> reply) {
        in_flight_bytes_ -= request.size_bytes;
        control_bytes_ -= control_bytes;
        for (const Span& span : request.spans) {
          requests_.update_runs(
              make_block_range(span.inode_id, span.first_block_index, span.end_block_index),
              [](const KeyRange&, SharedOutcome& outcome) {
                if (outcome && outcome->is_finished()) {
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
                             request.is_prefetch);
      }
    }
  }
}

}  // namespace epochfs::client
