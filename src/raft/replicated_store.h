#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/lifetime.h"
#include "raft/raft_context.h"
#include "runtime/runtime.h"
#include "storage/key_value_store.h"

namespace epochfs::raft {

// Keys below this one belong to the replica.
inline constexpr std::string_view kFirstReplicatedKey = "\x01";

// A KeyValueStore together with the log position that it reflects. Each change records the position
// in the same batch and in the context, so whatever survives a crash describes itself.
class ReplicatedStore {
 public:
  // Reconciles the log with the store, either of which may be ahead after a crash. Terminates the
  // process on an unknown format version.
  ReplicatedStore(Runtime& runtime, RaftContext& context, storage::KeyValueStore& store);
  // Waits for a running flush.
  ~ReplicatedStore();

  // The index at which the next batch ends, if the batch is committed and can be applied.
  [[nodiscard]] std::optional<uint64_t> find_committed_batch_end() const;
  // Reassembles the batch in (after_index, end_index]. Halts the member if it is malformed.
  [[nodiscard]] std::optional<proto::WriteBatch> read_batch(uint64_t after_index,
                                                            uint64_t end_index);
  void apply_batch(proto::WriteBatch batch, LogPosition position);

  [[nodiscard]] std::shared_ptr<const storage::KeyValueReader> create_snapshot() {
    return store_.create_snapshot();
  }
  // The store is unusable from begin_snapshot until `on_installed` runs, also across a crash. The
  // log stays as it is until then, because it determines the member's votes.
  void begin_snapshot();
  void apply_snapshot_chunk(const proto::WriteBatch& batch) { store_.apply_batch(batch); }
  void finish_snapshot(LogPosition position, Task on_installed);

  // Makes the applied batches durable without blocking the runtime.
  void flush_in_background(Task on_flushed);

 private:
  // Keeps background work away from the store once this object is destroyed.
  struct FlushGate {
    std::mutex mutex;
    bool is_closed = false;
  };

  // Passes the stored membership to the context, and returns the applied position.
  [[nodiscard]] std::optional<LogPosition> load_store_record();
  void write_batch(proto::WriteBatch batch, std::optional<LogPosition> position);

  Runtime& runtime_;
  RaftContext& context_;
  storage::KeyValueStore& store_;
  std::shared_ptr<FlushGate> flush_gate_ = std::make_shared<FlushGate>();
  Lifetime lifetime_;
};

}  // namespace epochfs::raft
