#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/lifetime.h"
#include "raft/raft_context.h"
#include "raft/store_chunk.h"
#include "raft/store_writer.h"
#include "runtime/runtime.h"
#include "storage/key_value_store.h"

namespace epochfs::raft {

using storage::kFirstReplicatedKey;

using WritesByKey = std::map<std::string, proto::KeyValueWrite>;

// A KeyValueStore together with the log position that it reflects. Each change records the position
// in the same batch, so whatever survives a crash describes itself. Changes run in the background,
// and the applied position of the context follows when they have finished.
class ReplicatedStore {
 public:
  struct Snapshot {
    std::shared_ptr<const storage::KeyValueReader> reader;
    LogPosition position;  // At least the applied position of the context.
  };

  // Reconciles the log with the store, either of which may be ahead after a crash. Terminates the
  // process on an unknown format version.
  ReplicatedStore(Runtime& runtime, RaftContext& context, storage::KeyValueStore& store);

  // Reports to the context whether the store has stalled.
  void advance_tick();

  // The end of the last batch that was passed to apply_batch, or of the installed snapshot.
  [[nodiscard]] uint64_t get_submitted_index() const { return submitted_index_; }
  // Whether ReplicaOptions::window_bytes of batches are submitted and not yet applied.
  [[nodiscard]] bool is_backlogged() const;
  // The index at which the next batch ends, if the batch is committed and can be submitted.
  [[nodiscard]] std::optional<uint64_t> find_committed_batch_end() const;
  // Reassembles the batch in (after_index, end_index]. Halts the member if it is malformed.
  [[nodiscard]] std::optional<proto::WriteBatch> read_batch(uint64_t after_index,
                                                            uint64_t end_index);
  // Adds the writes to `interval` of the batches after `position` to `writes`, up to `last_index`
  // or for about `limit_bytes` of the log. Returns the position of the last of those batches.
  [[nodiscard]] LogPosition collect_logged_writes(LogPosition position, uint64_t last_index,
                                                  uint64_t limit_bytes,
                                                  const storage::KeyInterval& interval,
                                                  WritesByKey& writes);
  // `on_applied` does not run if begin_snapshot is called first.
  void apply_batch(proto::WriteBatch batch, LogPosition position, Task on_applied);

  [[nodiscard]] const storage::KeyValueReader& get_reader() const { return store_; }
  [[nodiscard]] storage::DamageRegistry& get_damage() const { return store_.get_damage(); }
  // See KeyValueStore::verify_files. For read_in_background.
  [[nodiscard]] storage::FileScan verify_files(uint64_t number, uint64_t limit_bytes) const {
    return store_.verify_files(number, limit_bytes);
  }
  // `records` are the replicated ones of `interval` as of the submitted index.
  void repair_interval(const storage::KeyInterval& interval, proto::WriteBatch records,
                       Task on_done);
  // `key` is below kFirstReplicatedKey. A repair may erase the record, and so may a crash unless
  // `is_flushed`.
  void write_local_record(std::string_view key, std::string value, bool is_flushed);

  // Whether the store is usable and its position is readable.
  [[nodiscard]] bool can_create_snapshot() const;
  [[nodiscard]] Snapshot create_snapshot();
  // Runs `work`, which may read a snapshot, without blocking the runtime.
  void read_in_background(Task work, Task on_done) {
    writer_.use_store_in_background(std::move(work), std::move(on_done));
  }
  // The store is unusable from begin_snapshot until `on_installed` runs, also across a crash. The
  // log stays as it is until then, because it determines the member's votes.
  void begin_snapshot();
  void apply_snapshot_chunk(const proto::RaftSnapshotChunk& chunk, Task on_applied);
  void finish_snapshot(LogPosition position, bool is_suspect_copy, Task on_installed);

  // Makes the applied batches durable without blocking the runtime.
  void flush_in_background(Task on_flushed) { writer_.flush_in_background(std::move(on_flushed)); }

 private:
  // Passes the stored membership to the context, and returns the applied position.
  [[nodiscard]] std::optional<LogPosition> load_store_record(const storage::KeyValueReader& reader);
  [[nodiscard]] proto::WriteBatch add_store_record(proto::WriteBatch batch,
                                                   std::optional<LogPosition> position) const;

  RaftContext& context_;
  storage::KeyValueStore& store_;
  uint64_t submitted_index_ = 0;
  uint64_t unflushed_chunk_bytes_ = 0;
  Lifetime submitted_batches_;
  StoreWriter writer_;
};

// False only if `store` is known to reflect no log entry.
[[nodiscard]] bool is_store_filled(const storage::KeyValueReader& store);

}  // namespace epochfs::raft
