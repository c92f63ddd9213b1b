#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "storage/record_store.h"
#include "storage/storage_directory.h"
#include "support/simulated_world.h"

namespace epochfs::storage {

// The storage work of one leader and one follower on a real disk, without consensus or network.
class ReplicaPipeline {
 public:
  using Changes = std::function<void(RecordStore&)>;

  // `page_bytes` is 0 for one physical record per key.
  ReplicaPipeline(const std::filesystem::path& directory, uint64_t page_bytes);

  // Runs `changes`, then serializes, logs, syncs, parses and applies their batch.
  void commit_changes(const Changes& changes);
  // Empties the page cache, as a change of leader does.
  void reset_records();
  // Prints one table row with the cost of `run_phase` for each of `operation_count` operations.
  void measure_phase(std::string_view name, uint64_t operation_count, const Task& run_phase);
  static void print_table_header();

 private:
  void flush_store();

  SimulatedWorld world_{1};  // Only runs the tasks of the log.
  uint64_t page_bytes_;
  std::unique_ptr<StorageDirectory> storage_;
  std::unique_ptr<RecordStore> records_;
  AppendLog::Position flushed_position_ = 0;
  AppendLog::Position last_position_ = 0;
  uint64_t logged_bytes_ = 0;
  double leader_cpu_seconds_ = 0;
};

}  // namespace epochfs::storage
