#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "storage/key_value_store.h"

namespace epochfs::raft {

using StoreContents = std::map<std::string, std::string>;

// Returns the replicated keys of `store`.
[[nodiscard]] StoreContents read_contents(const storage::KeyValueReader& store);

// The reference model of a group: the one sequence of batches that all members must apply. Every
// batch writes its number in that sequence, and a unique value.
class BatchHistory {
 public:
  [[nodiscard]] proto::WriteBatch make_batch(uint64_t batch_number, uint64_t value_bytes);
  // The number of the last batch that `store` reflects.
  [[nodiscard]] static uint64_t get_batch_number(const storage::KeyValueReader& store);

  // Call it before `store` applies `batch`. Fails the test if the batch is not the next one of the
  // history. Ignores the chunks of a snapshot.
  void check_batch(const storage::KeyValueReader& store, const proto::WriteBatch& batch);

  // The batches that any member has ever applied, which include all acknowledged ones.
  [[nodiscard]] uint64_t get_batch_count() const { return values_.size(); }
  [[nodiscard]] const StoreContents& get_expected_contents() const { return expected_contents_; }

 private:
  uint64_t proposal_count_ = 0;
  std::vector<std::string> values_;
  StoreContents expected_contents_;
};

// Shows each batch to a BatchHistory before `store` applies it.
class CheckedStore final : public storage::KeyValueStore {
 public:
  CheckedStore(storage::KeyValueStore& store, BatchHistory& history)
      : store_(store), history_(history) {}

  void apply_batch(const proto::WriteBatch& batch) override {
    history_.check_batch(store_, batch);
    store_.apply_batch(batch);
  }
  void flush_batches() override { store_.flush_batches(); }
  [[nodiscard]] std::shared_ptr<const storage::KeyValueReader> create_snapshot() override {
    return store_.create_snapshot();
  }
  void erase_all() override { store_.erase_all(); }
  [[nodiscard]] storage::DamageRegistry& get_damage() override { return store_.get_damage(); }
  void repair_interval(const storage::KeyInterval& interval,
                       const proto::WriteBatch& records) override {
    store_.repair_interval(interval, records);
  }

 private:
  [[nodiscard]] const storage::KeyValueReader& get_reader() const override { return store_; }

  storage::KeyValueStore& store_;
  BatchHistory& history_;
};

}  // namespace epochfs::raft
