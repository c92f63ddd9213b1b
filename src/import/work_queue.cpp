#include "import/work_queue.h"

#include <algorithm>
#include <iterator>

namespace epochfs::tree_import {

void WorkQueue::add_group(EntryGroup group) {
  const std::scoped_lock lock(mutex_);
  groups_.push_back(std::move(group));
  is_starved_ = false;
  condition_.notify_all();
}

std::optional<EntryGroup> WorkQueue::take_group() {
  std::unique_lock lock(mutex_);
  ++idle_count_;
  is_starved_ = groups_.empty();
  condition_.notify_all();
  condition_.wait(
      lock, [this] { return is_stopped_ || !groups_.empty() || idle_count_ == worker_count_; });
  if (is_stopped_ || groups_.empty()) {
    return std::nullopt;
  }
  --idle_count_;
  EntryGroup& oldest = groups_.front();
  const size_t entry_count =
      std::clamp<size_t>(oldest.entries.size() / (2 * worker_count_), 1, max_taken_entry_count_);
  const auto first = oldest.entries.end() - static_cast<ptrdiff_t>(entry_count);
  EntryGroup share{oldest.target,
                   oldest.source,
                   {std::make_move_iterator(first), std::make_move_iterator(oldest.entries.end())}};
  oldest.entries.erase(first, oldest.entries.end());
  if (oldest.entries.empty()) {
    groups_.pop_front();
  }
  is_starved_ = groups_.empty() && idle_count_ != 0;
  return share;
}

void WorkQueue::stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  condition_.notify_all();
}

}  // namespace epochfs::tree_import
