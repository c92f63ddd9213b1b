#include "model/object_log.h"

#include <algorithm>
#include <functional>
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
  for (const proto::EntryChange& entry : change.entries()) {
    content_.record_entry_change(entry.name(), entry.expected_child_id(), entry.child_id(),
                                 entry.child_type());
  }
  if (change.has_truncation_offset()) {
    content_.record_truncation(change.truncation_offset());
  }
  for (int index = 0; index < get_run_count(change.punched_blocks()); ++index) {
    content_.record_punch(get_run(change.punched_blocks(), index));
  }
  for (proto::DataWrite& write : *change.mutable_writes()) {
    const uint64_t block_index = write.offset() / kBlockBytes;
    const uint64_t begin = write.offset() % kBlockBytes;
    content_.record_write(block_index, {begin, begin + write.data().size()});
    writes_[block_index].push_back(std::move(write));
  }
}

proto::ObjectChange ObjectLog::take_net_change() {
  content_.encode_change(!net_change_.has_expected_version(),
                         std::bind_front(&ObjectLog::read_data, this), net_change_);
  return std::move(net_change_);
}

// Each byte of a remaining range has the value of its last write.
void ObjectLog::read_data(uint64_t block_index, const ByteRange& range, std::string& data) {
  if (const auto writes = writes_.extract(block_index)) {
    for (const proto::DataWrite& write : writes.mapped()) {
      const uint64_t begin = write.offset() % kBlockBytes;
      block_.resize(std::max(block_.size(), begin + write.data().size()));
      write.data().copy(&block_[begin], write.data().size());
    }
  }
  data.assign(block_, range.begin, range.end - range.begin);
}

}  // namespace epochfs
