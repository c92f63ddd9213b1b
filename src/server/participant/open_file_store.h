#pragma once

#include <cstdint>
#include <string_view>

#include "model/identifiers.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The files that sleeping clients have open; see OpenFileRequest. Like a lease, a retention keeps
// an orphan allocated and reachable, but it outlasts its session. It ends with its release, or once
// LockRecordCollector finds it expired.
class OpenFileStore {
 public:
  struct Retention {
    InodeId inode_id = 0;
    uint64_t credential_id = 0;
    SessionId session_id = 0;
  };

  explicit OpenFileStore(storage::RecordStore& records);

  void add_retention(const Retention& retention, uint64_t request_number, int64_t wall_time_ns);
  // Does nothing if a request with a higher number has added it.
  void remove_retention(const Retention& retention, uint64_t request_number);

  [[nodiscard]] bool is_retained(InodeId inode_id) const;
  [[nodiscard]] bool is_retained(InodeId inode_id, uint64_t credential_id) const;

 private:
  [[nodiscard]] bool has_record(std::string_view begin_key, std::string_view end_key) const;

  storage::RecordStore& records_;
  bool may_have_records_ = true;  // Otherwise the destruction of an object needs no read.
};

}  // namespace epochfs::server
