#include "fuse/handlers.h"

#include "fuse/fuse_channel.h"

namespace epochfs {

FuseAdapter& get_adapter(fuse_req_t handle) {
  return *static_cast<FuseAdapter*>(FuseChannel::get_handler_context(handle));
}

bool needs_permission_check(const FuseRequest& request, const Operation& operation) {
  return (operation.has_waited() || request.is_held) && !request.caller.is_root();
}

Result<void> recheck_access(const FuseRequest& request, Operation& operation, InodeId inode_id,
                            uint32_t mask) {
  if (!needs_permission_check(request, operation)) {
    return {};
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  return request.caller.check_access(*access, mask);
}

void clear_set_id_bits(const Caller& caller, const proto::Access& access,
                       AttributeChanges& changes) {
  if (const uint32_t bits = caller.get_set_id_bits_to_clear(access); bits != 0 && !changes.mode) {
    changes.mode = access.mode() & ~bits;
  }
}

Result<void> reply_with_success(const FuseRequest& request) {
  fuse_reply_err(request.handle, 0);
  return {};
}

}  // namespace epochfs
