#include "client/cache/block_reader.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"
#include "base/probe.h"
#include "client/cache/office_hints.h"
#include "model/office_block.h"

namespace epochfs::client {
namespace {

proto::ShardRequest make_block_request(const std::vector<VersionedBlock>& blocks,
                                       proto::BlockFormat format) {
  proto::ShardRequest request;
  request.mutable_read_blocks()->set_format(format);
  proto::BlockRange* range = nullptr;
  for (const auto& [key, version] : blocks) {
    if (range == nullptr ||
        key != Key{range->inode_id(), range->first_block_index() + range->block_count()}) {
      range = request.mutable_read_blocks()->add_ranges();
      range->set_inode_id(key.inode_id);
      range->set_first_block_index(key.position);
    }
    range->set_block_count(range->block_count() + 1);
  }
  return request;
}

std::vector<shared_cache::KeyValue> make_office_values(const proto::ReadBlocksReply& reply) {
  absl::flat_hash_map<InodeId, std::string_view> salts;
  for (const proto::FileSalt& file : reply.salts()) {
    salts[file.inode_id()] = file.salt();
  }
  std::vector<shared_cache::KeyValue> values;
  for (const proto::Block& block : reply.blocks()) {
    if (const auto salt = salts.find(block.inode_id()); salt != salts.end()) {
      if (std::optional<std::string> value = make_office_value(salt->second, block.data())) {
        values.push_back({.value = std::move(*value)});
      }
    }
  }
  return values;
}

}  // namespace

struct BlockReader::Read {
  struct KeyedBlock {
    VersionedBlock block;
    uint32_t trailing_zero_count = 0;
    std::string cache_key;
  };

  // Returns how many of `requested_blocks` need no lookup.
  size_t add_reply(const std::vector<VersionedBlock>& requested_blocks,
                   proto::ReadBlocksReply& reply);

  std::vector<VersionedBlock> blocks;
  ShardRequestOptions options;
  bool shares_download = true;
  ReplyHandler on_reply;
  size_t unfinished_count = blocks.size();
  // The hints that other mounts have claimed and not put yet. Absent before the first answer.
  std::optional<size_t> awaited_hint_count;
  std::vector<KeyedBlock> keyed_blocks;
  std::vector<std::string> cache_keys;  // Of `keyed_blocks`, until their lookup starts.
  BlockData data;
  std::optional<Error> error;  // Counts only if no request succeeds, because a retry will tell.
  bool has_reply = false;
};

// A block that the reply omits is a hole, unless its file is not leased.
size_t BlockReader::Read::add_reply(const std::vector<VersionedBlock>& requested_blocks,
                                    proto::ReadBlocksReply& reply) {
  has_reply = true;
  absl::btree_map<Key, proto::Block> answers;
  for (proto::Block& answer : *reply.mutable_blocks()) {
    answers[Key{answer.inode_id(), answer.block_index()}].Swap(&answer);
  }
  size_t finished_count = 0;
  for (const VersionedBlock& block : requested_blocks) {
    proto::Block& answer = answers[block.key];
    if (!answer.cache_key().empty()) {
      keyed_blocks.push_back({block, answer.trailing_zero_count(), answer.cache_key()});
      cache_keys.push_back(answer.cache_key());
      continue;
    }
    ++finished_count;
    if (std::ranges::count(reply.unleased_inode_ids(), block.key.inode_id) == 0) {
      // A prefetch names a block once for each link of its file.
      data.try_emplace(block.key, std::move(*answer.mutable_data()));
    }
  }
  return finished_count;
}

void BlockReader::read_blocks(std::vector<VersionedBlock> blocks,
                              const ShardRequestOptions& options, bool shares_download,
                              ReplyHandler on_reply) {
  const auto read = std::make_shared<Read>(
      Read{std::move(blocks), options, shares_download, std::move(on_reply)});
  if (cache_.is_available()) {
    cache_.get_or_claim_values(proto::KEY_SPACE_HINT, make_hint_keys(read->blocks),
                               std::bind_front(&BlockReader::receive_hints, this, read));
  } else {
    request_blocks(read, read->blocks, proto::BLOCK_FORMAT_DATA);
  }
}

void BlockReader::read_uncached_block(const Key& block_key, int64_t committed_change_time_ns,
                                      Sequence after_sequence,
                                      const std::function<void(const std::string*)>& on_data) {
  proto::ShardRequest request = make_block_request({{.key = block_key}}, proto::BLOCK_FORMAT_DATA);
  request.mutable_read_blocks()->set_committed_change_time_ns(committed_change_time_ns);
  requester_.send_request(
      std::move(request),
      {.shard_id = get_shard_id(block_key.inode_id), .after_sequence = after_sequence},
      [on_data](const Result<proto::ShardReply>& reply) {
        if (!reply || !reply->read_blocks().unleased_inode_ids().empty()) {
          on_data(nullptr);
          return;
        }
        const auto& blocks = reply->read_blocks().blocks();
        const std::string hole;
        on_data(blocks.empty() ? &hole : &blocks[0].data());
      });
}

void BlockReader::receive_hints(const SharedRead& read,
                                const std::vector<shared_cache::LookupResult>& hints) {
  std::vector<bool> is_missing(read->blocks.size());
  for (const auto& [index, value] : hints) {
    is_missing[index] = !value;
  }
  std::vector<VersionedBlock> missing_blocks;
  std::vector<VersionedBlock> other_blocks;
  for (size_t index = 0; index < is_missing.size(); ++index) {
    (is_missing[index] ? missing_blocks : other_blocks).push_back(read->blocks[index]);
  }
  if (!read->awaited_hint_count) {
    // The request for the cache keys overlaps the wait for the claimed hints.
    read->awaited_hint_count = read->blocks.size() - hints.size();
    request_blocks(read, std::move(other_blocks), proto::BLOCK_FORMAT_CACHE_KEYS);
    request_blocks(read, std::move(missing_blocks), proto::BLOCK_FORMAT_SALTED_DATA);
    return;
  }
  // Their claimant has failed. The claims on the values decide who fetches them instead.
  if (!missing_blocks.empty()) {
    put_office_blocks(cache_, {}, missing_blocks);
  }
  *read->awaited_hint_count -= hints.size();
  look_up_blocks_if_ready(read);
}

void BlockReader::request_blocks(const SharedRead& read, std::vector<VersionedBlock> blocks,
                                 proto::BlockFormat format, std::vector<std::string> claimed_keys) {
  if (blocks.empty()) {
    return;
  }
  ShardRequestOptions options = read->options;
  options.expected_reply_bytes = options.expected_reply_bytes * blocks.size() / read->blocks.size();
  proto::ShardRequest request = make_block_request(blocks, format);
  requester_.send_request(
      std::move(request), options,
      [this, read, format, blocks = std::move(blocks),
       claimed_keys = std::move(claimed_keys)](Result<proto::ShardReply> reply) {
        if (format == proto::BLOCK_FORMAT_SALTED_DATA) {
          // After a recall the reply has no value, or that of another version, for a claimed key.
          put_office_blocks(cache_,
                            reply ? make_office_values(reply->read_blocks())
                                  : std::vector<shared_cache::KeyValue>(),
                            blocks, [&cache = cache_, claimed_keys] {
                              cache.release_claims(proto::KEY_SPACE_CONTENT, claimed_keys);
                            });
        }
        if (reply) {
          finish_blocks(*read, read->add_reply(blocks, *reply->mutable_read_blocks()));
          look_up_blocks_if_ready(read);
        } else if (reply.error().code == std::errc::io_error && blocks.size() > 1) {
          // A block that the servers have lost must not fail the others.
          const auto middle = blocks.begin() + (std::ssize(blocks) / 2);
          request_blocks(read, {blocks.begin(), middle}, proto::BLOCK_FORMAT_DATA);
          request_blocks(read, {middle, blocks.end()}, proto::BLOCK_FORMAT_DATA);
        } else {
          read->error = reply.error();
          finish_blocks(*read, blocks.size());
        }
      });
}

void BlockReader::look_up_blocks_if_ready(const SharedRead& read) {
  if (read->awaited_hint_count == 0 && !read->cache_keys.empty()) {
    cache_.start_lookup(proto::KEY_SPACE_CONTENT, std::exchange(read->cache_keys, {}),
                        read->shares_download,
                        std::bind_front(&BlockReader::receive_values, this, read));
  }
}

void BlockReader::receive_values(const SharedRead& read,
                                 std::vector<shared_cache::LookupResult> results) {
  std::vector<VersionedBlock> missing_blocks;
  std::vector<std::string> claimed_keys;
  uint64_t hit_bytes = 0;
  for (auto& [index, value] : results) {
    const auto& [block, trailing_zero_count, cache_key] = read->keyed_blocks[index];
    if (value) {
      PROBE("client.office_hit");
      hit_bytes += value->erase(0, kBlockSaltBytes).append(trailing_zero_count, '\0').size();
      read->data[block.key] = std::move(*value);
    } else {
      PROBE("client.office_miss");
      missing_blocks.push_back(block);
      if (read->shares_download) {
        claimed_keys.push_back(cache_key);
      }
    }
  }
  COUNT_METRIC("office_cache_read_bytes_total", "File data received from the office cache.",
               hit_bytes);
  const size_t hit_count = results.size() - missing_blocks.size();
  request_blocks(read, std::move(missing_blocks), proto::BLOCK_FORMAT_SALTED_DATA,
                 std::move(claimed_keys));
  finish_blocks(*read, hit_count);
  context_.retry_operations();
}

void BlockReader::finish_blocks(Read& read, size_t block_count) {
  read.unfinished_count -= block_count;
  if (read.unfinished_count != 0) {
    return;
  }
  if (read.error && !read.has_reply) {
    read.on_reply(tl::unexpected(*read.error));
  } else {
    read.on_reply(std::move(read.data));
  }
}

}  // namespace epochfs::client
