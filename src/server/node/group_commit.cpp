#include "server/node/group_commit.h"

#include <iterator>
#include <utility>

#include "base/probe.h"
#include "base/units.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kTargetProposalBytes = 4 * kMiB;

}  // namespace

void GroupCommit::run_after_writes(Task task) {
  pending_tasks_.push_back(std::move(task));
  schedule_flush();
}

void GroupCommit::run_after_commit(Task task) {
  is_proposal_required_ = true;
  run_after_writes(std::move(task));
}

void GroupCommit::allow_proposal_split(uint64_t upcoming_bytes) {
  const uint64_t pending_bytes = get_pending_bytes();
  if (pending_bytes > 0 && pending_bytes + upcoming_bytes > kTargetProposalBytes) {
    PROBE("node.proposal_split");
    propose_pending_writes();
  }
}

std::optional<std::string> GroupCommit::get_value(std::string_view key) const {
  return records_->get_value(key);
}

void GroupCommit::scan_range(std::string_view begin, std::string_view end,
                             const storage::KeyValueVisitor& visitor) const {
  records_->scan_range(begin, end, visitor);
}

void GroupCommit::put_record(std::string_view key, std::string value) {
  records_->put_record(key, std::move(value));
  is_proposal_required_ = true;
  schedule_flush();
}

void GroupCommit::erase_record(std::string_view key) {
  records_->erase_record(key);
  is_proposal_required_ = true;
  schedule_flush();
}

uint64_t GroupCommit::get_pending_bytes() const { return records_->get_pending_bytes(); }

proto::WriteBatch GroupCommit::take_write_batch() { return records_->take_write_batch(); }

void GroupCommit::mark_batch_applied() { records_->mark_batch_applied(); }

void GroupCommit::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    runtime_.post_task(lifetime_.guard_callback([this] { flush_pending_work(); }));
  }
}

void GroupCommit::flush_pending_work() {
  is_flush_scheduled_ = false;
  if (is_proposal_required_) {
    propose_pending_writes();
  } else if (tasks_by_proposal_.empty()) {
    run_tasks(std::exchange(pending_tasks_, {}));
  } else {
    std::ranges::move(pending_tasks_, std::back_inserter(tasks_by_proposal_.back()));
    pending_tasks_.clear();
  }
}

void GroupCommit::propose_pending_writes() {
  is_proposal_required_ = false;
  tasks_by_proposal_.push_back(std::exchange(pending_tasks_, {}));
  replica_.propose_batch(take_write_batch(), lifetime_.guard_callback([this] {
    std::vector<Task> tasks = std::move(tasks_by_proposal_.front());
    tasks_by_proposal_.pop_front();
    run_tasks(std::move(tasks));
  }),
                         lifetime_.guard_callback([this] { mark_batch_applied(); }));
}

void GroupCommit::run_tasks(std::vector<Task> tasks) {
  for (Task& task : tasks) {
    std::exchange(task, nullptr)();
    allow_proposal_split(0);
  }
}

}  // namespace epochfs::server
