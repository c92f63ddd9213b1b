// The wait for the write-backs that the kernel has started.
//
// Before Linux 6.16, a page counts as clean once it is copied for its write-back. The WRITE can
// then be queued behind a close, an fsync or a truncation, which hold the lock of the inode. After
// that it can wait in the BackgroundQueue, and finally in the daemon.

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

void PageCoherence::run_after_write_back(const KeyRange& range, Task task, InodeId locked_id) {
  run_for_files(list_written_files(range), std::move(task),
                [this, locked_id](InodeId file_id, const Task& on_done) {
                  start_write_back(file_id, [=, this] {
                    follow_write_backs(file_id, file_id == locked_id,
                                       [on_done](bool) { on_done(); });
                  });
                });
}

void PageCoherence::run_after_started_write_backs(Task task) {
  run_for_files(list_written_files(kAllKeys), std::move(task),
                [this](InodeId file_id, const Task& on_done) {
                  follow_write_backs(file_id, /*is_locked=*/false, [on_done](bool) { on_done(); });
                });
}

// The write-backs of a file that has lost its reservation fail, which a save must report.
std::vector<InodeId> PageCoherence::list_written_files(const KeyRange& range) {
  std::vector<InodeId> file_ids = find_reserved_files({range});
  for (const auto& [file_id, drop] : page_drops_) {
    if (drop.has_lost_reservation && !has_reservation(file_id) &&
        range.overlaps(make_object_range(file_id))) {
      file_ids.push_back(file_id);
    }
  }
  std::erase_if(file_ids, [this](InodeId file_id) {
    const KernelInode* inode = inodes_.find_inode(file_id);
    return inode == nullptr || inode->mappable_count == 0;
  });
  return file_ids;
}

void PageCoherence::run_for_files(std::vector<InodeId> file_ids, Task task, const FileStep& step) {
  if (file_ids.empty()) {
    task();
    return;
  }
  const auto remaining_count = std::make_shared<size_t>(file_ids.size());
  const Task on_file_done = [remaining_count, task = std::move(task)] {
    if (--*remaining_count == 0) {
      task();
    }
  };
  const auto queued_ids =
      std::make_shared<std::vector<InodeId>>(file_ids.rbegin(), file_ids.rend());
  for (size_t job_count = 0; job_count < kMaxParallelPageJobCount; ++job_count) {
    run_for_next_file(queued_ids, step, on_file_done);
  }
}

// Runs `step` for the files one after another, from the last.
void PageCoherence::run_for_next_file(const std::shared_ptr<std::vector<InodeId>>& file_ids,
                                      const FileStep& step, const Task& on_file_done) {
  if (file_ids->empty()) {
    return;
  }
  const InodeId file_id = file_ids->back();
  file_ids->pop_back();
  step(file_id, [=, this] {
    run_for_next_file(file_ids, step, on_file_done);
    on_file_done();
  });
}

// A drop would lose the data of a direct read that has pinned the page.
void PageCoherence::start_write_back(InodeId file_id, const Task& on_started) {
  if (!may_have_pages(file_id)) {
    on_started();
  } else if (!has_reservation(file_id)) {
    drop_pages(file_id, kAllPages, on_started);
  } else {
    kernel_.write_back_pages(file_id, [=, this](bool is_started) {
      if (is_started) {
        on_started();
      } else {
        PROBE("fuse.write_back_drops_pages");
        drop_pages(file_id, kAllPages, on_started);
      }
    });
  }
}

void PageCoherence::follow_write_backs(InodeId file_id, bool is_locked,
                                       std::function<void(bool has_probed_lock)> on_done) {
  const auto wait = std::make_shared<WriteBackWait>(
      WriteBackWait{.file_id = file_id,
                    .on_done = std::move(on_done),
                    .probe_time = runtime_.get_time() + kProbeInterval});
  if (is_locked || has_passed_lock(file_id)) {
    follow_queued_write_backs(wait);
    return;
  }
  resizes_.watch_locked_resize(file_id);
  kernel_.pass_inode_lock(file_id, [this, wait] { follow_queued_write_backs(wait); });
  write_back_waits_.push_back(wait);
  requests_.schedule_poll();
}

// Whether no write-back that has started so far can be queued behind a holder of the inode's lock.
// A truncation waits for the earlier ones, and a page job waits for the truncation.
bool PageCoherence::has_passed_lock(InodeId file_id) {
  return !has_reservation(file_id) || resizes_.has_held_lock(file_id) ||
         (requests_.has_held_request(file_id, &Request::is_truncation) && !may_have_pages(file_id));
}

void PageCoherence::follow_queued_write_backs(const std::shared_ptr<WriteBackWait>& wait) {
  if (std::exchange(wait->has_passed_lock, true)) {
    return;
  }
  requests_.get_background_queue().run_after_queued_requests(wait->file_id, [this, wait] {
    wait->last_sequence = requests_.get_last_sequence();
    if (!finish_write_back_wait(*wait)) {
      write_back_waits_.push_back(wait);
      requests_.schedule_poll();
    }
  });
}

// The task follows those that report a failed write-back to the client.
bool PageCoherence::finish_write_back_wait(WriteBackWait& wait) {
  if (requests_.has_held_request(wait.file_id, [&](const Request& request) {
        return (request.kind == RequestKind::kWriteBack &&
                request.arrival_sequence <= wait.last_sequence) ||
               request.has_erased_stores;
      })) {
    return false;
  }
  if (wait.on_done) {
    post_task(std::bind_front(std::exchange(wait.on_done, nullptr), wait.has_probed_lock));
  }
  return true;
}

void PageCoherence::review_write_back_waits() {
  for (const std::shared_ptr<WriteBackWait>& wait : std::exchange(write_back_waits_, {})) {
    if (!wait->has_passed_lock && has_passed_lock(wait->file_id)) {
      follow_queued_write_backs(wait);
    } else if (!wait->has_passed_lock && runtime_.get_time() >= wait->probe_time) {
      PROBE("fuse.write_back_probed_lock");
      wait->has_probed_lock = true;
      wait->probe_time = runtime_.get_time() + kProbeInterval;
      resizes_.probe_lock_holder(wait->file_id, [this, wait] { follow_queued_write_backs(wait); });
    }
    if (!wait->has_passed_lock || (wait->last_sequence && !finish_write_back_wait(*wait))) {
      write_back_waits_.push_back(wait);
      requests_.schedule_poll();
    }
  }
}

}  // namespace epochfs::fuse
