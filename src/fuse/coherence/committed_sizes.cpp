// The size of an open file that another client is changing.
//
// sendfile, splice, copy_file_range and page faults stop at the kernel's size without a request.
// Acquiring the lease again would take it from the writer. So while an open file is not leased, its
// committed size is polled, and the kernel's size is raised to that. Such a call then sends a READ.

#include <algorithm>
#include <bit>
#include <chrono>
#include <functional>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kSizePollInterval = std::chrono::seconds(1);

// A program that uses the new size acquires the lease, and the next recall resets `age_in_polls`.
// So only idle files back off. The periods are powers of two, so that those files share requests.
uint64_t get_poll_period(uint64_t age_in_polls) {
  constexpr uint64_t kMinPollCountPerPeriod = 8;
  constexpr uint64_t kMaxPeriod = 64;
  return std::bit_floor(std::clamp<uint64_t>(age_in_polls / kMinPollCountPerPeriod, 1, kMaxPeriod));
}

}  // namespace

void Coherence::follow_committed_size(InodeId inode_id) {
  unleased_files_[inode_id] = size_poll_count_;
  if (!size_timer_.is_pending()) {
    size_timer_.start_periodic(kSizePollInterval, [this] { poll_committed_sizes(); });
  }
}

void Coherence::poll_committed_sizes() {
  absl::erase_if(unleased_files_, [this](const auto& entry) {
    const KernelInode* inode = inodes_.find_inode(entry.first);
    return inode == nullptr || !may_be_open(*inode) || inode->has_attributes;
  });
  if (unleased_files_.empty()) {
    size_timer_.cancel();
    return;
  }
  ++size_poll_count_;
  std::vector<InodeId> due_ids;
  for (const auto& [inode_id, recall_poll_count] : unleased_files_) {
    if (size_poll_count_ % get_poll_period(size_poll_count_ - recall_poll_count) == 0 &&
        inodes_.find_inode(inode_id)->mappable_count == 0) {
      PROBE("fuse.size_polled");
      due_ids.push_back(inode_id);
    }
  }
  // Without OPEN requests, only a FORGET shows that a file is closed.
  if (!options_.has_open_requests && !due_ids.empty()) {
    std::vector<UnusedInode> inodes(due_ids.size());
    std::ranges::transform(due_ids, inodes.begin(), [](InodeId id) { return UnusedInode{id}; });
    kernel_.release_inodes(std::move(inodes));
  }
  for (const InodeId inode_id : due_ids) {
    client_->read_committed_status(
        inode_id, lifetime_.guard_callback(
                      [this, inode_id, sequence = last_sequence_](const proto::Status* status) {
                        if (status != nullptr) {
                          apply_committed_size(sequence, inode_id, *status);
                        }
                      }));
  }
}

// `status` may be outdated, so the size stays unconfirmed. A page could expose its padding.
void Coherence::apply_committed_size(uint64_t poll_sequence, InodeId inode_id,
                                     const proto::Status& status) {
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || status.size_bytes() <= inode->reported.size_bytes ||
      inode->has_attributes || inode->has_pages || inode->mappable_count != 0 ||
      inode->invalidation_id > poll_sequence || invalidations_.contains(inode->invalidation_id) ||
      find_activity(inode_id) != nullptr) {
    return;
  }
  PROBE("fuse.size_raised");
  record_size(*inode, status.size_bytes());
  raise_size(inode_id, status.size_bytes(), [] {});
}

}  // namespace epochfs::fuse
