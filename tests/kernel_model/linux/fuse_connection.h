#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "fuse/transport/libfuse.h"
#include "kernel_model/linux/scheduler.h"

namespace epochfs::kernel_model {

class FuseConnection;

struct ListedEntry {
  std::string name;
  uint64_t next_offset = 0;
  fuse_entry_param parameters{};  // `ino` is 0 if the entry has no attributes.
};

struct FuseReply {
  fuse_entry_param entry{};  // The reply to a GETATTR or SETATTR uses its attribute fields.
  fuse_file_info info{};
  std::string data;
  std::vector<ListedEntry> listed_entries;
};

// Calls the handler of one request.
using Dispatcher = std::function<void(const fuse_lowlevel_ops&, fuse_req_t)>;
using ReplyCallback = std::function<void(const Result<FuseReply>&)>;

[[nodiscard]] inline tl::unexpected<Error> make_failure(int error_number) {
  return tl::unexpected(Error{static_cast<std::errc>(error_number)});
}

}  // namespace epochfs::kernel_model

// The type behind fuse_req_t, which libfuse leaves incomplete.
struct fuse_req {  // NOLINT(readability-identifier-naming)
  epochfs::kernel_model::FuseConnection* connection = nullptr;
  uint64_t id = 0;
  std::string description;
  fuse_ctx context{};
  epochfs::kernel_model::ReplyCallback on_reply;
  epochfs::kernel_model::FuseReply reply;

  bool is_interrupted = false;
  std::function<void()> on_interrupt;
};

namespace epochfs::kernel_model {

// The queues between the kernel and the daemon (fs/fuse/dev.c). The daemon has several workers, so
// a request or a reply can overtake an earlier one by some microseconds.
//
// Over io_uring (fs/fuse/dev_uring.c) each CPU has a queue, whose worker can stall for
// milliseconds. No signal withdraws a request, and one that precedes its delivery sends no
// INTERRUPT.
class FuseConnection {
 public:
  explicit FuseConnection(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Must precede the first request.
  void attach_daemon(Runtime& runtime, const fuse_lowlevel_ops& operations, void* handler_context);
  // fuse_abort_conn: fails all requests with ENOTCONN. The daemon must not run afterwards.
  void abort_connection();
  [[nodiscard]] bool is_aborted() const { return is_aborted_; }

  // fuse_simple_request: the calling thread sleeps until the reply, and applies it when it runs.
  Result<FuseReply> send_request(std::string description, Dispatcher dispatcher);
  // fuse_simple_background: `on_reply` runs while the daemon writes the reply. The request waits in
  // bg_queue while `max_background_count` others are active. A `caller` first waits for a slot.
  void send_background_request(std::string description, const Thread* caller, Dispatcher dispatcher,
                               ReplyCallback on_reply);
  // fuse_queue_forget.
  void send_forget(std::string description, Dispatcher dispatcher);

  // For the daemon.
  void send_reply(fuse_req& request, int error_number);
  [[nodiscard]] void* get_handler_context() const { return handler_context_; }
  // Each is called by a thread of the daemon, like the FuseChannel method of the same name.
  void wait_for_replies();
  void wait_for_queued_requests();

  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }
  [[nodiscard]] uint64_t get_request_count() const { return requests_.size(); }
  [[nodiscard]] std::string describe_requests() const;

  bool uses_ring = false;
  uint64_t max_background_count = UINT64_MAX;
  uint64_t recovery_count = 0;  // The runs of `epochfs recover`.

 private:
  uint64_t add_request(std::string description, const Thread* caller, ReplyCallback on_reply);
  void queue_request(uint64_t request_id, Dispatcher dispatcher);
  void flush_background_queue();
  void run_on_worker(Task task);
  void end_request(uint64_t request_id, int error_number);
  void interrupt_request(uint64_t request_id);

  Scheduler& scheduler_;
  Runtime* runtime_ = nullptr;
  fuse_lowlevel_ops operations_{};
  void* handler_context_ = nullptr;
  std::map<uint64_t, fuse_req> requests_;
  std::set<uint64_t> queued_ids_;     // Not dispatched yet.
  std::set<uint64_t> unwritten_ids_;  // Answered, but the reply has not reached the kernel.
  std::set<uint64_t> active_background_ids_;
  std::deque<std::pair<uint64_t, Dispatcher>> background_queue_;
  uint64_t last_request_id_ = 0;
  bool is_aborted_ = false;
};

}  // namespace epochfs::kernel_model
