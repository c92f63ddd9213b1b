// The release of the space that cached pages hold.
//
// The client keeps its lease, so a release postpones no request and waits for no resize. Like the
// kernel's own eviction, it only writes back and drops pages. Any request can wait for the released
// space, so a release skips each page that a held request may have locked.

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/coherence/page_ranges.h"

namespace epochfs::fuse {

void PageCoherence::release_page_space(
    InodeId inode_id, const std::vector<ByteRange>& ranges,
    const std::function<void(const client::KeptPages&)>& on_done) {
  space_releases_.push_back({inode_id, ranges, on_done});
  post_task([this] { review_space_releases(); });
}

void PageCoherence::review_space_releases() {
  auto release = space_releases_.begin();
  for (size_t running_count = 0;
       release != space_releases_.end() && running_count < kMaxParallelPageJobCount;) {
    if (!advance_space_release(*release)) {
      ++running_count;
      ++release;
      requests_.schedule_poll();
      continue;
    }
    const InodeId file_id = release->file_id;
    release->kept.has_write =
        resizes_.has_held_lock(file_id) ||
        (resizes_.has_resize(file_id) &&
         !(*release->has_probed_lock && writes_.release_stalled_write(file_id)));
    release->kept.is_write_stalled = release->kept.has_write && *release->has_probed_lock;
    release->on_done(release->kept);
    release = space_releases_.erase(release);
  }
}

// Returns whether `release` is complete.
bool PageCoherence::advance_space_release(SpaceRelease& release) {
  using Phase = SpaceRelease::Phase;
  const InodeId file_id = release.file_id;
  // A polled truncation or write-back can depend on a fill, which can wait for this release.
  if (!has_reservation(file_id) ||
      std::ranges::any_of(requests_.get_polled_requests(), [=](const RequestPointer& request) {
        return request->file_id == file_id && request->delays_write_back();
      })) {
    PROBE("fuse.space_release_cancelled");
    release.kept.ranges = {kAllPages};
    return true;
  }
  if (release.phase <= Phase::kPages &&
      (skip_locked_pages(release) || release.phase == Phase::kQueued)) {
    replies_.record_notification(file_id);
    kernel_.invalidate_pages(
        file_id, release.ranges, /*may_be_dirty=*/false,
        replies_.find_threads({make_object_range(file_id)}, /*is_held_only=*/true),
        [this, file_id, on_done = start_phase(release, Phase::kPages)] {
          replies_.record_notification(file_id);
          on_done();
        });
  }
  if (release.phase == Phase::kPages && *release.is_phase_complete) {
    follow_write_backs(file_id, /*is_locked=*/false,
                       [has_probed_lock = release.has_probed_lock,
                        on_done = start_phase(release, Phase::kWriteBacks)](bool has_probed) {
                         *has_probed_lock = has_probed;
                         on_done();
                       });
  }
  return release.phase == Phase::kWriteBacks && *release.is_phase_complete;
}

// Returns the task that completes `phase`. The tasks of earlier calls no longer affect `release`.
Task PageCoherence::start_phase(SpaceRelease& release, SpaceRelease::Phase phase) {
  release.phase = phase;
  release.is_phase_complete = std::make_shared<bool>(false);
  return [this, is_complete = release.is_phase_complete] {
    *is_complete = true;
    review_space_releases();
  };
}

// Returns whether it has removed a page from `release.ranges`. The pages of a held fill have no
// data, and are reserved again before its reply. The last page of a WRITE may be dirty instead.
bool PageCoherence::skip_locked_pages(SpaceRelease& release) {
  bool has_skipped = false;
  for (const RequestPointer& request : requests_.get_held_requests(release.file_id)) {
    const bool is_fill = request->kind == RequestKind::kPageFill;
    if (!is_fill && request->kind != RequestKind::kCachedWrite) {
      continue;
    }
    const std::optional<ByteRange> pages =
        is_fill ? align_range(request->range, options_.page_bytes) : find_locked_page(*request);
    if (pages && overlaps_any(release.ranges, *pages)) {
      PROBE("fuse.space_release_skips_page");
      has_skipped = true;
      subtract_range(release.ranges, *pages);
      if (!is_fill) {
        release.kept.ranges.push_back(*pages);
      }
    }
  }
  return has_skipped;
}

}  // namespace epochfs::fuse
