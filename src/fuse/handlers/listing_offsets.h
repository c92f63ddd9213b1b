#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>

#include "client/operation.h"

namespace epochfs::fuse {

// Where a listing continues.
struct ListingCursor {
  uint64_t position = 0;
  std::string previous_name;  // The listing skips the names at `position` up to this one.
};

// The offsets of directory listings. glibc fails the readdir of a 32-bit program, and truncates
// its telldir, at an offset above 31 bits. A request does not say which kind of program sent it, so
// every listing gets short offsets, except where one would skip an entry. An offset between two
// names with equal hashes is valid only for its handle. Offsets below kFirstEntryPosition are left
// for "." and "..". Not thread-safe.
class ListingOffsets {
 public:
  [[nodiscard]] uint64_t open_handle() { return ++last_handle_; }
  void close_handle(uint64_t handle) { handles_.erase(handle); }
  // The root of the mount keeps its node id after a discard, so its handles are revoked instead.
  void revoke_root_handles() { last_revoked_handle_ = last_handle_; }
  [[nodiscard]] bool is_root_handle_revoked(uint64_t handle) const {
    return handle != 0 && handle <= last_revoked_handle_;
  }

  // Returns the offset at which a listing continues after `entry`.
  [[nodiscard]] uint64_t get_next_offset(uint64_t handle, const client::EntryView& entry);
  // Fails with EINVAL for an offset that is valid only for another handle.
  [[nodiscard]] Result<ListingCursor> get_cursor(uint64_t handle, uint64_t offset) const;

 private:
  struct NamedOffsets {
    absl::flat_hash_map<std::string, uint64_t> offsets;
    absl::flat_hash_map<uint64_t, ListingCursor> cursors;
  };

  absl::flat_hash_map<uint64_t, NamedOffsets> handles_;
  uint64_t last_handle_ = 0;
  uint64_t last_revoked_handle_ = 0;
  uint64_t named_offset_count_ = 0;
};

}  // namespace epochfs::fuse
