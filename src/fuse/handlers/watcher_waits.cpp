#include "fuse/handlers/watcher_waits.h"

#include "fuse/handlers/handlers.h"

namespace epochfs::fuse {

Result<void> wait_for_watchers(FuseRequest& request, const NamesByDirectory& changed_names,
                               const FuseRequest::Body& reply) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (!request.has_watchers && !adapter.get_coherence().get_names().is_mount_move(request)) {
    return {};
  }
  request.is_applied = true;
  adapter.get_coherence().get_watches().start_watcher_wait(request, changed_names);
  // Runs as a task, because the body that it replaces must have returned.
  adapter.get_runtime().post_task([&adapter, reply, held = request.get_pointer()] {
    held->body = [reply](FuseRequest& current, client::Operation& operation) -> Result<void> {
      if (current.has_watchers) {
        RETURN_IF_ERROR(operation.update_watchers(current.changed_ids));
        current.has_watchers = false;
      }
      return reply(current, operation);
    };
    adapter.get_runner().run_request(held);
  });
  return tl::unexpected(Error{kPostponed});
}

}  // namespace epochfs::fuse
