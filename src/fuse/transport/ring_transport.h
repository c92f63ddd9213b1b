#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "fuse/transport/ring_queue.h"

namespace epochfs::fuse {

struct RingOptions {
  int device_descriptor = -1;
  uint32_t max_write_bytes = 0;
  uint64_t memory_limit_bytes = 0;  // Excludes requests and replies in transit.
  bool may_use_idle_policy = false;
  // Runs on the worker of the queue. `request` is valid until it returns, or until the reply.
  std::function<void(size_t queue_index, char* request)> dispatch_request;
  std::function<FileDescriptor()> open_root;  // Of the mount. May block.
};

// FUSE over io_uring, which serves each request on the CPU of its caller. INIT, FORGET, INTERRUPT
// and all notifications still use the device. journal/ring-transport.md has the design. All methods
// are thread-safe.
class RingTransport {
 public:
  // Changes nothing in the connection, so after a failure the device can serve it.
  [[nodiscard]] static Result<std::unique_ptr<RingTransport>> create(RingOptions options);
  ~RingTransport() { join_threads(); }

  // Follows the reply to INIT. After a failure the connection must be aborted.
  [[nodiscard]] Result<void> start_serving();
  // No thread of this process may send a request after this, unless the connection is aborted.
  void join_threads();

  [[nodiscard]] size_t get_queue_count() const { return queues_.size(); }
  // See RingQueue::leave_idle_policy.
  void leave_idle_policy(size_t queue_index) { queues_[queue_index]->leave_idle_policy(); }

  // Returns false if its request has come from the device.
  [[nodiscard]] bool try_to_send_reply(std::string_view reply);
  // Neither may be called by a worker, or under a lock that RingOptions::dispatch_request takes.
  void wait_for_replies() const;
  void wait_for_queued_requests() const;

  // For a forked child that has outlived this process. Fails the requests that the workers have
  // left, and those that have arrived since, with ENOTCONN. `file_node_id` is that of any open
  // regular file, or 0. Async-signal-safe.
  void fail_abandoned_requests(int device_descriptor, uint64_t file_node_id) const;

 private:
  struct alignas(64) EntryShard {
    Mutex mutex;
    absl::flat_hash_map<uint64_t, RingEntry*> entries ABSL_GUARDED_BY(mutex);  // By request id.
  };

  explicit RingTransport(RingOptions options) : options_(std::move(options)) {}

  [[nodiscard]] EntryShard& get_shard(uint64_t request_id);
  void dispatch_request(RingEntry& entry);
  void wait_for_barriers(bool includes_all_queues) const;
  void notify_supervisor();
  void run_supervisor(const std::stop_token& stop_token);

  const RingOptions options_;
  RingContext context_;
  std::array<EntryShard, 64> shards_;
  std::vector<std::unique_ptr<RingQueue>> queues_;  // By CPU.
  std::atomic<uint32_t> activation_count_ = 0;
  std::jthread supervisor_;
};

}  // namespace epochfs::fuse
