// The timeouts of replies, and the write-back before the session's lease ends.

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

// Each check_lease adds at most this many concurrent drains, regardless of blocked earlier ones.
constexpr size_t kParallelDrainCount = 128;
// The kernel starts a timeout when the requesting thread runs again, and rounds it up. This matters
// only while the daemon is paused, because check_lease otherwise invalidates the caches.
constexpr Duration kTimeoutMargin = std::chrono::milliseconds(250);

}  // namespace

// Returns how long the kernel may rely on the lease for a reply that is made now.
Duration RecallSequencer::begin_lease_timeout() {
  const Duration remaining = client_->get_remaining_lease_duration();
  write_back_margin_ = std::max(write_back_margin_, remaining / 3);
  cache_expiry_time_ = std::max(cache_expiry_time_, runtime_.get_time() + remaining);
  if (!lease_timer_.is_pending()) {
    lease_timer_.start_once(std::max(remaining, write_back_margin_) - write_back_margin_,
                            [this] { check_lease(); });
  }
  return std::max(client_->begin_cache_timeout(), kTimeoutMargin) - kTimeoutMargin;
}

bool RecallSequencer::is_lease_ending() const {
  const Duration remaining = client_->get_remaining_lease_duration();
  return remaining > Duration::zero() && remaining <= write_back_margin_;
}

// Timeouts do not cover mapped pages, and the kernel does not count them down during a suspend.
void RecallSequencer::check_lease() {
  if (const Duration remaining = client_->get_remaining_lease_duration();
      remaining > write_back_margin_) {
    lease_timer_.start_once(remaining - write_back_margin_, [this] { check_lease(); });
  } else if (remaining > Duration::zero()) {
    // The edges can save a store only while the lease allows its write-back.
    PROBE("fuse.lease_ending");
    const auto file_ids =
        std::make_shared<std::vector<InodeId>>(pages_.find_reserved_files({kAllKeys}));
    std::ranges::reverse(*file_ids);
    for (size_t drain_count = 0; drain_count < kParallelDrainCount; ++drain_count) {
      drain_next_file(file_ids);
    }
    lease_timer_.start_once(std::min(remaining, write_back_margin_ / 4), [this] { check_lease(); });
  } else {
    PROBE("fuse.lease_lapsed");
    drop_all_caches();
  }
}

// Drains `file_ids` one after another, from the last, until the lease is renewed or lapses.
void RecallSequencer::drain_next_file(const std::shared_ptr<std::vector<InodeId>>& file_ids) {
  while (!file_ids->empty() && is_lease_ending()) {
    const InodeId file_id = file_ids->back();
    file_ids->pop_back();
    if (pages_.has_reservation(file_id) && !is_draining(file_id, Drain::Phase::kResizes) &&
        write_back_ranges({make_attribute_range(file_id)},
                          [this, file_ids] { drain_next_file(file_ids); })) {
      return;
    }
  }
}

// An update can need leases and the locks of directories, which a cut office can block for any
// time. The servers would expire a session that leaves it unanswered for longer than the lease
// period.
TimePoint RecallSequencer::get_update_deadline() const {
  return runtime_.get_time() +
         std::max(client_->get_remaining_lease_duration(), write_back_margin_);
}

}  // namespace epochfs::fuse
