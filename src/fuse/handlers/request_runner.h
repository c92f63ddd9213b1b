#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "client/client.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/caller.h"
#include "fuse/process/lost_locks.h"
#include "fuse/transport/libfuse.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// A kernel request that may have to wait.
struct FuseRequest : Request {
  // One attempt. It either replies and succeeds, or fails without replying. It fails with
  // kPostponed if it has arranged for a later RequestRunner::run_request.
  using Body = std::function<Result<void>(FuseRequest&, client::Operation&)>;

  FuseRequest(fuse_req_t request_handle, Caller request_caller, Body request_body)
      : handle(request_handle), caller(std::move(request_caller)), body(std::move(request_body)) {
    thread_id = caller.get_thread_id();
  }

  [[nodiscard]] std::shared_ptr<FuseRequest> get_pointer() {
    return std::static_pointer_cast<FuseRequest>(shared_from_this());
  }

  fuse_req_t handle;               // nullptr once answered.
  InodeId addressed_inode_id = 0;  // See FuseChannel::get_dispatched_inode_id.
  Caller caller;
  Body body;
  // Optional. Whether a signal that does not end the process cancels the request now.
  std::function<bool()> is_cancelled_by_any_signal;
  Task reply_to_signal;  // Optional. Answers the request in place of EINTR.
  Task on_finished;      // Optional. Runs after the reply, possibly within an attempt.
  // Bulk input. Points into the receive buffer, and is copied only if the request waits.
  std::string_view data;

  // Owned by ProcessChecks.
  std::shared_ptr<LostLockCheck> lost_lock_check;
  bool has_checked_lost_mappings = false;

  // Owned by RequestRunner.
  std::string data_copy;
  std::optional<bool> has_lost_interrupt;  // Absent until it is checked.
  client::Client::OperationId operation_id = 0;
  // Whether this attempt returns the result of a committed mutation. No check may fail it.
  bool is_replayed = false;
  bool is_applied = false;  // Its mutation can take effect even if it is cancelled.
};

using FuseRequestPointer = std::shared_ptr<FuseRequest>;

// Runs requests as client operations, without blocking a thread, and cancels interrupted ones.
// Follows the threading rule of its Runtime.
class RequestRunner {
 public:
  RequestRunner(Runtime& runtime, client::Client& client, Coherence& coherence)
      : client_(client),
        coherence_(coherence),
        interrupt_timer_(runtime),
        signal_check_timer_(runtime),
        fill_check_timer_(runtime) {}

  // Over io_uring, the kernel sends no INTERRUPT for a signal that precedes a request's delivery.
  void expect_lost_interrupts() { may_lose_interrupts_ = true; }

  // Each does nothing if the request has been answered.
  void run_request(const FuseRequestPointer& request);
  void fail_request(const FuseRequestPointer& request, std::errc code);

  // Keeps a request that will be run later, and makes it interruptible.
  void hold_request(const FuseRequestPointer& request);
  void fail_all_requests(std::errc code);
  void fail_requests_for_inodes(const absl::btree_set<InodeId>& inode_ids, std::errc code);
  // Returns the highest `arrival_sequence` of a held request that waits for no file lock, or 0.
  [[nodiscard]] uint64_t get_last_held_sequence() const;
  // The lowest one, or UINT64_MAX.
  [[nodiscard]] uint64_t get_first_held_sequence() const;
  // Returns the thread of each held page fill through the handle.
  [[nodiscard]] std::vector<pid_t> list_filling_threads(uint64_t file_handle) const;

 private:
  static void handle_interrupt(fuse_req_t handle, void* runner);

  void run_attempt(const FuseRequestPointer& request, client::Operation& operation);
  void finish_request(const FuseRequestPointer& request, std::errc code = {});
  void detect_lost_interrupts();
  void cancel_terminated_requests();
  void schedule_fill_check();
  void cancel_terminated_fills();

  client::Client& client_;
  Coherence& coherence_;
  absl::btree_map<uint64_t, FuseRequestPointer> held_requests_;  // By arrival_sequence.
  Timer interrupt_timer_;
  Timer signal_check_timer_;
  Timer fill_check_timer_;
  bool may_lose_interrupts_ = false;
};

}  // namespace epochfs::fuse
