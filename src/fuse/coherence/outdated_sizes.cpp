#include "fuse/coherence/outdated_sizes.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

// A read that obtained the last page before it was dropped compares with the size afterwards, and
// would return the zeros at the end of that page. It has this long to complete.
constexpr Duration kIdleDuration = 20ms;
constexpr Duration kReviewInterval = 5ms;
// A READ within this time after a GETATTR is attributed to read(2), which has obtained the size.
constexpr Duration kSizeRequestLifetime = 1s;
constexpr uint64_t kMinProvisionalSizeBytes = uint64_t{1} << 62;
// The notification locks the page at the new size. A READ that held this lock would deadlock the
// mount, so the page is unpredictable.
constexpr uint64_t kProvisionalRangeCount = uint64_t{1} << 29;
constexpr uint64_t kProvisionalRangeBytes = 4 * kGiB;

}  // namespace

OutdatedSizes::OutdatedSizes(Runtime& runtime, Notifier& notifier, KernelCache& cache,
                             CacheInvalidator& invalidator, PendingReadCheck has_pending_read)
    : runtime_(runtime),
      notifier_(notifier),
      cache_(cache),
      invalidator_(invalidator),
      has_pending_read_(std::move(has_pending_read)),
      timer_(runtime) {}

void OutdatedSizes::record_recall(InodeId inode_id) {
  File& file = files_[inode_id];
  file.is_outdated = true;
  file.use_time = runtime_.get_time();
  unreviewed_ids_.insert(inode_id);
  if (!timer_.is_pending()) {
    timer_.start_once(kIdleDuration, [this] { review_files(); });
  }
}

void OutdatedSizes::record_read_reply(InodeId inode_id, bool has_attributes) {
  if (const auto file = files_.find(inode_id); file != files_.end()) {
    file->second.use_time = runtime_.get_time();
    if (has_attributes) {
      file->second.size_request_time = file->second.use_time;
    }
  }
}

void OutdatedSizes::record_failed_refresh(InodeId inode_id) {
  if (const auto file = files_.find(inode_id); file != files_.end()) {
    file->second.is_outdated = false;
  }
}

bool OutdatedSizes::is_provisional(InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  return file != files_.end() && file->second.is_provisional;
}

bool OutdatedSizes::needs_refresh(InodeId inode_id, bool is_end_of_file) const {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end()) {
    return false;
  }
  const File& file = entry->second;
  if (is_end_of_file) {
    return file.is_outdated || file.is_provisional;
  }
  return file.is_outdated && file.size_request_time < runtime_.get_time() - kSizeRequestLifetime;
}

void OutdatedSizes::review_files() {
  absl::erase_if(unreviewed_ids_, [this](InodeId inode_id) { return try_to_raise_size(inode_id); });
  if (!unreviewed_ids_.empty()) {
    timer_.start_once(kReviewInterval, [this] { review_files(); });
  }
}

bool OutdatedSizes::try_to_raise_size(InodeId inode_id) {
  const auto entry = files_.find(inode_id);
  KernelInode* inode = cache_.find_inode(inode_id);
  // An append would start at the provisional size, and a write makes the kernel ignore a refresh.
  if (entry == files_.end() || !entry->second.is_outdated || inode == nullptr ||
      inode->open_count == 0 || inode->writer_count != 0 || inode->has_attributes) {
    return true;
  }
  File& file = entry->second;
  const TimePoint now = runtime_.get_time();
  if (now < std::max(file.use_time, inode->notification_time) + kIdleDuration ||
      inode->write_back_count != 0 || has_pending_read_(inode_id)) {
    return false;
  }
  if (inode->has_pages) {
    invalidator_.write_back_files({inode_id}, [] {});
    return false;
  }
  PROBE("fuse.provisional_size");
  const uint64_t range_index = runtime_.generate_random_number() % kProvisionalRangeCount;
  notifier_.raise_size(inode_id, kMinProvisionalSizeBytes + range_index * kProvisionalRangeBytes);
  ++inode->notification_count;
  inode->notification_time = now;
  file.is_outdated = false;
  file.is_provisional = true;
  return true;
}

}  // namespace epochfs::fuse
