#include "client/epoch/open_epoch.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "model/fold.h"
#include "model/limits.h"

namespace epochfs {
namespace {

constexpr uint64_t kObjectChangeBytes = 96;
constexpr uint64_t kEntryChangeBytes = 32;
constexpr uint64_t kWriteBytes = 32;
// Batches are cut so that objects with a shorter life are not sent.
constexpr Duration kShortLifetime = std::chrono::milliseconds(1500);

void encode_entries(const PendingChange& change, proto::ObjectChange& message) {
  for (const auto& [name, expected_child_id] : change.expected_child_ids) {
    const EntryTarget target = change.inode->get_entry(make_entry_name(name));
    if (target.child_id != expected_child_id) {
      proto::EntryChange& entry = *message.add_entries();
      entry.set_name(name);
      entry.set_expected_child_id(expected_child_id);
      entry.set_child_id(target.child_id);
      entry.set_child_type(target.child_type);
    }
  }
}

void encode_change(const PendingChange& change, const BlockCache& blocks,
                   proto::ObjectChange& message) {
  const Inode& inode = *change.inode;
  message.set_inode_id(inode.inode_id);
  if (!change.is_creation) {
    message.mutable_expected_version()->set_session_id(change.expected_session_id);
    message.mutable_expected_version()->set_sequence(change.expected_sequence);
    if (change.truncation_offset) {
      message.set_truncation_offset(*change.truncation_offset);
    }
    *message.mutable_punched_blocks() = change.punched_blocks;
  }
  if (change.is_access_changed) {
    *message.mutable_access() = inode.access;
  }
  *message.mutable_status() = inode.status;
  message.set_is_unreferenced(inode.is_destroyed);
  encode_entries(change, message);
  for (const auto& [block_index, range] : change.written_ranges) {
    proto::DataWrite& write = *message.add_writes();
    write.set_offset((block_index * kBlockBytes) + range.begin);
    write.mutable_data()->assign(
        blocks.get_data(inode, block_index).substr(range.begin, range.end - range.begin));
  }
}

}  // namespace

void OpenEpoch::begin_mutation(bool is_edge_backed) {
  epoch_.last_sequence = ++accepted_sequence_;
  if (is_empty()) {
    epoch_.first_sequence = accepted_sequence_;
  }
  epoch_.is_edge_backed = epoch_.is_edge_backed && is_edge_backed;
}

PendingChange& OpenEpoch::record_change(Inode& inode) {
  proto::Version& version = *inode.status.mutable_version();
  if (inode.pending_change == nullptr) {
    inode.pending_change = &changes_.emplace_back(PendingChange{
        .inode = &inode,
        .expected_session_id = version.session_id(),
        .expected_sequence = version.sequence(),
    });
    size_bytes_ += kObjectChangeBytes + inode.status.holes().SpaceUsedExcludingSelfLong();
  }
  version.set_session_id(session_id_);
  version.set_sequence(accepted_sequence_);
  inode.last_change_sequence = accepted_sequence_;
  return *inode.pending_change;
}

void OpenEpoch::record_creation(Inode& inode, TimePoint now) {
  record_access_change(inode);
  inode.pending_change->is_creation = true;
  inode.creation_sequence = accepted_sequence_;
  inode.creation_time = now;
}

void OpenEpoch::record_access_change(Inode& inode) {
  PendingChange& change = record_change(inode);
  change.is_access_changed = true;
  if (inode.access_bytes > change.counted_access_bytes) {
    size_bytes_ +=
        inode.access_bytes - std::exchange(change.counted_access_bytes, inode.access_bytes);
  }
}

void OpenEpoch::record_entry_change(Inode& directory, const EntryName& name) {
  if (record_change(directory)
          .expected_child_ids
          .try_emplace(std::string(name.name), directory.get_entry(name).child_id)
          .second) {
    size_bytes_ += kEntryChangeBytes + name.name.size();
  }
}

void OpenEpoch::record_truncation(Inode& inode, uint64_t size_bytes) {
  PendingChange& change = record_change(inode);
  change.truncation_offset = std::min(size_bytes, change.truncation_offset.value_or(size_bytes));
  auto& ranges = change.written_ranges;
  const uint64_t length_bytes = size_bytes % kBlockBytes;
  auto first_removed = ranges.lower_bound(size_bytes / kBlockBytes);
  if (first_removed != ranges.end() && first_removed->first == size_bytes / kBlockBytes &&
      first_removed->second.begin < length_bytes) {
    first_removed->second.end = std::min(first_removed->second.end, length_bytes);
    ++first_removed;
  }
  ranges.erase(first_removed, ranges.end());
}

void OpenEpoch::record_punch(Inode& inode, const BlockRun& run) {
  PendingChange& change = record_change(inode);
  insert_blocks(change.punched_blocks, run);
  auto& ranges = change.written_ranges;
  ranges.erase(ranges.lower_bound(run.begin), ranges.lower_bound(run.end));
  size_bytes_ += sizeof(run);
}

void OpenEpoch::record_write(Inode& inode, uint64_t block_index, ByteRange range) {
  const auto [element, is_first] =
      record_change(inode).written_ranges.try_emplace(block_index, range);
  ByteRange& merged = element->second;
  // The whole block stays in memory until the seal, so the bytes before the range count too.
  size_bytes_ += is_first ? kWriteBytes + range.end : range.end - std::min(range.end, merged.end);
  merged = {std::min(merged.begin, range.begin), std::max(merged.end, range.end)};
}

void OpenEpoch::record_destruction(Inode& inode, TimePoint now) {
  record_change(inode);
  inode.is_destroyed = true;
  epoch_.destroyed_inode_ids.push_back(inode.inode_id);
  if (inode.creation_sequence != 0 && now - inode.creation_time <= kShortLifetime) {
    epoch_.first_cancelled_sequence =
        std::min(epoch_.first_cancelled_sequence, inode.creation_sequence);
  }
}

SealedEpoch OpenEpoch::seal_epoch(const BlockCache& blocks, TimePoint now) {
  std::vector<std::pair<InodeId, const PendingChange*>> visible_changes;
  visible_changes.reserve(changes_.size());
  for (const PendingChange& change : changes_) {
    change.inode->pending_change = nullptr;
    if (!change.is_creation || !change.inode->is_destroyed) {
      visible_changes.emplace_back(change.inode->inode_id, &change);
    }
  }
  std::ranges::sort(visible_changes);

  google::protobuf::Arena arena;
  auto& change_set = *google::protobuf::Arena::CreateMessage<proto::ChangeSet>(&arena);
  change_set.set_first_sequence(epoch_.first_sequence);
  change_set.set_last_sequence(epoch_.last_sequence);
  for (const auto& [inode_id, change] : visible_changes) {
    encode_change(*change, blocks, *change_set.add_objects());
  }
  add_charges(charges_, change_set);
  epoch_.change_set = std::make_shared<const std::string>(change_set.SerializeAsString());
  epoch_.seal_time = now;

  changes_.clear();
  charges_.clear();
  size_bytes_ = 0;
  return std::exchange(epoch_, {});
}

}  // namespace epochfs
