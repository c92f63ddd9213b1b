#include "client/epoch/open_epoch.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "model/change_set_summary.h"
#include "model/change_set_writer.h"
#include "model/data_version.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

constexpr uint64_t kChangeSetBytes = 128;
constexpr uint64_t kObjectChangeBytes = 96;
constexpr uint64_t kEntryChangeBytes = 32;
constexpr uint64_t kWriteBytes = 32;

// Fills in all but the attributes.
void encode_contents(const PendingChange& change, const BlockCache& blocks,
                     proto::ObjectChange& message) {
  const Inode& inode = *change.inode;
  message.set_inode_id(inode.inode_id);
  message.set_is_unreferenced(inode.is_destroyed);
  message.set_ends_edge_backing(change.ends_edge_backing);
  change.content.encode_change(
      change.is_creation,
      [&](uint64_t block_index, const ByteRange& range, std::string& data) {
        data.assign(
            blocks.get_data(inode, block_index).substr(range.begin, range.end - range.begin));
      },
      message);
}

// `message` must be empty, and keeps the change without the attributes, which it only borrows.
// Returns the number of records.
uint64_t write_change(const PendingChange& change, proto::Status& status, const BlockCache& blocks,
                      proto::ObjectChange& message, ChangeSetWriter& writer) {
  encode_contents(change, blocks, message);
  proto::Version expected_version;
  expected_version.set_session_id(change.expected_session_id);
  expected_version.set_sequence(change.expected_sequence);
  message.unsafe_arena_set_allocated_expected_version(change.is_creation ? nullptr
                                                                         : &expected_version);
  message.unsafe_arena_set_allocated_access(change.is_access_changed ? &change.inode->access
                                                                     : nullptr);
  message.unsafe_arena_set_allocated_status(&status);
  writer.append_object(message);
  const uint64_t record_count = count_records(message);
  message.unsafe_arena_release_expected_version();
  message.unsafe_arena_release_access();
  message.unsafe_arena_release_status();
  return record_count;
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
  const proto::Version& version = inode.status.version();
  if (inode.pending_change == nullptr) {
    inode.pending_change = &changes_.emplace_back(PendingChange{
        .inode = &inode,
        .expected_session_id = version.session_id(),
        .expected_sequence = version.sequence(),
    });
    size_bytes_ += kObjectChangeBytes + inode.status.holes().SpaceUsedExcludingSelfLong() +
                   inode.status.reserved_ranges().SpaceUsedExcludingSelfLong();
  }
  advance_version(inode.status, session_id_, accepted_sequence_);
  inode.last_change_sequence = accepted_sequence_;
  return *inode.pending_change;
}

void OpenEpoch::record_creation(Inode& inode) {
  record_access_change(inode);
  inode.pending_change->is_creation = true;
  inode.creation_sequence = accepted_sequence_;
}

void OpenEpoch::record_access_change(Inode& inode) {
  PendingChange& change = record_change(inode);
  change.is_access_changed = true;
  if (inode.access_bytes > change.counted_access_bytes) {
    size_bytes_ +=
        inode.access_bytes - std::exchange(change.counted_access_bytes, inode.access_bytes);
  }
}

void OpenEpoch::record_entry_change(Inode& directory, std::string_view name,
                                    InodeId previous_child_id, const EntryTarget& target) {
  const int added_count = record_change(directory).content.record_entry_change(
      name, previous_child_id, target.child_id, target.child_type);
  size_bytes_ += added_count * (kEntryChangeBytes + name.size());
}

void OpenEpoch::record_truncation(Inode& inode, uint64_t size_bytes) {
  record_change(inode).content.record_truncation(size_bytes);
}

void OpenEpoch::record_punch(Inode& inode, const BlockRun& run) {
  record_change(inode).content.record_punch(run);
  size_bytes_ += sizeof(run);
}

void OpenEpoch::record_write(Inode& inode, uint64_t block_index, ByteRange range) {
  const auto [added_bytes, is_new_range] =
      record_change(inode).content.record_write(block_index, range);
  // The whole block stays in memory until the seal, so the bytes before the range count too.
  size_bytes_ += added_bytes + (is_new_range ? kWriteBytes : 0);
}

void OpenEpoch::record_destruction(Inode& inode) {
  PendingChange& change = record_change(inode);
  inode.is_destroyed = true;
  if (change.is_creation) {
    cancelled_id_ = inode.inode_id;
    inode.pending_change = nullptr;
    change = {};
    return;
  }
  epoch_.destroyed_objects.push_back({inode.inode_id, inode.creation_sequence});
}

SealedEpoch OpenEpoch::seal_epoch(BlockCache& blocks, Sequence sent_sequence) {
  write_index_.remove_sent_writes(sent_sequence);
  std::vector<std::pair<InodeId, const PendingChange*>> visible_changes;
  visible_changes.reserve(changes_.size());
  for (const PendingChange& change : changes_) {
    if (change.inode != nullptr) {
      change.inode->pending_change = nullptr;
      visible_changes.emplace_back(change.inode->inode_id, &change);
    }
  }
  std::ranges::sort(visible_changes);

  ChangeSetWriter writer(epoch_.first_sequence, epoch_.last_sequence,
                         kChangeSetBytes + size_bytes_);
  proto::ObjectChange message;
  for (const auto& [inode_id, change] : visible_changes) {
    epoch_.record_count += write_change(*change, change->inode->status, blocks, message, writer);
    write_index_.add_change(message, change->inode->creation_sequence, epoch_);
    message.Clear();
    if (change->inode->is_destroyed) {
      blocks.erase_file(inode_id);
    }
  }
  epoch_.change_set = std::make_shared<StoredChangeSet>(std::move(writer).take_result(charges_));

  changes_.clear();
  charges_.clear();
  size_bytes_ = 0;
  return std::exchange(epoch_, {});
}

}  // namespace epochfs::client
