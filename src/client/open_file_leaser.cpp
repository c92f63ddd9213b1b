#include "client/open_file_leaser.h"

#include "model/range_map.h"
#include "model/watch_update.h"

namespace epochfs::client {
namespace {

// Each file has its own request, so that a denial or a cut holder delays no other one.
constexpr size_t kMaxOperationCount = 1024;
// For all objects that the kernel knows, which must not overload the servers after a cut.
constexpr size_t kMaxSpeculativeOperationCount = 32;
constexpr size_t kMaxUpdateCount = 4;
constexpr Duration kUpdateTimeout = std::chrono::seconds(2);

}  // namespace

OpenFileLeaser::OpenFileLeaser(Runtime& runtime, OperationQueue& operations,
                               std::vector<InodeId> inode_ids, UpperCache* upper_cache,
                               bool knows_open_files, Task on_leased)
    : runtime_(runtime),
      operations_(operations),
      upper_cache_(upper_cache),
      on_leased_(std::move(on_leased)),
      max_operation_count_(knows_open_files ? kMaxOperationCount : kMaxSpeculativeOperationCount),
      remaining_ids_(std::move(inode_ids)),
      outdated_count_(remaining_ids_.size()),
      update_deadline_(runtime.get_time() + (knows_open_files ? kUpdateTimeout : Duration())) {
  start_operations();
  if (upper_cache == nullptr) {
    return;
  }
  watched_ids_ = upper_cache->list_watched_inodes(kAllKeys);
  std::erase_if(watched_ids_,
                [&](InodeId inode_id) { return upper_cache->is_file_open(inode_id); });
  for (size_t count = 0; count < kMaxUpdateCount; ++count) {
    update_next_directory();
  }
}

// The updates since the expiry of the previous session are lost.
void OpenFileLeaser::update_next_directory() {
  if (!watched_ids_.empty()) {
    const InodeId inode_id = watched_ids_.back();
    watched_ids_.pop_back();
    upper_cache_->apply_update(make_watch_update(inode_id, proto::WatchUpdate::KIND_ACCESS),
                               lifetime_.guard_callback([this] { update_next_directory(); }));
  }
}

OpenFileLeaser::~OpenFileLeaser() {
  for (const auto& [inode_id, operation_id] : operation_ids_) {
    operations_.cancel_operation(operation_id);
  }
}

void OpenFileLeaser::start_operations() {
  while (!remaining_ids_.empty() && operation_ids_.size() < max_operation_count_) {
    const InodeId inode_id = remaining_ids_.back();
    remaining_ids_.pop_back();
    operation_ids_[inode_id] = operations_.run_operation([this, inode_id](Operation& operation) {
      if (const auto access = operation.get_access(inode_id);
          access || access.error().code != kWouldBlock) {
        runtime_.post_task(lifetime_.guard_callback([this, inode_id] {
          update_file(inode_id);
          operation_ids_.erase(inode_id);
          start_operations();
          if (has_leased_files()) {
            on_leased_();
          }
        }));
      }
    });
  }
}

// The file may have changed since the previous session expired.
void OpenFileLeaser::update_file(InodeId inode_id) {
  if (upper_cache_ == nullptr || !upper_cache_->is_file_open(inode_id) ||
      !upper_cache_->apply_update(make_watch_update(inode_id, proto::WatchUpdate::KIND_ACCESS),
                                  lifetime_.guard_callback([this] { --outdated_count_; }))) {
    --outdated_count_;
  }
}

}  // namespace epochfs::client
