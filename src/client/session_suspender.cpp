#include "client/session_suspender.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <string>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr int kMaxPassCount = 3;
// The network may have stopped. Exceeds a failover, and is below the timeout of the sleep hook.
constexpr Duration kReplyTimeout = std::chrono::seconds(3);
// The sleep discards the epochs that are unsaved when it begins, so none waits to be folded.
constexpr Duration kFlushInterval = std::chrono::milliseconds(10);

}  // namespace

SessionSuspender::SessionSuspender(Runtime& runtime, const ClientGate& gate,
                                   OperationQueue& operations, OpenFileRetainer& retainer,
                                   UpperCache* upper_cache, Handlers handlers)
    : runtime_(runtime),
      gate_(gate),
      operations_(operations),
      retainer_(retainer),
      upper_cache_(upper_cache),
      handlers_(std::move(handlers)) {}

void SessionSuspender::start_suspend(const SuspendOptions& options,
                                     std::function<void(Result<void>)> on_done) {
  finish_suspend(make_error(std::errc::operation_canceled, "another suspend has started"));
  on_done_ = std::move(on_done);
  keeps_session_ = options.keeps_session;
  pass_count_ = 0;
  resume_timer_.start_once(options.max_duration, [this] { end_suspend(); });
  flush_timer_.start_periodic(kFlushInterval, [this] {
    if (Session* session = gate_.session;
        session != nullptr &&
        session->pipeline.get_last_user_sequence() > session->pipeline.get_committed_sequence()) {
      session->pipeline.request_flush(session->pipeline.get_last_user_sequence());
    }
  });
  if (gate_.session == nullptr) {
    handle_session_end();
  } else {
    start_pass();
  }
}

void SessionSuspender::end_suspend() {
  resume_timer_.cancel();
  flush_timer_.cancel();
  finish_suspend(
      make_error(std::errc::operation_canceled, "the client resumed before its session had ended"));
  handlers_.on_resumed();
}

void SessionSuspender::handle_session_end() {
  if (!on_done_) {
    return;
  }
  if (!keeps_session_ && operations_.get_waiting_count() == 0) {
    handlers_.stop_sessions();
  }
  finish_suspend(gate_.check_nothing_discarded());
}

void SessionSuspender::start_pass() {
  ++pass_count_;
  if (upper_cache_ == nullptr || gate_.session->cache.get_page_reservations().empty() ||
      !upper_cache_->write_back_ranges(
          {kAllKeys}, suspend_lifetime_.guard_callback([this] { flush_mutations(); }))) {
    flush_mutations();
  }
}

// The files are retained even after a discard, which finish_pass reports.
void SessionSuspender::flush_mutations() {
  operations_.run_operation([this, on_flushed = suspend_lifetime_.guard_callback(
                                       [this] { retain_open_files(); })](Operation& operation) {
    if (const Result<void> result = operation.flush_mutations();
        result || result.error().code != kWouldBlock) {
      runtime_.post_task(on_flushed);
    }
  });
}

void SessionSuspender::retain_open_files() {
  reply_timer_.start_once(kReplyTimeout, [this] {
    finish_suspend(make_error(std::errc::timed_out,
                              "the mount is flushed, but keeps session_id={}, because the servers "
                              "do not answer",
                              gate_.session->context.session_id));
  });
  const std::vector<InodeId> inode_ids = list_unretained_files();
  retained_ids_.insert(inode_ids.begin(), inode_ids.end());
  retainer_.retain_files(
      *gate_.session, inode_ids,
      suspend_lifetime_.guard_callback([this](const Result<void>& result) {
        reply_timer_.cancel();
        if (result) {
          finish_pass();
        } else {
          finish_suspend(make_error(result.error().code, "the servers cannot retain open files: {}",
                                    result.error().message));
        }
      }));
}

void SessionSuspender::finish_pass() {
  // An idle session serves no call without the network either, so keeping it only delays others.
  if (const Result<void> result = gate_.check_nothing_discarded();
      !result || (keeps_session_ && !gate_.session->lease.is_idle())) {
    finish_suspend(result);
    return;
  }
  const SessionId session_id = gate_.session->context.session_id;
  const std::optional<SessionLoss> loss = gate_.session->find_loss_at_end();
  if (!loss && operations_.get_waiting_count() == 0 && list_unretained_files().empty()) {
    PROBE("client.session_suspended");
    handlers_.stop_sessions();
  } else if (loss != SessionLoss::kLock && pass_count_ < kMaxPassCount) {
    start_pass();
  } else if (loss == SessionLoss::kLock || loss == SessionLoss::kPages) {
    const std::string subject =
        loss == SessionLoss::kLock
            ? fmt::format("a file lock on <inode {}>",
                          gate_.session->locks.list_held_locks().begin()->first.inode_id)
            : "writable pages";
    finish_suspend(make_error(std::errc::device_or_resource_busy,
                              "the mount is flushed, but keeps session_id={}, which holds {}",
                              session_id, subject));
  } else {
    // The next call would open a new session at once.
    PROBE("client.suspend_keeps_used_session");
    spdlog::info("the suspend keeps session_id={}, because calls use it", session_id);
    finish_suspend({});
  }
}

std::vector<InodeId> SessionSuspender::list_unretained_files() const {
  std::vector<InodeId> inode_ids = handlers_.list_open_files();
  std::erase_if(inode_ids, [this](InodeId inode_id) { return retained_ids_.contains(inode_id); });
  return inode_ids;
}

void SessionSuspender::finish_suspend(const Result<void>& result) {
  suspend_lifetime_.cancel_callbacks();
  reply_timer_.cancel();
  retained_ids_.clear();
  if (on_done_) {
    std::exchange(on_done_, nullptr)(result);
  }
}

}  // namespace epochfs::client
