#include "client/cache/office_publisher.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/probe.h"
#include "client/cache/office_hints.h"
#include "model/office_block.h"

namespace epochfs::client {
namespace {

// A batch is copied in one task, for which a save may wait.
constexpr uint64_t kMaxBatchBytes = kMiB;
// The queue holds one file for this much of the data limit.
constexpr uint64_t kLimitBytesPerQueuedFile = kKiB;
constexpr size_t kMaxSaltCount = 1024;  // Of one request.
// Bounds the task that computes their keys.
constexpr uint64_t kMaxClaimedBlockCount = 4096;

}  // namespace

OfficePublisher::OfficePublisher(SessionContext& context, ShardRequester& requester,
                                 BlockCache& blocks, shared_cache::CacheClient& cache)
    : context_(context), requester_(requester), blocks_(blocks), cache_(cache) {
  blocks.set_written_file_handler(std::bind_front(&OfficePublisher::add_files, this));
}

void OfficePublisher::flush_files(Task on_done) {
  on_flushed_ = std::move(on_done);
  flush_timer_.start_once(shared_cache::kClaimDuration, on_flushed_);
  publish_next_batch();
}

void OfficePublisher::add_files(const std::vector<WrittenFile>& files) {
  if (!cache_.is_available() || unsalted_file_count_ + queue_.size() >
                                    context_.get_data_limit_bytes() / kLimitBytesPerQueuedFile) {
    return;
  }
  unsalted_file_count_ += files.size();
  std::map<std::pair<ShardId, size_t>, std::vector<WrittenFile>> groups;
  for (size_t index = 0; index < files.size(); ++index) {
    groups[{get_shard_id(files[index].inode_id), index / kMaxSaltCount}].push_back(files[index]);
  }
  // The requests must follow the commit, which the pipeline is still recording.
  for (auto& [group_key, group] : groups) {
    context_.runtime.post_task(lifetime_.guard_callback(
        std::bind_front(&OfficePublisher::request_salts, this, group_key.first, std::move(group))));
  }
}

void OfficePublisher::request_salts(ShardId shard_id, const std::vector<WrittenFile>& files) {
  proto::ShardRequest request;
  request.mutable_read_blocks()->set_format(proto::BLOCK_FORMAT_SALTED_DATA);
  std::vector<VersionedBlock> claimed_blocks;
  for (const WrittenFile& file : files) {
    request.mutable_read_blocks()->add_ranges()->set_inode_id(file.inode_id);
    for (uint64_t index = 0;
         index < get_block_count(file.size_bytes) && claimed_blocks.size() < kMaxClaimedBlockCount;
         ++index) {
      claimed_blocks.push_back({{file.inode_id, index}, file.version});
    }
  }
  // A reader whose recall has caused the commit then waits for the copy.
  cache_.claim_values(proto::KEY_SPACE_HINT, make_hint_keys(claimed_blocks));
  requester_.send_request(std::move(request), {.shard_id = shard_id},
                          [this, files](const Result<proto::ShardReply>& result) {
                            const proto::ShardReply reply = result.value_or(proto::ShardReply());
                            absl::flat_hash_map<InodeId, proto::FileSalt> salts;
                            for (const proto::FileSalt& salt : reply.read_blocks().salts()) {
                              salts[salt.inode_id()] = salt;
                            }
                            for (const WrittenFile& file : files) {
                              // The readers of a later version must not be able to address this
                              // one.
                              const proto::FileSalt& salt = salts[file.inode_id];
                              const DataVersion version{salt.data_version().session_id(),
                                                        salt.data_version().sequence()};
                              queue_.push_back({file, version == file.version ? salt.salt() : ""});
                            }
                            unsalted_file_count_ -= files.size();
                            publish_next_batch();
                          });
}

void OfficePublisher::publish_next_batch() {
  if (is_batch_in_flight_) {
    return;
  }
  if (queue_.empty()) {
    if (unsalted_file_count_ == 0 && flush_timer_.is_pending()) {
      flush_timer_.start_once(Duration::zero(), on_flushed_);
    }
    return;
  }
  is_batch_in_flight_ = true;
  const uint64_t limit_bytes = std::min(kMaxBatchBytes, context_.get_data_limit_bytes() / 8);
  std::vector<VersionedBlock> sources;
  std::vector<std::string> salts;
  for (uint64_t batch_bytes = 0; !queue_.empty() && batch_bytes <= limit_bytes;) {
    QueuedFile& queued = queue_.front();
    const uint64_t remaining_bytes =
        queued.file.size_bytes - (queued.next_block_index * kBlockBytes);
    sources.push_back({{queued.file.inode_id, queued.next_block_index++}, queued.file.version});
    salts.push_back(queued.salt);
    batch_bytes += std::min(remaining_bytes, kBlockBytes);
    if (remaining_bytes <= kBlockBytes) {
      queue_.pop_front();
    }
  }
  blocks_.copy_blocks(
      sources, lifetime_.guard_callback([this, sources, salts = std::move(salts)](
                                            const std::vector<std::optional<std::string>>& copies) {
        std::vector<shared_cache::KeyValue> values;
        for (size_t index = 0; index < sources.size(); ++index) {
          const std::optional<std::string>& data = copies[index];
          if (auto value = data && !salts[index].empty() ? make_office_value(salts[index], *data)
                                                         : std::nullopt) {
            PROBE("client.office_block_published");
            values.push_back({.value = std::move(*value)});
          }
        }
        put_office_blocks(cache_, std::move(values), sources, [this] {
          is_batch_in_flight_ = false;
          publish_next_batch();
        });
      }));
}

}  // namespace epochfs::client
