#include "fuse/handlers/idle_reservation_sweeper.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <memory>

#include "fuse/handlers/fuse_adapter.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(20);
constexpr Duration kPassInterval = std::chrono::seconds(5);
constexpr uint64_t kPassesPerRetry = 60;  // For the files that an earlier pass has found in use.

// Returns whether no page of the file is left. That is unknown before Linux 6.5.
bool evict_unused_pages(int descriptor) {
  constexpr int kCachestatNumber = 451;
  const std::array<uint64_t, 2> whole_file{};
  std::array<uint64_t, 5> page_counts{};  // The first includes all cached pages.
  const auto count_pages = [&] {
    return syscall(kCachestatNumber, descriptor, whole_file.data(), page_counts.data(), 0) == 0;
  };
  return count_pages() && posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0 &&
         count_pages() && page_counts[0] == 0;
}

// Returns a read-write descriptor of `file` that one of the threads has, or -1. `duplicates` owns
// it.
int duplicate_read_write_descriptor(const std::vector<pid_t>& thread_ids, const MountedFile& file,
                                    std::vector<FileDescriptor>& duplicates) {
  for (const pid_t thread_id : thread_ids) {
    const std::optional<ThreadStatus> status = read_thread_status(thread_id);
    for (const int descriptor : list_descriptors(thread_id, file).value_or(std::vector<int>())) {
      const int duplicate =
          duplicates.emplace_back(duplicate_descriptor(status ? status->process_id : 0, descriptor))
              .get();
      if (is_descriptor_of_file(duplicate, file).value_or(false) &&
          (fcntl(duplicate, F_GETFL) & O_ACCMODE) == O_RDWR) {
        return duplicate;
      }
    }
  }
  return -1;
}

}  // namespace

IdleReservationSweeper::IdleReservationSweeper(FuseAdapter& adapter)
    : adapter_(adapter), pass_timer_(adapter.get_runtime()) {
  sweep_next_file();
}

void IdleReservationSweeper::sweep_next_file() {
  // The close of a duplicate would consume the error of a failed write-back.
  if (remaining_ids_.empty() || adapter_.get_client().get_status().discarded) {
    pass_timer_.start_once(kPassInterval, [this] {
      const TimePoint begin_time =
          ++pass_count_ % kPassesPerRetry == 0 ? TimePoint::min() : idle_time_;
      idle_time_ = adapter_.get_runtime().get_time() - kIdleTimeout;
      remaining_ids_ = adapter_.get_coherence().list_idle_reservations(begin_time, idle_time_);
      sweep_next_file();
    });
    return;
  }
  const MountedFile file{adapter_.get_channel().get_locator().get_device_number(),
                         remaining_ids_.back()};
  remaining_ids_.pop_back();
  const auto is_evicted = std::make_shared<bool>(false);
  const auto evict_pages = [file, is_evicted,
                            thread_ids = adapter_.list_mappable_openers(file.inode_id)] {
    std::vector<FileDescriptor> duplicates;
    *is_evicted = evict_unused_pages(duplicate_read_write_descriptor(thread_ids, file, duplicates));
    return duplicates;
  };
  DescriptorProber& prober = adapter_.get_process_checks().get_prober();
  prober.start_probe(
      {file.inode_id, evict_pages, [this, &prober, file, is_evicted](bool is_finished) {
         // A close waits for the write-backs of its file.
         prober.run_after_closes(
             file.inode_id, [this, file, is_unused = is_finished && *is_evicted] {
               if (is_unused) {
                 adapter_.get_coherence().end_idle_reservation(file.inode_id, idle_time_);
               }
               sweep_next_file();
             });
       }});
}

}  // namespace epochfs::fuse
