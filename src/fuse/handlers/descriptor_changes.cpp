#include "fuse/handlers/descriptor_changes.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/attribute_calls.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/thread_status.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

// A writable descriptor counts as a path, because its close saves.
CallTarget read_call_target(const FuseRequest& request, bool may_be_read_only) {
  const std::string text = read_call_text(request.thread_id);
  const CallTarget target = parse_call_target(text);
  return target == CallTarget::kDescriptor && !may_be_read_only && excludes_path_descriptor(text)
             ? CallTarget::kPath
             : target;
}

// Runs as a task, because the body that it replaces must have returned.
void continue_request(FuseAdapter& adapter, const FuseRequestPointer& request,
                      bool may_be_read_only, FuseRequest::Body reply) {
  if (request->handle == nullptr) {
    return;
  }
  switch (read_call_target(*request, may_be_read_only)) {
    case CallTarget::kPending:
      adapter.get_runtime().start_timer(kSleepPollInterval, [=, &adapter] {
        continue_request(adapter, request, may_be_read_only, reply);
      });
      break;
    case CallTarget::kPath:
      request->body = std::move(reply);
      adapter.get_runner().run_request(request);
      break;
    case CallTarget::kDescriptor:
      PROBE("fuse.descriptor_change_saved");
      request->body = [reply = std::move(reply)](FuseRequest& current,
                                                 client::Operation& operation) -> Result<void> {
        RETURN_IF_ERROR(operation.save_mutations());
        return reply(current, operation);
      };
      adapter.get_runner().run_request(request);
      break;
  }
}

// The request names neither the descriptor nor the system call.
Result<void> save_before_reply(FuseRequest& request, bool may_be_read_only,
                               const FuseRequest::Body& reply) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (!adapter.get_options().is_close_durable ||
      read_call_target(request, may_be_read_only) == CallTarget::kPath) {
    return {};
  }
  request.is_applied = true;
  adapter.get_runtime().post_task([=, &adapter, held = request.get_pointer()] {
    continue_request(adapter, held, may_be_read_only, reply);
  });
  return tl::unexpected(Error{kPostponed});
}

}  // namespace

// The daemon knows the descriptors of regular files only. A symlink has only O_PATH descriptors.
Result<void> save_descriptor_change(FuseRequest& request, const client::InodeView& inode,
                                    const FuseRequest::Body& reply) {
  const proto::FileType type = inode.access->type();
  const bool may_be_read_only =
      type == proto::FILE_TYPE_REGULAR
          ? get_adapter(request.handle).get_process_checks().has_read_only_handle(inode.inode_id)
          : type != proto::FILE_TYPE_SYMLINK;
  Result<void> result = save_before_reply(request, may_be_read_only, reply);
  if (!result) {  // Other requests see the change before the kernel gets the reply.
    get_adapter(request.handle).get_coherence().get_replies().invalidate_attributes(inode.inode_id);
  }
  return result;
}

Result<void> save_descriptor_link(FuseRequest& request, const FuseRequest::Body& reply) {
  return save_before_reply(request, /*may_be_read_only=*/false, reply);
}

bool is_ring_request(const FuseRequest& request) {
  return get_adapter(request.handle).get_options().is_close_durable &&
         may_be_io_uring_worker(request.thread_id);
}

// io_uring first tries an open without O_CREAT and O_TRUNC in the submitting thread, and adds
// O_NONBLOCK to it.
void record_opener(const FuseRequest& request, const fuse_file_info& info, bool is_ring_open) {
  if (const Result<OpenFile*> file = get_adapter(request.handle).find_open_file(info.fh)) {
    (*file)->may_lack_flush = is_ring_open || (info.flags & O_NONBLOCK) != 0;
    (*file)->user_thread_id = is_ring_open ? 0 : request.thread_id;
  }
}

// With O_DIRECT, io_uring can write in the submitting thread.
Result<void> require_save_without_flush(FuseRequest& request, client::Operation& operation,
                                        uint64_t file_handle, int descriptor_flags) {
  FuseAdapter& adapter = get_adapter(request.handle);
  const Result<OpenFile*> file = adapter.find_open_file(file_handle);
  if (!file || !(*file)->may_lack_flush || !adapter.get_options().is_close_durable ||
      request.is_replayed) {
    return {};
  }
  bool may_use_ring = false;
  if ((descriptor_flags & O_DIRECT) != 0) {
    const SystemCall call = read_system_call(request.thread_id);
    if (call.kind == SystemCallKind::kRunning) {
      return adapter.wait_for_caller_sleep(request);
    }
    may_use_ring =
        call.data_change != DataChange::kAtOffset && call.data_change != DataChange::kAppend &&
        parse_call_registers(call.registers).value_or(CallRegisters{}).number != SYS_io_submit;
  }
  if (may_use_ring || (request.thread_id != (*file)->user_thread_id && is_ring_request(request))) {
    PROBE("fuse.change_without_flush_saved");
    operation.require_save();
  } else {
    (*file)->user_thread_id = request.thread_id;
  }
  return {};
}

}  // namespace epochfs::fuse
