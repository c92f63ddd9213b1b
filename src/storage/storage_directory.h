#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/result.h"
#include "base/units.h"
#include "runtime/runtime.h"
#include "storage/append_log.h"
#include "storage/rocksdb_store.h"

namespace epochfs::storage {

// The subdirectory that holds the retired files: those that were too damaged to open.
inline constexpr std::string_view kDamagedName = "damaged";

struct StorageDirectoryOptions {
  std::filesystem::path path;
  // True for a shard replica. An edge has only a log.
  bool has_store = true;
  // Bounds the store's block cache and write buffers together.
  uint64_t store_memory_bytes = 128 * kMiB;
  // The log writes and syncs on the runtime's own thread, after the events that are already
  // pending. This saves two thread wake-ups per sync, and blocks the runtime meanwhile. It also
  // uses direct I/O. Meant for an edge, whose only job is to sync.
  bool is_sync_inline = false;
  // Of the log. The store's blob files are four times as large.
  uint64_t segment_bytes = 16 * kMiB;
  // See RocksDbStoreOptions for these two.
  uint64_t compaction_bytes = 48 * kMiB;
  std::function<uint64_t()> get_temporary_bytes;
  std::function<bool()> check_space_shortage;
  // Runs on any thread whose write fails for lack of space. The write is repeated when it returns.
  // If it is null, such a failure terminates the process.
  std::function<void()> on_disk_full;
  // Runs on any thread that damage keeps from continuing, once the next open is certain to find
  // that damage. The process terminates if it returns.
  std::function<void()> on_damage = [] {};
  // Replays a replica's log. Returns whether it lacks nothing that a retired log may hold.
  std::function<bool(AppendLog&)> is_log_complete;
  // Returns whether a replica's store may have applied log entries that a retired store lacks.
  std::function<bool(const KeyValueReader&)> is_store_filled;
};

// The files of one replica or edge, locked against other processes until destruction.
class StorageDirectory {
 public:
  virtual ~StorageDirectory() = default;

  [[nodiscard]] virtual AppendLog& get_log() = 0;
  // Only with `has_store`.
  [[nodiscard]] virtual DiskStore& get_store() = 0;
  [[nodiscard]] virtual bool has_retired_files() const = 0;
  // A replica calls this before it makes a promise that a restored log would lack.
  virtual void abandon_retired_log() = 0;
  // A replica calls this once its store has replaced the retired one.
  virtual void abandon_retired_store() = 0;
};

// Opens `options.path`, creating it and its parents if necessary, with mode 0700.
//
// A log or a store that is too damaged to open moves to the subdirectory "damaged", and the node's
// peers supply what it held. A replica keeps the other of the two, and the records after the last
// damage of its log. An edge starts empty. A locked directory, an unknown format version and other
// errors fail and change nothing.
//
// If a retired log becomes intact, or a retired store readable, `on_damage` runs and the next open
// restores it. An edge keeps the records of its later log too, and a replica drops them.
//
// Calls no method of `runtime`, so any thread may open. `runtime` must outlive the result.
[[nodiscard]] Result<std::unique_ptr<StorageDirectory>> open_storage_directory(
    Runtime& runtime, const StorageDirectoryOptions& options);

}  // namespace epochfs::storage
