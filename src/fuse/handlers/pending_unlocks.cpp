#include "fuse/handlers/pending_unlocks.h"

#include <memory>
#include <vector>

namespace epochfs::fuse {

void end_program_read_ahead(FuseAdapter& adapter, InodeId inode_id, const Task& on_done) {
  const std::vector<uint64_t> file_handles =
      adapter.get_process_checks().list_execution_handles(inode_id);
  if (file_handles.empty()) {
    on_done();
    return;
  }
  const auto remaining_count = std::make_shared<size_t>(file_handles.size());
  for (const uint64_t file_handle : file_handles) {
    adapter.get_coherence().end_read_ahead(inode_id, file_handle, [remaining_count, on_done] {
      if (--*remaining_count == 0) {
        on_done();
      }
    });
  }
}

}  // namespace epochfs::fuse
