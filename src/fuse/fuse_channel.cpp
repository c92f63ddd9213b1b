#include "fuse/fuse_channel.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>

#include "base/cpu_count.h"
#include "base/thread_name.h"
#include "fuse/kernel_protocol.h"

namespace epochfs {
namespace {

// A worker that finds this many requests in a row without waiting activates another one. One caller
// alone queues up to three: a RELEASE, a FORGET and its next request.
constexpr uint32_t kBacklogRequestCount = 4;
// For this long after a backlog, all active workers poll for an expected request.
constexpr Duration kBacklogMemoryDuration = std::chrono::milliseconds(2);
constexpr uint32_t kMaxDefaultWorkerCount = 8;
constexpr Duration kDefaultBusyPollDuration = std::chrono::microseconds(50);
// With fewer CPUs, a polling thread takes the time of its callers.
constexpr uint32_t kMinBusyPollCpuCount = 4;

ssize_t read_message(int descriptor, void* buffer, size_t size_bytes, void* /*context*/) {
  return read(descriptor, buffer, size_bytes);
}

}  // namespace

uint32_t get_default_worker_count() {
  return std::clamp(get_cpu_count() / 2, 1U, kMaxDefaultWorkerCount);
}

Duration get_default_busy_poll_duration() {
  return get_cpu_count() >= kMinBusyPollCpuCount ? kDefaultBusyPollDuration : Duration::zero();
}

Result<std::unique_ptr<FuseChannel>> FuseChannel::create(Serializer serializer,
                                                         fuse_lowlevel_ops operations,
                                                         FuseChannelOptions options) {
  std::unique_ptr<FuseChannel> channel(new FuseChannel(std::move(serializer), std::move(options)));
  if (!channel->stop_event_.is_valid()) {
    return make_system_error("cannot create an eventfd");
  }
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  for (const char* argument : {"epochfs", "-o", channel->options_.mount_options.c_str()}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  if (operations.init == nullptr) {
    operations.init = [](void* context, fuse_conn_info* connection) {
      negotiate_capabilities(context, connection);
      connection->max_write = static_cast<FuseChannel*>(context)->options_.max_write_bytes;
    };
  }
  channel->session_ = fuse_session_new(&arguments, &operations, sizeof(operations), channel.get());
  fuse_opt_free_args(&arguments);
  if (channel->session_ == nullptr) {
    return make_error(std::errc::invalid_argument, "libfuse rejected mount_options={:?}",
                      channel->options_.mount_options);
  }
  return channel;
}

FuseChannel::FuseChannel(Serializer serializer, FuseChannelOptions options)
    : serializer_(std::move(serializer)),
      options_(std::move(options)),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      workers_(options_.max_worker_count) {}

FuseChannel::~FuseChannel() {
  stop_workers();
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) {
      worker.thread.join();
    }
  }
  if (session_ != nullptr) {
    fuse_session_unmount(session_);
    fuse_session_destroy(session_);
  }
}

Result<void> FuseChannel::mount_at(const std::string& mount_path, void* handler_context) {
  mount_path_ = mount_path;
  handler_context_ = handler_context;
  if (fuse_session_mount(session_, mount_path.c_str()) != 0) {
    return make_error(std::errc::io_error, "cannot mount {:?} with options {:?}", mount_path,
                      options_.mount_options);
  }
  const int descriptor = fuse_session_fd(session_);
  const fuse_custom_io io{.writev = DispatchScope::write_message, .read = read_message};
  if (fuse_session_custom_io(session_, &io, descriptor) != 0 ||
      fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error("cannot configure the FUSE device");
  }
  for (Worker& worker : workers_) {
    worker.thread = std::thread([this, &worker] { run_worker(worker); });
  }
  activate_worker();
  return {};
}

void FuseChannel::wait_for_replies() const {
  for (const Worker& worker : workers_) {
    const uint64_t phase = worker.reply_phase;
    while (phase % 2 == 1 && worker.reply_phase == phase) {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }
}

std::map<std::string, uint64_t> FuseChannel::get_request_counts() const {
  std::map<std::string, uint64_t> counts;
  for (uint32_t opcode = 0; opcode < request_counts_.size(); ++opcode) {
    if (request_counts_[opcode] != 0) {
      counts[get_opcode_name(opcode)] += request_counts_[opcode];
    }
  }
  return counts;
}

void* FuseChannel::get_handler_context(fuse_req_t handle) {
  return static_cast<FuseChannel*>(fuse_req_userdata(handle))->handler_context_;
}

bool FuseChannel::must_clear_set_id_bits() { return DispatchScope::has_clear_set_id_flag(); }

// Idle workers wait here and not on the device, where each request would wake one of them.
void FuseChannel::run_worker(Worker& worker) {
  set_thread_name("fuse-worker");

  const auto buffer = std::make_unique_for_overwrite<char[]>(kRequestBufferBytes);
  while (true) {
    {
      std::unique_lock lock(mutex_);
      activation_.wait(lock, [this] { return is_stopping_ || pending_activation_count_ != 0; });
      if (is_stopping_) {
        return;
      }
      --pending_activation_count_;
    }
    serve_requests(worker, buffer.get());
  }
}

void FuseChannel::serve_requests(Worker& worker, char* buffer) {
  const int descriptor = fuse_session_fd(session_);
  uint32_t consecutive_count = 0;
  auto poll_deadline = std::chrono::steady_clock::now() + options_.busy_poll_duration;
  while (!is_stopping_) {
    if (serve_request(worker, buffer, ++consecutive_count % kBacklogRequestCount == 0)) {
      poll_deadline = std::chrono::steady_clock::now() + options_.busy_poll_duration;
      continue;
    }
    if (errno != EAGAIN && errno != EINTR && errno != ENOENT) {
      stop_workers();
      if (options_.on_unmounted) {
        options_.on_unmounted();
      }
      return;
    }
    consecutive_count = 0;
    if (std::chrono::steady_clock::now() >= poll_deadline) {
      const bool is_request_expected = options_.is_request_expected();
      if (!(is_request_expected && has_recent_backlog()) && try_to_deactivate_worker()) {
        return;
      }
      if (is_request_expected) {
        std::this_thread::yield();
        continue;
      }
      std::array<pollfd, 2> events{{{descriptor, POLLIN, 0}, {stop_event_.get(), POLLIN, 0}}};
      poll(events.data(), events.size(), -1);
    }
  }
}

// close(2) does not wait for the RELEASE that removes a lock, so a lock request must not pass it.
bool FuseChannel::serve_request(Worker& worker, char* buffer, bool must_activate_worker) {
  ++worker.read_phase;
  const bool has_request = read(fuse_session_fd(session_), buffer, kRequestBufferBytes) > 0;
  if (has_request && must_activate_worker) {
    activate_worker();
  }
  const bool must_wait = has_request && is_lock_request(buffer);
  if (has_request && !must_wait) {
    dispatch_request(worker, buffer);
  }
  ++worker.read_phase;
  if (must_wait) {
    wait_for_earlier_requests();
    dispatch_request(worker, buffer);
  }
  return has_request;
}

void FuseChannel::wait_for_earlier_requests() const {
  for (const Worker& worker : workers_) {
    const uint64_t phase = worker.read_phase;
    while (phase % 2 == 1 && worker.read_phase == phase) {
      std::this_thread::yield();
    }
  }
}

void FuseChannel::dispatch_request(Worker& worker, char* buffer) {
  {
    DispatchScope scope(fuse_session_fd(session_), buffer);
    const fuse_buf request{.size = scope.translate_request(), .mem = buffer};
    serializer_([&] {
      ++worker.reply_phase;
      ++request_counts_[std::min<size_t>(scope.get_opcode(), request_counts_.size() - 1)];
      if (is_refusing_) {
        scope.refuse_request();
      } else {
        fuse_session_process_buf(session_, &request);
      }
    });
  }
  ++worker.reply_phase;
}

bool FuseChannel::has_recent_backlog() const {
  return std::chrono::steady_clock::now() - backlog_time_.load(std::memory_order_relaxed) <
         kBacklogMemoryDuration;
}

void FuseChannel::activate_worker() {
  backlog_time_.store(std::chrono::steady_clock::now(), std::memory_order_relaxed);
  {
    const std::lock_guard lock(mutex_);
    if (active_worker_count_ == workers_.size() || pending_activation_count_ != 0) {
      return;
    }
    ++active_worker_count_;
    ++pending_activation_count_;
  }
  activation_.notify_one();
}

bool FuseChannel::try_to_deactivate_worker() {
  const std::lock_guard lock(mutex_);
  if (active_worker_count_ - pending_activation_count_ == 1) {
    return false;
  }
  --active_worker_count_;
  return true;
}

void FuseChannel::stop_workers() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  activation_.notify_all();
  eventfd_write(stop_event_.get(), 1);
}

}  // namespace epochfs
