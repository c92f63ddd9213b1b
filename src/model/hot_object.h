#pragma once

#include <cstdint>

#include "proto/model.pb.h"

// An object is hot while several sessions make mergeable changes to it: changes to the entries of a
// directory, under leases on single names, or to the times of a regular file. The shard then
// computes the status from each change, and no lease keeps its times and entry counts current. A
// change returns once the shard has applied it, and each read of those fields is a request.
namespace epochfs {

// What some entry changes do to the status of their directory.
struct DirectoryDelta {
  int64_t time_ns = 0;
  int64_t entry_count = 0;
  int64_t subdirectory_count = 0;

  // `count` is 1 for an added entry and -1 for a removed one.
  void count_entry(proto::FileType child_type, int64_t count) {
    entry_count += count;
    subdirectory_count += child_type == proto::FILE_TYPE_DIRECTORY ? count : 0;
  }
  void add_counts_to(proto::Status& status) const {
    status.set_entry_count(status.entry_count() + static_cast<uint64_t>(entry_count));
    status.set_subdirectory_count(status.subdirectory_count() +
                                  static_cast<uint64_t>(subdirectory_count));
  }
};

// The modification and change times always advance, whichever clock `delta.time_ns` came from.
void merge_directory_delta(const DirectoryDelta& delta, proto::Status& status);
// Applies the time updates of `change` to the status of a hot file. Its change time always
// advances.
void merge_time_updates(const proto::Status& change, proto::Status& status);

}  // namespace epochfs
