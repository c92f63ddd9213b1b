#include "fuse/handlers/removed_directories.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <string>
#include <vector>

#include "fuse/handlers/handlers.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

// A removed directory still has "." and "..".
bool needs_entry_in_each_directory(const std::string& path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  return !names.empty() && names.back() != "." && std::ranges::count(names, "..") == 0;
}

Result<bool> may_change_entry(FuseRequest& request, InodeId directory_id,
                              const proto::Access& directory) {
  RequestTracker& requests = get_adapter(request.handle).get_coherence().get_requests();
  NameCoherence& names = get_adapter(request.handle).get_coherence().get_names();
  ASSIGN_OR_RETURN(const SystemCall call, requests.read_system_call(request));
  const std::string stack = read_kernel_stack(request.thread_id);
  // That function also checks a directory that it moves, whose name may now have another object.
  if (absl::StrContains(stack, "vfs_rename")) {
    return names.has_searched_removed_directory(request.thread_id, directory_id);
  }
  if (absl::StrContains(stack, "link_path_walk")) {
    names.record_removed_directory_search(request.thread_id, directory_id);
  }
  // The open of a user who may write fails at its CREATE.
  const bool is_entry_call =
      (call.accepts_placeholder && !call.is_stat) ||
      (absl::StrContains(stack, "path_openat") && !request.caller.check_access(directory, W_OK));
  if (!is_entry_call || !absl::StrContains(stack, "link_path_walk") ||
      !request.caller.check_access(directory, X_OK)) {
    return false;
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, requests.read_paths(request, call));
  return !paths.empty() && std::ranges::all_of(paths, needs_entry_in_each_directory);
}

}  // namespace

Result<void> check_removed_directory(FuseRequest& request, AttributeReply& reply) {
  const proto::Access& access = *reply.inode.access;
  if (access.type() != proto::FILE_TYPE_DIRECTORY || !access.parent_ids().empty() ||
      reply.inode.inode_id == kRootInodeId ||
      get_adapter(request.handle).get_coherence().get_requests().is_own_request(request)) {
    return {};
  }
  reply.timeout = Duration::zero();
  ASSIGN_OR_RETURN(const bool is_refused, may_change_entry(request, reply.inode.inode_id, access));
  if (!is_refused) {
    return {};
  }
  return make_error(std::errc::no_such_file_or_directory, "directory_id={} was removed",
                    reply.inode.inode_id);
}

}  // namespace epochfs::fuse
