#include "fuse/transport/page_expiry.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <thread>
#include <utility>

#include "base/file_descriptor.h"
#include "fuse/coherence/kernel.h"
#include "fuse/transport/notifications.h"
#include "net/clock.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

// Only the slots in use take memory.
constexpr uint32_t kMaxSlotCount = 1U << 24U;
constexpr uint32_t kPassCount = 3;
constexpr Duration kBlockedFileTimeout = 5ms;
constexpr Duration kBlockedChildTimeout = 500ms;
constexpr Duration kDeadlinePollInterval = 100ms;

}  // namespace

// All fields start as the zeros of an anonymous mapping.
struct PageExpiry::SharedState {
  std::atomic<TimePoint> deadline;
  std::atomic<uint32_t> slot_count;
  std::atomic<uint32_t> next_index;                           // Counts the slots of all passes.
  std::array<std::atomic<InodeId>, kMaxSlotCount> inode_ids;  // 0 in a free slot.
  std::array<std::atomic<Pass>, kMaxSlotCount> passes;
};

Result<std::unique_ptr<PageExpiry>> PageExpiry::create() {
  static_assert(std::atomic<TimePoint>::is_always_lock_free);
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map the table of open files");
  }
  madvise(memory, sizeof(SharedState), MADV_DONTDUMP);
  return std::unique_ptr<PageExpiry>(new PageExpiry(static_cast<SharedState*>(memory)));
}

PageExpiry::~PageExpiry() { munmap(state_, sizeof(SharedState)); }

void PageExpiry::add_handle(InodeId inode_id, Pass pass) {
  if (const auto slot = slots_.find(inode_id); slot != slots_.end()) {
    ++slot->second.handle_count;
    state_->passes[slot->second.index] = std::max(state_->passes[slot->second.index].load(), pass);
    return;
  }
  if (free_slot_indexes_.empty()) {
    if (state_->slot_count == kMaxSlotCount) {
      return;
    }
    free_slot_indexes_.push_back(state_->slot_count++);
  }
  const uint32_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  state_->inode_ids[index] = inode_id;
  state_->passes[index] = pass;
  slots_[inode_id] = {.index = index, .handle_count = 1};
}

void PageExpiry::remove_handle(InodeId inode_id) {
  if (const auto slot = slots_.find(inode_id);
      slot != slots_.end() && --slot->second.handle_count == 0) {
    state_->inode_ids[slot->second.index] = 0;
    free_slot_indexes_.push_back(slot->second.index);
    slots_.erase(slot);
  }
}

void PageExpiry::set_deadline(TimePoint deadline) { state_->deadline = deadline; }

void PageExpiry::reap_children() {
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
    --child_count_;
  }
}

Duration PageExpiry::drop_expired_pages(int device_descriptor) {
  reap_children();
  const TimePoint deadline = state_->deadline;
  if (const Duration remaining = deadline - net::get_boot_time(); remaining > Duration::zero()) {
    return remaining;
  }
  if (std::exchange(expired_deadline_, deadline) != deadline) {
    state_->next_index = observed_index_ = 0;
  }
  return continue_invalidation(device_descriptor) ? kBlockedFileTimeout : kDeadlinePollInterval;
}

void PageExpiry::drop_all_pages(int device_descriptor,
                                absl::FunctionRef<void(uint64_t)> fail_requests) {
  // The kernel may have closed a file and evicted its inode, so each call gets the next one.
  const uint32_t slot_count = state_->slot_count;
  auto find_next_file = [&, index = 0U]() mutable -> InodeId {
    for (uint32_t count = 0; count < slot_count; ++count) {
      index = (index + 1) % slot_count;
      if (state_->inode_ids[index] != 0 && state_->passes[index] != Pass::kDirectories) {
        return state_->inode_ids[index];
      }
    }
    return 0;
  };
  state_->next_index = observed_index_ = 0;
  for (Duration idle_time{}; idle_time < kBlockedChildTimeout; idle_time += kBlockedFileTimeout) {
    // A blocked child would keep the connection open for ever if this process were killed.
    fail_requests(find_next_file());
    if (state_->next_index != observed_index_) {
      idle_time = {};
    }
    if (!continue_invalidation(device_descriptor) && child_count_ == 0) {
      return;
    }
    std::this_thread::sleep_for(kBlockedFileTimeout);
    reap_children();
  }
}

// An invalidation blocks at a page whose READ or write-back waits for the daemon. So it runs in
// child processes, whose number doubles whenever none of them makes progress. Returns false once it
// has started for every file.
bool PageExpiry::continue_invalidation(int device_descriptor) {
  const uint32_t next_index = state_->next_index;
  const uint32_t end_index = kPassCount * state_->slot_count;
  if (std::exchange(observed_index_, next_index) == next_index && next_index < end_index) {
    for (uint32_t count = std::clamp(child_count_, 1U, end_index - next_index); count != 0;
         --count) {
      const pid_t child_id = _Fork();
      if (child_id == 0) {
        invalidate_files(device_descriptor);
      }
      child_count_ += child_id > 0 ? 1 : 0;
    }
  }
  return next_index < end_index;
}

void PageExpiry::invalidate_files(int device_descriptor) const {
  const uint32_t slot_count = state_->slot_count;
  for (uint32_t index = state_->next_index++; index < kPassCount * slot_count;
       index = state_->next_index++) {
    const auto pass = static_cast<Pass>(index / slot_count);
    const InodeId inode_id = state_->inode_ids[index % slot_count];
    if (inode_id != 0 && state_->passes[index % slot_count] == pass) {
      send_inode_invalidation(device_descriptor, inode_id, kAllPages);
    }
  }
  _exit(0);
}

}  // namespace epochfs::fuse
