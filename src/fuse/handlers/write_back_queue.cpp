#include "fuse/handlers/write_back_queue.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kMinChargeBytes = 64 * kKiB;
// A request starts while the charges of the running ones are below these limits.
constexpr uint64_t kFileLimitBytes = 4 * kMinChargeBytes;
constexpr uint64_t kTotalLimitBytes = (3 * kMiB) + kMinChargeBytes;
constexpr uint64_t kSmallRequestLimitBytes = 5 * kMiB;  // For one of at most kMinChargeBytes.
constexpr Duration kBlockedPollInterval = std::chrono::milliseconds(2);
constexpr Duration kDiskTimeout = std::chrono::seconds(1);

uint64_t get_charge_bytes(const FuseRequest& request) {
  return std::max(request.range.end - request.range.begin, kMinChargeBytes);
}

}  // namespace

// If the disk is full or hangs, exceeding the memory limit is better than losing the data.
void WriteBackQueue::run_request(const FuseRequestPointer& request) {
  const uint64_t file_offset = file_bytes_;
  if (may_start_request(*request) || !store_data(request->data)) {
    start_request(request);
    return;
  }
  PROBE("fuse.write_back_queued");
  queues_[request->file_id].push_back(
      {request, file_offset, std::exchange(request->data, {}).size()});
  runner_.hold_request(request);
}

// A pending mutation can last for a lease period, so only one request may wait for that in memory.
bool WriteBackQueue::may_start_request(const FuseRequest& request) {
  if (running_bytes_ != 0 && client_.is_write_back_blocked(request.file_id)) {
    if (!poll_timer_.is_pending()) {
      poll_timer_.start_once(kBlockedPollInterval, [this] { start_queued_requests(); });
    }
    return false;
  }
  const auto file = running_bytes_by_file_.find(request.file_id);
  return (file == running_bytes_by_file_.end() || file->second < kFileLimitBytes) &&
         running_bytes_ < (get_charge_bytes(request) == kMinChargeBytes ? kSmallRequestLimitBytes
                                                                        : kTotalLimitBytes);
}

void WriteBackQueue::charge_memory(const FuseRequest& request) {
  running_bytes_ += get_charge_bytes(request);
  running_bytes_by_file_[request.file_id] += get_charge_bytes(request);
}

void WriteBackQueue::release_memory(const FuseRequest& request) {
  running_bytes_ -= get_charge_bytes(request);
  const auto file = running_bytes_by_file_.find(request.file_id);
  file->second -= get_charge_bytes(request);
  if (file->second == 0) {
    running_bytes_by_file_.erase(file);
  }
}

void WriteBackQueue::start_request(const FuseRequestPointer& request) {
  charge_memory(*request);
  request->on_finished = [this, &finished = *request] {
    release_memory(finished);
    if (file_ != nullptr) {
      runtime_.post_task(lifetime_.guard_callback([this] { start_queued_requests(); }));
    }
  };
  runner_.run_request(request);
}

void WriteBackQueue::start_queued_requests() {
  InodeId previous_id = last_loaded_id_;
  for (size_t skipped_count = 0;
       skipped_count < queues_.size() && running_bytes_ < kSmallRequestLimitBytes;) {
    auto next = queues_.upper_bound(previous_id);
    next = next == queues_.end() ? queues_.begin() : next;
    previous_id = next->first;
    if (!may_start_request(*next->second.front().request)) {
      ++skipped_count;
      continue;
    }
    skipped_count = 0;
    last_loaded_id_ = next->first;
    load_request(next->second.front());
    next->second.pop_front();
    if (next->second.empty()) {
      queues_.erase(next);
    }
  }
  if (running_bytes_ == 0 && file_ != nullptr) {
    writers_.submit_job([file = std::move(file_)] {});  // Closing the file can block too.
    file_bytes_ = 0;
    loaded_ranges_.clear();
  }
}

void WriteBackQueue::load_request(const QueuedRequest& queued) {
  charge_memory(*queued.request);
  const auto data = std::make_shared<std::string>(queued.size_bytes, '\0');
  const auto read_data = [file = file_, data,
                          offset = static_cast<off_t>(queued.file_offset)]() mutable {
    if (std::cmp_not_equal(pread(file->get(), data->data(), data->size(), offset), data->size())) {
      data->clear();
    }
    file.reset();
  };
  runtime_.run_in_background(read_data, lifetime_.guard_callback([this, queued, data] {
    release_memory(*queued.request);
    loaded_ranges_.push_back({queued.file_offset, queued.file_offset + queued.size_bytes});
    const FuseRequestPointer& request = queued.request;
    if (data->size() != queued.size_bytes) {
      spdlog::error("cannot read the queued pages of inode_id={}", request->file_id);
      runner_.fail_request(request, std::errc::io_error);
    } else if (request->handle != nullptr) {
      request->data_copy = std::move(*data);
      request->data = request->data_copy;
      start_request(request);
    }
    start_queued_requests();
  }));
}

// Blocks the runtime, so that no further request is read before this data has left the memory.
bool WriteBackQueue::store_data(std::string_view data) {
  const auto is_finished_within = [this](Duration timeout) {
    return last_write_.wait_for(timeout) == std::future_status::ready;
  };
  if (last_write_.valid() && !is_finished_within(Duration::zero())) {
    return false;
  }
  if (file_ == nullptr) {
    file_ = std::make_shared<FileDescriptor>();
  }
  const auto result = std::make_shared<std::promise<bool>>();
  last_write_ = result->get_future();
  writers_.submit_job([result, file = file_, path = directory_path_, copy = std::string(data),
                       offset = static_cast<off_t>(file_bytes_),
                       ranges = std::exchange(loaded_ranges_, {})] {
    if (!file->is_valid()) {
      *file = FileDescriptor(open(path.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
    }
    for (const ByteRange& range : ranges) {
      fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(range.begin), static_cast<off_t>(range.end - range.begin));
    }
    result->set_value(
        std::cmp_equal(pwrite(file->get(), copy.data(), copy.size(), offset), copy.size()));
  });
  file_bytes_ += data.size();
  return is_finished_within(kDiskTimeout) && last_write_.get();
}

}  // namespace epochfs::fuse
