#include "model/object_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "model/limits.h"

namespace epochfs {

ObjectLog::ObjectLog(const proto::ObjectChange& first_change) {
  net_change_.set_inode_id(first_change.inode_id());
  if (first_change.has_expected_version()) {
    *net_change_.mutable_expected_version() = first_change.expected_version();
  }
}

void ObjectLog::append_change(proto::ObjectChange& change) {
  if (change.has_access()) {
    net_change_.set_allocated_access(change.release_access());
  }
  net_change_.set_allocated_status(change.release_status());
  net_change_.set_is_unreferenced(change.is_unreferenced());
  net_change_.set_ends_edge_backing(net_change_.ends_edge_backing() || change.ends_edge_backing());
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

proto::ObjectChange ObjectLog::take_net_change() {
  for (auto& [name, entry] : entries_) {
    *net_change_.add_entries() = std::move(entry);
  }
  // In ascending order each insertion takes constant time.
  std::ranges::sort(punched_runs_, {}, &BlockRun::begin);
  for (const BlockRun& run : punched_runs_) {
    insert_blocks(*net_change_.mutable_punched_blocks(), run);
  }
  for (auto& [offset, data] : writes_) {
    proto::DataWrite& write = *net_change_.add_writes();
    write.set_offset(offset);
    write.set_data(std::move(data));
  }
  return std::move(net_change_);
}

void ObjectLog::append_entry_change(proto::EntryChange& change) {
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

void ObjectLog::append_truncation(uint64_t offset) {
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

void ObjectLog::append_punch(const BlockRun& run) {
  if (net_change_.has_expected_version()) {
    punched_runs_.push_back(run);
  }
  for (auto write = writes_.lower_bound(run.begin * kBlockBytes);
       write != writes_.end() && write->first / kBlockBytes < run.end;) {
    write = writes_.erase(write);
  }
}

// Merges `data` with the earlier writes in its block that it overlaps or adjoins.
void ObjectLog::append_write(uint64_t offset, std::string data) {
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

}  // namespace epochfs
