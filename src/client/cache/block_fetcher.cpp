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

uint64_t BlockFetcher::Request::add_block(const Inode& inode, const DataVersion& tag,
                                          uint64_t block_index) {
  if (spans.empty() || spans.back().inode_id != inode.inode_id ||
      spans.back().end_block_index != block_index) {
    spans.push_back(
        {inode.inode_id, block_index, block_index, tag, get_data_version(inode.status)});
  }
  ++spans.back().end_block_index;
  ++block_count;
  const uint64_t block_bytes =
      std::min(kBlockBytes, inode.status.size_bytes() - (block_index * kBlockBytes));
  size_bytes += block_bytes;
  return block_bytes;
}

void BlockFetcher::RequestBuilder::add_block(const Inode& inode, uint64_t block_index) {
  const BlockCache& blocks = fetcher_.blocks_;
  Request& request = requests_[get_shard_id(inode.inode_id)];
  request.source = is_prefetch_ ? BlockSource::kPrefetch : BlockSource::kRequest;
  request.after_sequence =
      std::max(request.after_sequence, blocks.get_refetch_sequence(inode.inode_id));
  total_bytes_ += request.add_block(inode, blocks.get_tag(inode), block_index);
  if (request.block_count == kMaxRequestBlockCount ||
      (is_prefetch_ && request.size_bytes >= kPrefetchRequestBytes)) {
    fetcher_.send_request(std::exchange(request, {}));
  }
}

void BlockFetcher::RequestBuilder::add_missing_blocks(const Inode& inode,
                                                      uint64_t first_block_index,
                                                      uint64_t end_offset) {
  const uint64_t end_block_index = get_block_count(std::min(end_offset, inode.status.size_bytes()));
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
  const uint64_t file_block_count = get_block_count(inode.status.size_bytes());
  RequestBuilder builder(*this, /*is_prefetch=*/false);
  Request disk_request{.source = BlockSource::kDisk};
  for (const BlockRun& run : runs) {
    for (uint64_t index = run.begin; index < std::min(run.end, file_block_count); ++index) {
      if (!includes_cached &&
          (blocks_.is_block_loaded(inode, index) || is_in_flight(inode.inode_id, index))) {
        continue;
      }
      if (!includes_cached && blocks_.has_block(inode, index)) {
        disk_request.add_block(inode, blocks_.get_tag(inode), index);
      } else {
        builder.add_block(inode, index);
      }
    }
  }
  builder.send_requests();
  if (!disk_request.spans.empty()) {
    read_from_disk(std::move(disk_request));
  }

  std::vector<SharedOutcome> outcomes;
  for (const BlockRun& run : runs) {
    collect_requests(inode.inode_id, {run.begin, std::min(run.end, file_block_count)}, outcomes);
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

void BlockFetcher::copy_blocks_to_disk(const Inode& inode, const BlockRun& run,
                                       std::vector<SharedOutcome>& outcomes) {
  const uint64_t size_bytes = blocks_.copy_blocks_to_disk(inode, run);
  if (size_bytes == 0) {
    return;
  }
  in_flight_bytes_ += size_bytes;
  const auto outcome = std::make_shared<RequestOutcome>();
  outcomes.push_back(outcome);
  disk_cache_->flush_writes(lifetime_.guard_callback([this, size_bytes, outcome] {
    in_flight_bytes_ -= size_bytes;
    outcome->finish();
    context_.retry_operations();
  }));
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
  const bool is_urgent = request.source != BlockSource::kPrefetch &&
                         control_bytes_ + request.size_bytes <= kMaxControlBytes;
  const uint64_t control_bytes = is_urgent ? request.size_bytes : 0;
  control_bytes_ += control_bytes;
  std::vector<VersionedBlock> blocks;
  for (const Span& span : request.spans) {
    for (uint64_t index = span.first_block_index; index < span.end_block_index; ++index) {
      blocks.push_back({{span.inode_id, index}, span.version});
    }
  }
  const ShardRequestOptions options{.shard_id = get_shard_id(request.spans.front().inode_id),
                                    .after_sequence = request.after_sequence,
                                    .channel = is_urgent ? Channel::kControl : Channel::kBulk,
                                    .expected_reply_bytes = request.size_bytes};
  // No other mount can download a file that this one holds exclusively, and the request of a
  // restricted one waits for a recall of this one.
  const bool shares_download = !std::ranges::all_of(request.spans, [this](const Span& span) {
    return is_exclusive(cache_.get_mode({span.inode_id, kStatusPosition}));
  });
  reader_.read_blocks(std::move(blocks), options, shares_download,
                      [this, control_bytes, size_bytes = options.expected_reply_bytes,
                       on_reply = register_request(std::move(request))](Result<BlockData> data) {
                        in_flight_bytes_ -= size_bytes;
                        control_bytes_ -= control_bytes;
                        on_reply(std::move(data));
                      });
}

void BlockFetcher::read_from_disk(Request request) {
  std::vector<disk_cache::RecordKey> record_keys;
  std::vector<Key> keys;
  for (const Span& span : request.spans) {
    for (uint64_t index = span.first_block_index; index < span.end_block_index; ++index) {
      record_keys.push_back({BlockCache::get_record_name(span.inode_id, span.tag), index});
      keys.push_back({span.inode_id, index});
    }
  }
  disk_cache_->read_records(
      std::move(record_keys),
      lifetime_.guard_callback(
          [this, keys = std::move(keys), on_reply = register_request(std::move(request))](
              std::vector<std::optional<std::string>> values) {
            BlockData data;
            for (size_t index = 0; index < keys.size(); ++index) {
              if (std::optional<std::string>& value = values[index]) {
                data.emplace(keys[index], std::move(*value));
              }
            }
            on_reply(std::move(data));
            context_.retry_operations();
          }));
}

BlockFetcher::ReplyHandler BlockFetcher::register_request(Request request) {
  const auto outcome = std::make_shared<RequestOutcome>();
  for (Span& span : request.spans) {
    span.fetch_id = blocks_.begin_fetch(span.inode_id,
                                        {span.first_block_index, span.end_block_index}, span.tag);
    requests_.assign_value(
        make_block_range(span.inode_id, span.first_block_index, span.end_block_index), outcome);
  }
  return [this, outcome, request = std::move(request)](Result<BlockData> data) {
    outcome->finish();
    for (const Span& span : request.spans) {
      requests_.update_runs(
          make_block_range(span.inode_id, span.first_block_index, span.end_block_index),
          [&](const KeyRange&, SharedOutcome& latest) {
            if (latest == outcome) {
              latest.reset();
            }
          });
    }
    if (!data) {
      outcome->error = data.error();
      data.emplace();
    }
    insert_blocks(request, *data);
  };
}

void BlockFetcher::insert_blocks(const Request& request, BlockData& data) {
  for (const Span& span : request.spans) {
    const Inode* inode = cache_.find_inode(span.inode_id);
    for (uint64_t index = span.first_block_index; index < span.end_block_index; ++index) {
      const auto block = data.find(Key{span.inode_id, index});
      const std::optional<DataVersion> tag =
          blocks_.end_fetch({span.inode_id, index}, span.fetch_id);
      if (block != data.end() && inode != nullptr && inode->has_status &&
          tag == blocks_.get_tag(*inode)) {
        blocks_.insert_block(*inode, index, std::move(block->second), request.source);
      }
    }
  }
}

}  // namespace epochfs::client
