#include "model/content_change.h"

#include <algorithm>
#include <iterator>

#include "model/limits.h"

namespace epochfs {

int ContentChange::record_entry_change(std::string_view name, InodeId previous_child_id,
                                       InodeId child_id, proto::FileType child_type) {
  const auto [entry, is_first] = entries_.try_emplace(absl::string_view(name.data(), name.size()),
                                                      EntryChange{previous_child_id});
  if (child_id == entry->second.expected_child_id) {
    entries_.erase(entry);
    return is_first ? 0 : -1;
  }
  entry->second.child_id = child_id;
  entry->second.child_type = child_type;
  return is_first ? 1 : 0;
}

void ContentChange::record_truncation(uint64_t size_bytes) {
  truncation_offset_ = std::min(size_bytes, truncation_offset_.value_or(size_bytes));
  const uint64_t length_bytes = size_bytes % kBlockBytes;
  auto first_removed = written_ranges_.lower_bound(size_bytes / kBlockBytes);
  if (first_removed != written_ranges_.end() && first_removed->first == size_bytes / kBlockBytes &&
      first_removed->second.front().begin < length_bytes) {
    auto& ranges = first_removed->second;
    ranges.erase(std::ranges::lower_bound(ranges, length_bytes, {}, &ByteRange::begin),
                 ranges.end());
    ranges.back().end = std::min(ranges.back().end, length_bytes);
    ++first_removed;
  }
  written_ranges_.erase(first_removed, written_ranges_.end());
}

void ContentChange::record_punch(const BlockRun& run) {
  if (run.begin < run.end) {
    punched_runs_.push_back(run);
    written_ranges_.erase(written_ranges_.lower_bound(run.begin),
                          written_ranges_.lower_bound(run.end));
  }
}

ContentChange::WriteGrowth ContentChange::record_write(uint64_t block_index, ByteRange range) {
  auto& ranges = written_ranges_[block_index];
  const auto first = std::ranges::lower_bound(ranges, range.begin, {}, &ByteRange::end);
  const auto end = std::ranges::upper_bound(first, ranges.end(), range.end, {}, &ByteRange::begin);
  const WriteGrowth growth{range.end - std::min(range.end, ranges.empty() ? 0 : ranges.back().end),
                           first == end};
  if (growth.is_new_range) {
    ranges.insert(first, range);
  } else {
    *first = {std::min(first->begin, range.begin), std::max(std::prev(end)->end, range.end)};
    ranges.erase(std::next(first), end);
  }
  return growth;
}

void ContentChange::encode_change(bool is_creation, DataSource read_data,
                                  proto::ObjectChange& message) const {
  if (!is_creation) {
    if (truncation_offset_) {
      message.set_truncation_offset(*truncation_offset_);
    }
    // In ascending order each insertion takes constant time.
    std::vector<BlockRun> runs = punched_runs_;
    std::ranges::sort(runs, {}, &BlockRun::begin);
    for (const BlockRun& run : runs) {
      insert_blocks(*message.mutable_punched_blocks(), run);
    }
  }
  for (const auto& [name, change] : entries_) {
    proto::EntryChange& entry = *message.add_entries();
    entry.set_name(name);
    entry.set_expected_child_id(change.expected_child_id);
    entry.set_child_id(change.child_id);
    entry.set_child_type(change.child_type);
  }
  for (const auto& [block_index, ranges] : written_ranges_) {
    for (const ByteRange& range : ranges) {
      proto::DataWrite& write = *message.add_writes();
      write.set_offset((block_index * kBlockBytes) + range.begin);
      read_data(block_index, range, *write.mutable_data());
    }
  }
}

}  // namespace epochfs
