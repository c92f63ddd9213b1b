#include "fuse/handlers/unreserved_fills.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/process_memory.h"

namespace epochfs::fuse {
namespace {

// A fault that waits for the fill can block the list of mappings. The fill then fails.
constexpr Duration kInspectionTimeout = std::chrono::seconds(10);

bool has_writable_mapping(pid_t thread_id, dev_t device_number, InodeId inode_id,
                          const ByteRange& range) {
  return std::ranges::any_of(list_mappings(thread_id), [&](const MemoryMapping& mapping) {
    return mapping.is_shared_writable && mapping.device_number == device_number &&
           mapping.inode_number == inode_id && mapping.file_offset < range.end &&
           range.begin < mapping.file_offset + (mapping.addresses.end - mapping.addresses.begin);
  });
}

}  // namespace

Result<void> UnreservedFillCheck::check_fill(FuseRequest& fill) {
  FuseAdapter& adapter = get_adapter(fill.handle);
  if (!fill.is_unreserved ||
      !adapter.get_coherence().get_inodes().find_inode(fill.file_id)->lacks_space) {
    return {};
  }
  const proto::OverdraftState state = adapter.get_client().get_overdraft_state(fill.file_id);
  if (state == proto::OVERDRAFT_AVAILABLE) {
    return {};
  }
  if (state == proto::OVERDRAFT_EXHAUSTED || (may_be_mapped_ && *may_be_mapped_)) {
    PROBE("fuse.mapped_hole_refused");
    // The next fill asks for space again.
    adapter.get_coherence().get_inodes().find_inode(fill.file_id)->has_refused_pages = false;
    return make_error(std::errc::no_space_on_device,
                      "offset={} of inode_id={} may be mapped and has no space", fill.range.begin,
                      fill.file_id);
  }
  if (may_be_mapped_) {
    return {};
  }
  may_be_mapped_ = std::make_shared<std::atomic<bool>>(true);
  std::vector<pid_t> thread_ids = adapter.list_mappable_openers(fill.file_id);
  thread_ids.push_back(fill.thread_id);
  const Task resume_once = [&adapter,
                            held = std::make_shared<FuseRequestPointer>(fill.get_pointer())] {
    if (const FuseRequestPointer request = std::exchange(*held, nullptr)) {
      adapter.get_runner().run_request(request);
    }
  };
  adapter.get_runtime().start_timer(kInspectionTimeout, resume_once);
  adapter.get_runtime().run_in_background(
      [thread_ids, result = may_be_mapped_, inode_id = fill.file_id, range = fill.range,
       device_number = adapter.get_channel().get_locator().get_device_number()] {
        *result = std::ranges::any_of(thread_ids, [&](pid_t thread_id) {
          return has_writable_mapping(thread_id, device_number, inode_id, range);
        });
      },
      resume_once);
  return tl::unexpected(Error{kPostponed});
}

}  // namespace epochfs::fuse
