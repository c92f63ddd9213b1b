#include "fuse/handlers/write_announcer.h"

#include <algorithm>
#include <utility>

#include "fuse/handlers/handlers.h"
#include "fuse/process/process_memory.h"

namespace epochfs::fuse {

Result<bool> WriteAnnouncer::announce_write(FuseRequest& request, client::Operation& operation,
                                            InodeId inode_id) {
  FuseAdapter& adapter = get_adapter(request.handle);
  Coherence& coherence = adapter.get_coherence();
  if (needs_current_offset_) {
    if (!*needs_current_offset_) {
      return true;
    }
    if (!std::exchange(is_repeated_, true)) {
      coherence.get_writes().require_current_offset(request, inode_id);
    }
    return coherence.get_writes().announce_write(request, operation, inode_id);
  }
  ASSIGN_OR_RETURN(const bool is_accepted,
                   coherence.get_writes().announce_write(request, operation, inode_id));
  if (!is_accepted || (request.data_change != DataChange::kAppend &&
                       request.data_change != DataChange::kAtOffsetOrAppend)) {
    return is_accepted;
  }
  needs_current_offset_ = std::make_shared<bool>(false);
  return adapter.repeat_after_work(
      request, [inode_id, result = needs_current_offset_, thread_id = request.thread_id,
                device_number = adapter.get_channel().get_locator().get_device_number()] {
        const auto maps_file = [&](const MemoryMapping& mapping) {
          return mapping.device_number == device_number && mapping.inode_number == inode_id;
        };
        *result = std::ranges::any_of(list_mappings(thread_id), maps_file);
      });
}

}  // namespace epochfs::fuse
