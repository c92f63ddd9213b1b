#include "fuse/handlers/write_back_queue.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/probe.h"

namespace epochfs::fuse {
namespace {

constexpr uint32_t kMaxRunningCount = 4;

}  // namespace

// If the disk is full, exceeding the memory limit is better than losing the data.
void WriteBackQueue::run_request(const FuseRequestPointer& request) {
  const uint64_t file_offset = file_bytes_;
  if (running_count_ < kMaxRunningCount || !store_data(request->data)) {
    start_request(request);
    return;
  }
  PROBE("fuse.write_back_queued");
  queue_.push_back({request, file_offset, std::exchange(request->data, {}).size()});
  runner_.hold_request(request);
}

void WriteBackQueue::start_request(const FuseRequestPointer& request) {
  ++running_count_;
  request->on_finished = [this] {
    --running_count_;
    if (!queue_.empty()) {
      runtime_.post_task(lifetime_.guard_callback([this] { start_queued_requests(); }));
    }
  };
  runner_.run_request(request);
}

void WriteBackQueue::start_queued_requests() {
  while (!queue_.empty() && running_count_ < kMaxRunningCount) {
    const auto [request, file_offset, size_bytes] = std::move(queue_.front());
    queue_.pop_front();
    request->data_copy.resize(size_bytes);
    request->data = request->data_copy;
    const auto offset = static_cast<off_t>(file_offset);
    if (std::cmp_not_equal(pread(file_.get(), request->data_copy.data(), size_bytes, offset),
                           size_bytes)) {
      spdlog::error("cannot read the queued pages of inode_id={}", request->file_id);
      runner_.fail_request(request, std::errc::io_error);
    } else if (request->handle != nullptr) {
      start_request(request);
    }
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
              static_cast<off_t>(size_bytes));
  }
  if (queue_.empty()) {
    file_ = {};
    file_bytes_ = 0;
  }
}

bool WriteBackQueue::store_data(std::string_view data) {
  if (!file_.is_valid()) {
    file_ = FileDescriptor(
        open(directory_path_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  const bool is_stored = std::cmp_equal(
      pwrite(file_.get(), data.data(), data.size(), static_cast<off_t>(file_bytes_)), data.size());
  file_bytes_ += is_stored ? data.size() : 0;
  return is_stored;
}

}  // namespace epochfs::fuse
