#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "model/identifiers.h"
#include "proto/check.pb.h"
#include "runtime/runtime.h"
#include "server/requester.h"
#include "storage/key_value_store.h"

namespace epochfs::server {

// A replica's store that takes a snapshot whenever it applies a check marker, and answers check
// requests from that snapshot. All replicas therefore report on the same point of the log.
class CheckedStore final : public storage::KeyValueStore {
 public:
  CheckedStore(Runtime& runtime, storage::KeyValueStore& store, ShardId shard_id);
  ~CheckedStore() override;

  // The batch that the leader proposes to start a check.
  [[nodiscard]] static proto::WriteBatch make_marker_batch(uint64_t check_id);
  // If damage has prevented the `authorization`, the reply reports only that.
  void handle_check_request(const proto::ReplicaCheckRequest& request, const Requester& requester,
                            const Result<void>& authorization);
  // Must be called in a task after apply_batch, which may run in the background.
  void start_marked_checks();
  // Lets the store collect garbage. A check that still needs one of the snapshots starts again.
  void release_idle_snapshots();
  // The scans continue.
  void fail_waiting_requests(const Error& error);

  void apply_batch(const proto::WriteBatch& batch) override;
  void flush_batches() override { store_.flush_batches(); }
  [[nodiscard]] std::shared_ptr<const storage::KeyValueReader> create_snapshot() override {
    return store_.create_snapshot();
  }
  void erase_all() override;
  [[nodiscard]] storage::DamageRegistry& get_damage() override { return store_.get_damage(); }
  void repair_interval(const storage::KeyInterval& interval,
                       const proto::WriteBatch& records) override {
    store_.repair_interval(interval, records);
  }
  storage::FileScan verify_files(uint64_t number, uint64_t limit_bytes) override {
    return store_.verify_files(number, limit_bytes);
  }

 private:
  class Check;

  struct Snapshot {
    std::shared_ptr<const storage::KeyValueReader> reader;
    uint64_t erasure_count = 0;
    proto::StoreOrigin origin = proto::STORE_ORIGIN_UNKNOWN;
  };

  [[nodiscard]] const storage::KeyValueReader& get_reader() const override { return store_; }
  Check& get_check(uint64_t check_id);

  Runtime& runtime_;
  storage::KeyValueStore& store_;
  ShardId shard_id_;
  std::atomic<uint64_t> erasure_count_ = 0;
  // The value of `erasure_count_` after the last erasure of a damaged store.
  std::atomic<uint64_t> damaged_erasure_count_ = 0;
  std::map<uint64_t, std::unique_ptr<Check>> checks_;
  std::mutex mutex_;  // Guards `new_snapshots_`, whose keys are check ids.
  std::map<uint64_t, Snapshot> new_snapshots_;
};

}  // namespace epochfs::server
