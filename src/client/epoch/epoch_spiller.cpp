#include "client/epoch/epoch_spiller.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>
#include <thread>
#include <utility>

#include "base/probe.h"
#include "base/thread_start.h"

namespace epochfs::client {
namespace {

// A task may drop the last reference, and freeing the blocks of the file waits for its disk.
void close_in_background(const FileDescriptor* file) {
  std::optional<std::jthread> thread =
      file->is_valid() ? try_start_thread([file](const auto&) { delete file; }) : std::nullopt;
  if (thread) {
    thread->detach();
  } else {
    delete file;
  }
}

}  // namespace

void EpochSpiller::add_change_set(const std::shared_ptr<StoredChangeSet>& change_set,
                                  uint64_t backlog_bytes) {
  // Other writes can exceed the limit by a few epochs.
  if (!context_.options.spill_directory_path.empty() &&
      backlog_bytes > 2 * context_.get_backlog_limit_bytes()) {
    PROBE("client.epoch_spilled");
    queue_.push_back(change_set);
    start_job();
  }
}

void EpochSpiller::start_job() {
  if (queue_.empty() || std::exchange(is_job_running_, true)) {
    return;
  }
  const auto write_change_sets = [queue = std::exchange(queue_, {}), file = file_,
                                  path = context_.options.spill_directory_path] {
    std::shared_ptr<const FileDescriptor> descriptor = file->descriptor.lock();
    if (descriptor == nullptr) {
      descriptor = {
          new FileDescriptor(open(path.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR)),
          close_in_background};
      *file = {descriptor};
    }
    for (const std::weak_ptr<StoredChangeSet>& element : queue) {
      if (const std::shared_ptr<StoredChangeSet> change_set = element.lock()) {
        change_set->move_to_file(descriptor, file->size_bytes);
        file->size_bytes += change_set->get_size_bytes();
      }
    }
  };
  context_.runtime.run_in_background(write_change_sets, lifetime_.guard_callback([this] {
    is_job_running_ = false;
    start_job();
  }));
}

}  // namespace epochfs::client
