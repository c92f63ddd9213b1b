#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "raft/replica.h"
#include "runtime/runtime.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The records of a leader for one term. Proposes their changes as one Raft entry after the events
// that are pending, and runs tasks once the changes are committed. Tasks run in order of
// registration, and never inside a call of this class.
class GroupCommit final : public storage::RecordStore {
 public:
  GroupCommit(Runtime& runtime, raft::Replica& replica,
              std::unique_ptr<storage::RecordStore> records)
      : runtime_(runtime), replica_(replica), records_(std::move(records)) {}

  // Runs `task` once all earlier writes are committed.
  void run_after_writes(Task task);
  // Also waits until a quorum has confirmed the term since this call.
  void run_after_commit(Task task);
  // Proposes the writes so far if, with `upcoming_bytes`, they exceed the target size.
  void allow_proposal_split(uint64_t upcoming_bytes);

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override;
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override {
    return records_->read_value(key);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor) const override;
  void scan_keys(std::string_view begin, std::string_view end,
                 const std::function<bool(std::string_view key)>& visitor) const override {
    records_->scan_keys(begin, end, visitor);
  }
  void put_record(std::string_view key, std::string value) override;
  void erase_record(std::string_view key) override;
  [[nodiscard]] uint64_t get_pending_bytes() const override;

 private:
  [[nodiscard]] proto::WriteBatch take_write_batch() override;
  void mark_batch_applied() override;

  void schedule_flush();
  void flush_pending_work();
  void propose_pending_writes();
  void run_tasks(std::vector<Task> tasks);

  Runtime& runtime_;
  raft::Replica& replica_;
  std::unique_ptr<storage::RecordStore> records_;
  std::vector<Task> pending_tasks_;
  std::deque<std::vector<Task>> tasks_by_proposal_;  // Of the proposals in flight, oldest first.
  bool is_proposal_required_ = false;
  bool is_flush_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
