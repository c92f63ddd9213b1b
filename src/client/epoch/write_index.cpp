#include "client/epoch/write_index.h"

#include <algorithm>

#include "model/limits.h"

namespace epochfs::client {
namespace {

// Keeps the index below a tenth of the backlog's memory.
constexpr uint64_t kMinIndexedWriteBytes = kKiB;
// The least that the creation and the destruction of an object add to two change sets.
constexpr uint64_t kMinObjectBytes = 96;

}  // namespace

void WriteIndex::add_change(const proto::ObjectChange& change, Sequence creation_sequence,
                            SealedEpoch& epoch) {
  const InodeId inode_id = change.inode_id();
  if (change.has_truncation_offset()) {
    cancel_writes(inode_id, {change.truncation_offset(), kMaxFileBytes}, epoch);
  }
  for (int index = 0; index < get_run_count(change.punched_blocks()); ++index) {
    const BlockRun run = get_run(change.punched_blocks(), index);
    cancel_writes(inode_id, {run.begin * kBlockBytes, run.end * kBlockBytes}, epoch);
  }
  for (const proto::DataWrite& write : change.writes()) {
    if (write.data().size() < kMinIndexedWriteBytes) {
      continue;
    }
    const ByteRange range{write.offset(), write.offset() + write.data().size()};
    cancel_writes(inode_id, range, epoch);
    const Key key{inode_id, range.begin / kBlockBytes};
    const auto [block, is_new] = blocks_.try_emplace(key, BlockWrites{epoch.first_sequence, range});
    if (is_new) {
      insertions_.emplace_back(epoch.first_sequence, key);
    }
    ByteRange& extent = block->second.extent;
    extent = {std::min(extent.begin, range.begin), std::max(extent.end, range.end)};
    block->second.size_bytes += write.data().size();
  }
  // Once the creation is sent, another session may have the file open, so its data is sent too.
  if (change.is_unreferenced() && creation_sequence != 0) {
    epoch.cancellations.push_back({creation_sequence, creation_sequence, kMinObjectBytes});
    cancel_writes(inode_id, {0, kMaxFileBytes}, epoch, creation_sequence);
  }
}

void WriteIndex::remove_sent_writes(Sequence sequence) {
  for (; !insertions_.empty() && insertions_.front().first <= sequence; insertions_.pop_front()) {
    const auto block = blocks_.find(insertions_.front().second);
    if (block != blocks_.end() && block->second.first_sequence <= sequence) {
      blocks_.erase(block);
    }
  }
}

void WriteIndex::cancel_writes(InodeId inode_id, const ByteRange& range, SealedEpoch& epoch,
                               Sequence required_sequence) {
  const Key end_key{inode_id, get_block_count(range.end)};
  auto block = blocks_.lower_bound(Key{inode_id, range.begin / kBlockBytes});
  while (block != blocks_.end() && block->first < end_key) {
    const auto& [sequence, extent, size_bytes] = block->second;
    if (range.begin <= extent.begin && extent.end <= range.end) {
      epoch.cancellations.push_back({sequence, std::min(sequence, required_sequence), size_bytes});
      block = blocks_.erase(block);
    } else {
      ++block;
    }
  }
}

}  // namespace epochfs::client
