#include "model/fold.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "base/check.h"
#include "model/block_set.h"
#include "model/limits.h"

namespace epochfs {

// The net effect of the changes to one object.
class ChangeSetFolder::ObjectLog {
 public:
  explicit ObjectLog(const proto::ObjectChange& first_change) {
    net_change_.set_inode_id(first_change.inode_id());
    if (first_change.has_expected_version()) {
      *net_change_.mutable_expected_version() = first_change.expected_version();
    }
  }

  void append_change(proto::ObjectChange& change) {
    if (change.has_access()) {
      net_change_.set_allocated_access(change.release_access());
    }
    net_change_.set_allocated_status(change.release_status());
    net_change_.set_is_unreferenced(change.is_unreferenced());
    for (proto::EntryChange& entry : *change.mutable_entries()) {
      append_entry_change(entry);
    }
    if (change.has_truncation_offset()) {
      append_truncation(change.truncation_offset());
    }
    for (int index = 0; index < get_run_count(change.punched_blocks()); ++index) {
      append_punch(get_run(change.punched_blocks(), index));
    }
    for (proto::DataWrite& write : *change.mutable_writes()) {
      append_write(write.offset(), std::move(*write.mutable_data()));
    }
  }

  [[nodiscard]] bool is_cancelled() const { return epochfs::is_cancelled(net_change_); }

  proto::ObjectChange take_net_change() {
    for (auto& [name, entry] : entries_) {
      *net_change_.add_entries() = std::move(entry);
    }
    for (auto& [offset, data] : writes_) {
      proto::DataWrite& write = *net_change_.add_writes();
      write.set_offset(offset);
      write.set_data(std::move(data));
    }
    return std::move(net_change_);
  }

 private:
  void append_entry_change(proto::EntryChange& change) {
    const auto [entry, is_first] = entries_.try_emplace(change.name());
    if (!is_first) {
      change.set_expected_child_id(entry->second.expected_child_id());
    }
    if (change.child_id() == change.expected_child_id()) {
      entries_.erase(entry);
    } else {
      entry->second = std::move(change);
    }
  }

  void append_truncation(uint64_t offset) {
    if (net_change_.has_expected_version()) {
      net_change_.set_truncation_offset(net_change_.has_truncation_offset()
                                            ? std::min(offset, net_change_.truncation_offset())
                                            : offset);
    }
    writes_.erase(writes_.lower_bound(offset), writes_.end());
    if (!writes_.empty()) {
      auto& [last_offset, last_data] = *writes_.rbegin();
      last_data.resize(std::min<uint64_t>(last_data.size(), offset - last_offset));
    }
  }

  void append_punch(const BlockRun& run) {
    if (net_change_.has_expected_version()) {
      insert_blocks(*net_change_.mutable_punched_blocks(), run);
    }
    for (auto write = writes_.lower_bound(run.begin * kBlockBytes);
         write != writes_.end() && write->first / kBlockBytes < run.end;) {
      write = writes_.erase(write);
    }
  }

  // Merges `data` with the earlier writes in its block that it overlaps or adjoins.
  void append_write(uint64_t offset, std::string data) {
    const uint64_t block_begin = offset - (offset % kBlockBytes);
    const uint64_t end = offset + data.size();
    auto next = writes_.lower_bound(offset);
    while (next != writes_.end() && next->first <= end && next->first < block_begin + kBlockBytes) {
      if (next->first + next->second.size() > end) {
        data.append(next->second, end - next->first);
      }
      next = writes_.erase(next);
    }
    if (next != writes_.begin()) {
      auto& [previous_offset, previous_data] = *std::prev(next);
      if (previous_offset >= block_begin && previous_offset + previous_data.size() >= offset) {
        previous_data.replace(offset - previous_offset, data.size(), data);
        return;
      }
    }
    writes_.emplace_hint(next, offset, std::move(data));
  }

  proto::ObjectChange net_change_;  // Without entries and writes.
  absl::btree_map<std::string, proto::EntryChange> entries_;
  absl::btree_map<uint64_t, std::string> writes_;  // By offset.
};

ChangeSetFolder::ChangeSetFolder() = default;
ChangeSetFolder::~ChangeSetFolder() = default;

void ChangeSetFolder::append_change_set(proto::ChangeSet change_set) {
  if (first_sequence_ == 0) {
    first_sequence_ = change_set.first_sequence();
  } else {
    CHECK(change_set.first_sequence() == last_sequence_ + 1);
  }
  last_sequence_ = change_set.last_sequence();
  for (proto::ObjectChange& change : *change_set.mutable_objects()) {
    std::unique_ptr<ObjectLog>& log = logs_[change.inode_id()];
    if (!log) {
      log = std::make_unique<ObjectLog>(change);
    }
    log->append_change(change);
    if (log->is_cancelled()) {
      logs_.erase(change.inode_id());
    }
  }
  for (const proto::SpaceCharge& charge : change_set.charges()) {
    charges_[charge.shard_id()] += decode_space(charge.space());
  }
}

proto::ChangeSet ChangeSetFolder::take_result() && {
  proto::ChangeSet result;
  result.set_first_sequence(first_sequence_);
  result.set_last_sequence(last_sequence_);
  for (auto& [inode_id, log] : logs_) {
    *result.add_objects() = log->take_net_change();
  }
  add_charges(charges_, result);
  return result;
}

void add_charges(const absl::btree_map<ShardId, Space>& charges, proto::ChangeSet& change_set) {
  for (const auto& [shard_id, space] : charges) {
    proto::SpaceCharge& charge = *change_set.add_charges();
    charge.set_shard_id(shard_id);
    *charge.mutable_space() = encode_space(space);
  }
}

}  // namespace epochfs
