// GETLK, SETLK and SETLKW, which carry fcntl and flock locks on regular files, and the IOCTL that
// identifies the holders of a lost lock.

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <chrono>
#include <tuple>
#include <utility>

#include "fuse/handlers/control_ioctl.h"
#include "fuse/handlers/handlers.h"
#include "fuse/transport/ring_transport.h"

namespace epochfs::fuse {
namespace {

// Even a free lock takes round trips, so a periodic signal would otherwise cancel every attempt.
constexpr Duration kUninterruptedDuration = std::chrono::milliseconds(500);

proto::LockMode get_lock_mode(bool is_shared, bool is_exclusive) {
  if (is_exclusive) {
    return proto::LOCK_MODE_EXCLUSIVE;
  }
  return is_shared ? proto::LOCK_MODE_SHARED : proto::LOCK_MODE_NONE;
}

// The kernel has made the start absolute and the length non-negative.
client::FileLock make_fcntl_lock(InodeId inode_id, const fuse_file_info& info,
                                 const struct flock& lock) {
  const auto begin_offset = static_cast<uint64_t>(lock.l_start);
  return {.target = {inode_id, proto::LOCK_FAMILY_FCNTL},
          .range = {begin_offset, lock.l_len == 0 ? kMaxLockOffset : begin_offset + lock.l_len,
                    get_lock_mode(lock.l_type == F_RDLCK, lock.l_type == F_WRLCK)},
          .owner_id = info.lock_owner,
          .file_handle = info.fh,
          .process_id = static_cast<uint32_t>(lock.l_pid)};
}

void reply_with_conflict(fuse_req_t handle, const std::optional<client::FileLock>& conflict) {
  struct flock lock{};
  lock.l_type = F_UNLCK;
  if (conflict) {
    const auto& [begin_offset, end_offset, mode] = conflict->range;
    lock.l_type = mode == proto::LOCK_MODE_EXCLUSIVE ? F_WRLCK : F_RDLCK;
    lock.l_start = static_cast<off_t>(begin_offset);
    lock.l_len = end_offset == kMaxLockOffset ? 0 : static_cast<off_t>(end_offset - begin_offset);
    lock.l_pid = static_cast<pid_t>(conflict->process_id);
  }
  fuse_reply_lock(handle, &lock);
}

// Adds the request to the waiters, unless its wait would close a cycle.
Result<void> check_no_deadlock(FuseRequest& request, const client::FileLock& lock) {
  FuseAdapter& adapter = get_adapter(request.handle);
  LockWaiters& waiters = adapter.get_process_checks().get_lock_waiters();
  const pid_t thread_id = request.caller.get_thread_id();
  switch (waiters.detect_deadlock(adapter.get_client(), lock, thread_id)) {
    case LockWaiters::Deadlock::kCertain:
      return make_error(std::errc::resource_deadlock_would_occur,
                        "thread_id={} would wait for itself on inode_id={}", thread_id,
                        lock.target.inode_id);
    case LockWaiters::Deadlock::kPending:
      return adapter.wait_for_caller_sleep(request);
    case LockWaiters::Deadlock::kNone:
      break;
  }
  if (!request.on_finished) {
    request.on_finished = waiters.add_waiter(lock, thread_id);
  }
  return {};
}

// An append takes its offset from the kernel's size. Under a lock, that must include the changes of
// the previous holder. Until then the lock is provisional, so a signal or an expiry can undo it.
class SizeConfirmingLocker {
 public:
  // One attempt of Operation::lock_range.
  Result<std::optional<client::FileLock>> lock_range(FuseRequest& request,
                                                     client::Operation& operation,
                                                     client::FileLock lock,
                                                     client::LockAction action) {
    lock.call_id = request.arrival_sequence;
    lock.is_provisional = true;
    if (auto conflict = operation.lock_range(lock, action); !conflict || *conflict) {
      return conflict;
    }
    if (!std::exchange(was_granted_, true)) {
      handle_first_grant(request, lock);
    }
    // A lock call reports no error of the file's attributes, so that only ends the wait.
    if (auto result = get_adapter(request.handle)
                          .get_coherence()
                          .get_attributes()
                          .confirm_size(request, operation, lock.target.inode_id);
        !result &&
        (result.error().code == client::kWouldBlock || result.error().code == kPostponed)) {
      return tl::unexpected(std::move(result.error()));
    }
    lock.is_provisional = false;
    return operation.lock_range(lock, action);
  }

 private:
  static void handle_first_grant(FuseRequest& request, const client::FileLock& provisional_lock) {
    request.is_cancelled_by_any_signal = [start_time = std::chrono::steady_clock::now()] {
      return std::chrono::steady_clock::now() >= start_time + kUninterruptedDuration;
    };
    request.on_finished = [&client = get_adapter(request.handle).get_client(), provisional_lock,
                           remove_waiter = std::move(request.on_finished)] {
      std::ignore = client.unlock_range(provisional_lock);  // It splits no lock, so it cannot fail.
      if (remove_waiter) {
        remove_waiter();
      }
    };
  }

  bool was_granted_ = false;
};

// close(2) does not wait for the RELEASE that removes a lock, and that may be in another ring.
bool may_have_passed_release(FuseAdapter& adapter, const client::FileLock& lock) {
  const auto conflict = adapter.get_client().find_local_conflict(lock);
  return conflict && adapter.find_open_file(conflict->file_handle)
                         .map([](const OpenFile* file) { return file->may_unlock_soon; })
                         .value_or(true);
}

void run_lock_request(fuse_req_t handle, const client::FileLock& lock, client::LockAction action) {
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer lock_request = adapter.make_request(
      handle,
      [&adapter, lock, action, locker = SizeConfirmingLocker(),
       unchecked_ring = adapter.get_channel().get_ring()](
          FuseRequest& request, client::Operation& operation) mutable -> Result<void> {
        RETURN_IF_ERROR(adapter.find_open_file(lock.file_handle));
        if (const RingTransport* ring = std::exchange(unchecked_ring, nullptr);
            ring != nullptr && may_have_passed_release(adapter, lock)) {
          return adapter.repeat_after_work(request, [ring] { ring->wait_for_queued_requests(); });
        }
        if (action == client::LockAction::kWait && lock.target.family == proto::LOCK_FAMILY_FCNTL) {
          RETURN_IF_ERROR(check_no_deadlock(request, lock));
        }
        const bool needs_size =
            action != client::LockAction::kTest && adapter.may_have_changed_file(lock.file_handle);
        ASSIGN_OR_RETURN(const auto conflict,
                         needs_size ? locker.lock_range(request, operation, lock, action)
                                    : operation.lock_range(lock, action));
        if (action == client::LockAction::kTest) {
          reply_with_conflict(request.handle, conflict);
        } else {
          fuse_reply_err(request.handle, conflict ? EAGAIN : 0);
        }
        return {};
      });
  if (action == client::LockAction::kWait) {
    lock_request->is_cancelled_by_any_signal = [&adapter, lock,
                                                start_time = std::chrono::steady_clock::now()] {
      return adapter.get_client().find_local_conflict(lock) ||
             std::chrono::steady_clock::now() >= start_time + kUninterruptedDuration;
    };
  }
  lock_request->file_handle = lock.file_handle;
  if (action != client::LockAction::kTest) {
    adapter.get_process_checks().handle_lock_call(lock, lock_request->thread_id);
  }
  adapter.get_runner().run_request(lock_request);
}

void set_lock(fuse_req_t handle, const client::FileLock& lock, bool is_blocking) {
  if (lock.range.mode != proto::LOCK_MODE_NONE) {
    run_lock_request(handle, lock,
                     is_blocking ? client::LockAction::kWait : client::LockAction::kTry);
    return;
  }
  const Result<void> result = get_adapter(handle).get_client().unlock_range(lock);
  fuse_reply_err(handle, result ? 0 : static_cast<int>(result.error().code));
}

void handle_getlk(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* info,
                  struct flock* lock) {
  run_lock_request(handle, make_fcntl_lock(inode_id, *info, *lock), client::LockAction::kTest);
}

void handle_setlk(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* info, struct flock* lock,
                  int is_blocking) {
  set_lock(handle, make_fcntl_lock(inode_id, *info, *lock), is_blocking != 0);
}

void handle_flock(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* info, int flags) {
  set_lock(handle,
           {.target = {inode_id, proto::LOCK_FAMILY_FLOCK},
            .range = {.mode = get_lock_mode((flags & LOCK_SH) != 0, (flags & LOCK_EX) != 0)},
            .owner_id = info->lock_owner,
            .file_handle = info->fh,
            .process_id = FuseChannel::get_locking_process_id()},
           (flags & LOCK_NB) == 0);
}

void handle_ioctl(fuse_req_t handle, fuse_ino_t /*inode_id*/, unsigned command, void* argument,
                  fuse_file_info* info, unsigned /*flags*/, const void* /*input*/,
                  size_t /*input_bytes*/, size_t /*output_bytes*/) {
  if (command == kCompareHandleCommand) {
    fuse_reply_ioctl(handle, reinterpret_cast<uintptr_t>(argument) == info->fh ? 1 : 0, nullptr, 0);
  } else if (FuseAdapter& adapter = get_adapter(handle); command == kControlHandoverCommand) {
    // Closing a copy of the caller's descriptor can send a request to this mount.
    const auto result = std::make_shared<Result<void>>();
    adapter.get_runtime().run_in_background(
        [=, &adopt = adapter.get_options().adopt_control_socket, caller = *fuse_req_ctx(handle)] {
          *result =
              adopt(caller.pid, caller.uid, static_cast<int>(reinterpret_cast<intptr_t>(argument)));
        },
        [=] {
          fuse_reply_ioctl(handle, *result ? 0 : -static_cast<int>(result->error().code), nullptr,
                           0);
        });
  } else {
    fuse_reply_err(handle, ENOSYS);
  }
}

}  // namespace

void add_lock_handlers(fuse_lowlevel_ops& operations) {
  operations.getlk = handle_getlk;
  operations.setlk = handle_setlk;
  operations.flock = handle_flock;
  operations.ioctl = handle_ioctl;
}

}  // namespace epochfs::fuse
