#include "kernel_model/linux/fuse_connection.h"

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

void wait_for_removal(Scheduler& scheduler, std::string_view reason,
                      const std::set<uint64_t>& ids) {
  scheduler.wait_until(reason, [&ids, initial_ids = ids] {
    return std::ranges::none_of(initial_ids, [&](uint64_t id) { return ids.contains(id); });
  });
}

}  // namespace

void FuseConnection::attach_daemon(Runtime& runtime, const fuse_lowlevel_ops& operations,
                                   void* handler_context) {
  runtime_ = &runtime;
  operations_ = operations;
  handler_context_ = handler_context;
}

void FuseConnection::abort_connection() {
  is_aborted_ = true;
  queued_ids_.clear();
  unwritten_ids_.clear();
  background_queue_.clear();
  while (!requests_.empty()) {
    end_request(requests_.begin()->first, ENOTCONN);
  }
}

// request_wait_answer: a signal sends one INTERRUPT. Only a fatal signal withdraws a request, and
// only before the daemon has read it.
Result<FuseReply> FuseConnection::send_request(std::string description, Dispatcher dispatcher) {
  scheduler_.allow_preemption();
  const Thread& thread = scheduler_.get_current_thread();
  std::optional<Result<FuseReply>> result;
  const uint64_t request_id = add_request(std::move(description), &thread,
                                          [&](const Result<FuseReply>& reply) { result = reply; });
  queue_request(request_id, std::move(dispatcher));
  scheduler_.wait_until("reply", [&] { return result || thread.signal != Signal::kNone; });
  if (!result && uses_ring && queued_ids_.contains(request_id)) {
    PROBE("kernel.interrupt_lost");
  } else if (!result && thread.signal == Signal::kFatal && queued_ids_.erase(request_id) != 0) {
    PROBE("kernel.request_withdrawn");
    end_request(request_id, EINTR);
  } else if (!result) {
    interrupt_request(request_id);
  }
  scheduler_.wait_until(uses_ring ? "reply after a signal" : "reply",
                        [&] { return result.has_value(); });
  return std::move(*result);
}

void FuseConnection::send_background_request(std::string description, const Thread* caller,
                                             Dispatcher dispatcher, ReplyCallback on_reply) {
  if (caller != nullptr) {  // fuse_block_alloc.
    scheduler_.wait_until("background slot",
                          [this] { return active_background_ids_.size() < max_background_count; });
  }
  if (const uint64_t request_id =
          add_request(std::move(description), caller, std::move(on_reply))) {
    background_queue_.emplace_back(request_id, std::move(dispatcher));
    flush_background_queue();
  }
}

void FuseConnection::send_forget(std::string description, Dispatcher dispatcher) {
  queue_request(add_request(std::move(description), nullptr, [](const Result<FuseReply>&) {}),
                std::move(dispatcher));
}

// flush_bg_queue.
void FuseConnection::flush_background_queue() {
  while (!background_queue_.empty() && active_background_ids_.size() < max_background_count) {
    auto [request_id, dispatcher] = std::move(background_queue_.front());
    background_queue_.pop_front();
    active_background_ids_.insert(request_id);
    queue_request(request_id, std::move(dispatcher));
  }
  if (!background_queue_.empty()) {
    PROBE("kernel.background_request_queued");
  }
}

// Returns 0 if the request has failed.
uint64_t FuseConnection::add_request(std::string description, const Thread* caller,
                                     ReplyCallback on_reply) {
  if (is_aborted_) {
    on_reply(make_failure(ENOTCONN));
    return 0;
  }
  const uint64_t request_id = ++last_request_id_;
  fuse_req& request = requests_[request_id];
  request.connection = this;
  request.id = request_id;
  request.description = std::move(description);
  request.on_reply = std::move(on_reply);
  if (caller != nullptr) {
    request.context = {.uid = caller->user_id, .gid = caller->user_id, .pid = caller->id};
  }
  scheduler_.log_event("request {} {}", request_id, request.description);
  return request_id;
}

void FuseConnection::queue_request(uint64_t request_id, Dispatcher dispatcher) {
  if (request_id == 0) {
    return;
  }
  queued_ids_.insert(request_id);
  run_on_worker([this, request_id, dispatcher = std::move(dispatcher)] {
    if (queued_ids_.erase(request_id) != 0) {
      dispatcher(operations_, &requests_.at(request_id));
      scheduler_.wake_threads();
    }
  });
}

void FuseConnection::interrupt_request(uint64_t request_id) {
  run_on_worker([this, request_id] {
    const auto request = requests_.find(request_id);
    if (request != requests_.end() && !unwritten_ids_.contains(request_id)) {
      PROBE("kernel.request_interrupted");
      request->second.is_interrupted = true;
      if (request->second.on_interrupt) {
        request->second.on_interrupt();
      }
    }
  });
}

void FuseConnection::send_reply(fuse_req& request, int error_number) {
  CHECK(unwritten_ids_.insert(request.id).second, "request={} has two replies",
        request.description);
  const fuse_entry_param& entry = request.reply.entry;
  if (entry.attr.st_ino == 0) {
    scheduler_.log_event("reply {} {}: error={} bytes={} entry_timeout={:.3f}", request.id,
                         request.description, error_number, request.reply.data.size(),
                         entry.entry_timeout);
  } else {
    scheduler_.log_event(
        "reply {} {}: inode={:x} size={} mode={:o} attribute_timeout={:.3f} entry_timeout={:.3f}",
        request.id, request.description, entry.attr.st_ino, entry.attr.st_size, entry.attr.st_mode,
        entry.attr_timeout, entry.entry_timeout);
  }
  run_on_worker([this, request_id = request.id, error_number] {
    unwritten_ids_.erase(request_id);
    end_request(request_id, error_number);
  });
}

void FuseConnection::end_request(uint64_t request_id, int error_number) {
  {
    const auto node = requests_.extract(request_id);
    const fuse_req& request = node.mapped();
    if (active_background_ids_.erase(request_id) != 0) {
      flush_background_queue();
    }
    request.on_reply(error_number == 0 ? Result<FuseReply>(request.reply)
                                       : make_failure(error_number));
  }
  scheduler_.wake_threads();
}

void FuseConnection::run_on_worker(Task task) {
  SeededRandom& random = scheduler_.get_random();
  const Duration max_stall = uses_ring ? 5000us : 300us;
  runtime_->start_timer(random.draw_duration(1us, random.draw_chance(95) ? 10us : max_stall),
                        std::move(task));
}

void FuseConnection::wait_for_replies() {
  wait_for_removal(scheduler_, "unwritten replies", unwritten_ids_);
}

void FuseConnection::wait_for_queued_requests() {
  wait_for_removal(scheduler_, "queued requests", queued_ids_);
}

std::string FuseConnection::describe_requests() const {
  std::string text;
  for (const auto& [request_id, request] : requests_) {
    text += fmt::format("\n  request {} of thread {}: {}", request_id, request.context.pid,
                        request.description);
  }
  return text;
}

}  // namespace epochfs::kernel_model
