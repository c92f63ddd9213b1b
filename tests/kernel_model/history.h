#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "model/identifiers.h"

namespace epochfs::kernel_model {

// A position in the order of all starts and ends of calls. The first is 1.
using Instant = uint64_t;
inline constexpr Instant kNever = UINT64_MAX;

// Programs read and write files in cells. Each write fills a cell with a value that is unique.
inline constexpr uint64_t kCellBytes = 1024;
inline constexpr uint64_t kCellsPerPage = 4;
inline constexpr uint64_t kMaxCellCount = 48;

// The file system is checked as a set of registers.
struct Register {
  enum class Kind : uint8_t {
    kEntry,       // The inode id under `name` in a directory, or 0.
    kContent,     // The value in a cell of a file, or 0.
    kExistence,   // 1 if the cell is below the size of the file.
    kMode,        // Its read and write bits, initially all.
    kPermission,  // 1 if the mode grants other users access.
  };

  Kind kind = Kind::kEntry;
  InodeId inode_id = 0;
  uint64_t cell_index = 0;
  std::string name;

  friend auto operator<=>(const Register&, const Register&) = default;
};

// Matches every value but 0.
inline constexpr uint64_t kAnyValue = UINT64_MAX;

struct Access {
  Register target;
  uint64_t value = 0;
  // For a write by a rename: the value is whatever this register held during the call.
  std::optional<Register> source;
};

struct Call {
  enum class Kind : uint8_t {
    kOther,
    kStore,  // Through a mapping. It is no mutation of the mount until its write-back.
    // It created the entry or found it, which both count as a write of the entry.
    kOpenOrCreate,
    // Its data is in the page cache before its WRITE, so a write-back can apply it a first time.
    kCachedWrite,
    kAppend,         // Its one write has no `cell_index` yet.
    kFinalRead,      // It follows all other calls.
    kSave,           // It saved all earlier mutations, and the earlier stores to `inode_id`.
    kLoss,           // The mount reported discarded epochs or pages, or crashed.
    kLockedSection,  // It held the exclusive lock of `inode_id` throughout.
  };

  Kind kind = Kind::kOther;
  uint32_t mount_index = 0;
  Instant start = 0;
  Instant end = kNever;
  std::string description;
  InodeId inode_id = 0;
  bool has_failed = false;  // Each of its writes may or may not have taken effect.
  // The kernel may discard or undo its data, or write it back at any later time.
  bool is_unordered = false;
  // It has copied the zeros that pad a page beyond the end of the file; see README.md.
  bool has_read_padding = false;
  bool may_be_split = false;  // Set for a write, whose requests other mounts can then separate.
  std::vector<Access> reads;
  std::vector<Access> writes;
  // For a failed open with O_TRUNC: it may have truncated the file that this entry named.
  std::optional<Register> truncated_entry;
  std::optional<int64_t> modification_time_ns;  // Of `inode_id`, as a stat returned it.
};

// What the programs on all mounts did and saw.
struct History {
  [[nodiscard]] Instant take_instant() { return ++last_instant; }

  std::vector<Call> calls;
  Instant last_instant = 0;
  std::vector<std::string> violations;  // Those that a single call shows.
};

}  // namespace epochfs::kernel_model
