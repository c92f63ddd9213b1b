#include "fuse/handlers/pending_unlocks.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <vector>

#include "fuse/handlers/handlers.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kReadAheadTimeout = std::chrono::seconds(2);
constexpr Duration kReaderPollInterval = std::chrono::milliseconds(20);

// That applies to flock, to the locks of an open file description, and to a written program.
bool may_unlock_at_release(FuseAdapter& adapter, InodeId inode_id, const fuse_file_info& info) {
  const client::Client& client = adapter.get_client();
  return client.is_lock_target({inode_id, proto::LOCK_FAMILY_FLOCK}) ||
         client.find_local_conflict({.target = {inode_id, proto::LOCK_FAMILY_FCNTL},
                                     .range = {.mode = proto::LOCK_MODE_EXCLUSIVE},
                                     .owner_id = info.lock_owner}) ||
         (client.is_lock_target({inode_id, proto::LOCK_FAMILY_EXECUTION}) &&
          adapter.get_process_checks().is_read_write_handle(info.fh));
}

// A thread that sleeps in a read or a page fault keeps the handle open, so no RELEASE follows.
void resume_beside_blocked_reader(FuseAdapter& adapter, const FuseRequestPointer& flush,
                                  InodeId inode_id, uint64_t file_handle) {
  adapter.get_runtime().start_timer(kReaderPollInterval, [=, &adapter] {
    if (flush->handle == nullptr) {
      return;
    }
    const auto is_blocked = std::make_shared<bool>(false);
    // This blocks while a thread is in execve, which the closing thread may be.
    const Task inspect_readers = [=,
                                  thread_ids =
                                      adapter.get_runner().list_filling_threads(file_handle),
                                  closer_id = flush->thread_id] {
      *is_blocked = std::ranges::any_of(thread_ids, [&](pid_t thread_id) {
        const SystemCall call = thread_id == closer_id ? SystemCall() : read_system_call(thread_id);
        return call.is_faulting || (call.is_read && call.source_id == inode_id);
      });
    };
    adapter.get_runtime().run_in_background(inspect_readers, [=, &adapter] {
      if (*is_blocked) {
        adapter.get_runner().run_request(flush);
      } else {
        adapter.get_coherence().get_requests().get_background_queue().cancel_idle_fills(
            file_handle, flush->handle == nullptr ? 0 : flush->thread_id,
            [=, &adapter] { resume_beside_blocked_reader(adapter, flush, inode_id, file_handle); });
      }
    });
  });
}

}  // namespace

void run_when_releasable(fuse_req_t handle, InodeId inode_id, const fuse_file_info& info,
                         const Task& reply) {
  FuseAdapter& adapter = get_adapter(handle);
  if (!may_unlock_at_release(adapter, inode_id, info)) {
    // A duplicate of the descriptor would make an execve or an unmount fail.
    adapter.get_process_checks().get_prober().run_after_closes(inode_id, reply);
    return;
  }
  if (const Result<OpenFile*> file = adapter.find_open_file(info.fh)) {
    (*file)->may_unlock_soon = true;
  }
  const FuseRequestPointer flush =
      adapter.make_request(handle, [&adapter, reply](FuseRequest&, client::Operation&) {
        adapter.get_runtime().post_task(reply);
        return Result<void>();
      });
  adapter.get_runner().hold_request(flush);
  const Task resume_flush = [&adapter, flush] { adapter.get_runner().run_request(flush); };
  adapter.get_process_checks().get_prober().run_after_closes(
      inode_id, [=, &adapter, file_handle = info.fh] {
        adapter.get_coherence().get_pages().end_read_ahead(inode_id, file_handle, resume_flush);
      });
  resume_beside_blocked_reader(adapter, flush, inode_id, info.fh);
  // The lock may belong to another process, whose blocked reader cannot be inspected.
  if (!adapter.get_client().is_lock_target({inode_id, proto::LOCK_FAMILY_FLOCK})) {
    adapter.get_runtime().start_timer(kReadAheadTimeout, resume_flush);
  }
}

void end_program_read_ahead(FuseAdapter& adapter, InodeId inode_id, const Task& on_done) {
  const std::vector<uint64_t> file_handles =
      adapter.get_process_checks().list_execution_handles(inode_id);
  if (file_handles.empty()) {
    on_done();
    return;
  }
  const auto remaining_count = std::make_shared<size_t>(file_handles.size());
  for (const uint64_t file_handle : file_handles) {
    adapter.get_coherence().get_pages().end_read_ahead(inode_id, file_handle,
                                                       [remaining_count, on_done] {
                                                         if (--*remaining_count == 0) {
                                                           on_done();
                                                         }
                                                       });
  }
}

}  // namespace epochfs::fuse
