#pragma once

#include <functional>
#include <vector>

#include "base/lifetime.h"
#include "client/open_file_retainer.h"
#include "client/operation/operation_queue.h"

namespace epochfs::client {

// Implements Client::suspend_session and resume_session. It never holds a call, because the kernel
// cannot freeze a waiting caller. It works in passes instead, each of which saves and retains what
// the calls have added during the previous one.
class SessionSuspender {
 public:
  struct Handlers {
    std::function<std::vector<InodeId>()> list_open_files;  // Ascending.
    // Closes the session, if there is one, and opens no other one until a call waits.
    Task stop_sessions;
    Task on_resumed;
  };

  // `upper_cache` may be null.
  SessionSuspender(Runtime& runtime, const ClientGate& gate, OperationQueue& operations,
                   OpenFileRetainer& retainer, UpperCache* upper_cache, Handlers handlers);

  void start_suspend(const SuspendOptions& options, std::function<void(Result<void>)> on_done);
  void end_suspend();
  // Call it after the gate has lost its session, and the operations were retried.
  void handle_session_end();

  // Whether the machine may be about to sleep, even if a call has opened a session since.
  [[nodiscard]] bool is_sleep_expected() const { return resume_timer_.is_pending(); }

 private:
  void start_pass();
  void flush_mutations();
  void retain_open_files();
  void finish_pass();
  [[nodiscard]] std::vector<InodeId> list_unretained_files() const;
  void finish_suspend(const Result<void>& result);

  Runtime& runtime_;
  const ClientGate& gate_;
  OperationQueue& operations_;
  OpenFileRetainer& retainer_;
  UpperCache* upper_cache_;
  Handlers handlers_;
  // These describe the unfinished suspend, if `on_done_` is set.
  std::function<void(Result<void>)> on_done_;
  bool keeps_session_ = false;
  int pass_count_ = 0;
  absl::btree_set<InodeId> retained_ids_;
  Timer reply_timer_{runtime_};
  Lifetime suspend_lifetime_;

  Timer resume_timer_{runtime_};
  Timer flush_timer_{runtime_};
};

}  // namespace epochfs::client
