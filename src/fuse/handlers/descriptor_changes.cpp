#include "fuse/handlers/descriptor_changes.h"

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/attribute_calls.h"

namespace epochfs::fuse {
namespace {

// Runs as a task, because the body that it replaces must have returned.
void continue_request(FuseAdapter& adapter, const FuseRequestPointer& request,
                      FuseRequest::Body reply) {
  if (request->handle == nullptr) {
    return;
  }
  switch (read_call_target(request->caller.get_thread_id())) {
    case CallTarget::kPending:
      adapter.get_runtime().start_timer(kSleepPollInterval, [&adapter, request, reply] {
        continue_request(adapter, request, reply);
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

const ProcessChecks& get_checks_with_all_handles(FuseAdapter& adapter, InodeId inode_id) {
  adapter.get_coherence().get_inodes().revoke_delegation(inode_id);
  return adapter.get_process_checks();
}

}  // namespace

Result<void> require_flush_for_truncation(FuseRequest& request, InodeId inode_id) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (request.is_replayed || !adapter.get_options().is_close_durable ||
      !get_checks_with_all_handles(adapter, inode_id)
           .has_opened_without_flush(request.thread_id, inode_id)) {
    return {};
  }
  const CallTarget target = read_call_target(request.caller.get_thread_id());
  if (target == CallTarget::kPending) {
    return adapter.wait_for_caller_sleep(request);
  }
  return target == CallTarget::kPath
             ? Result<void>()
             : adapter.get_coherence().restart_truncating_open(request, inode_id);
}

// The request names neither the descriptor nor the system call.
Result<void> save_descriptor_change(FuseRequest& request, const client::InodeView& inode,
                                    const FuseRequest::Body& reply) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (!adapter.get_options().is_close_durable ||
      !get_checks_with_all_handles(adapter, inode.inode_id).may_close_without_flush(inode) ||
      read_call_target(request.caller.get_thread_id()) == CallTarget::kPath) {
    return {};
  }
  adapter.get_runtime().post_task(
      [&adapter, held = request.get_pointer(), reply] { continue_request(adapter, held, reply); });
  return tl::unexpected(Error{kPostponed});
}

}  // namespace epochfs::fuse
