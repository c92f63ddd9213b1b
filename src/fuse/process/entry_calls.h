#pragma once

#include <cstdint>
#include <optional>

namespace epochfs::fuse {

// A system call that adds or removes a directory entry, other than open.
struct EntryCall {
  int number = 0;
  bool has_descriptors = false;  // A directory descriptor precedes each path argument.
  uint8_t path_index = 0;
  std::optional<uint8_t> second_path_index;
  bool is_rename = false;
  bool is_creation = false;  // It fails if its last name exists.
};

// Returns nullptr for any other system call.
[[nodiscard]] const EntryCall* find_entry_call(int64_t number);

}  // namespace epochfs::fuse
