// Temporary names, by which a daemon without root reaches an open file.
//
// A refresh needs a descriptor of the inode. Only root can open a file handle, the descriptors of a
// caller may be unreadable, and the file may have no name. So the daemon looks up a name that it
// answers only for its own threads, and that the kernel takes for a hard link. That needs the lock
// of the parent, so the name is in a private directory. The dentry of that directory never times
// out, so only its first lookup, and the first after an eviction, needs the lock of the root.

#include <fmt/core.h>

#include <chrono>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "model/limits.h"

namespace epochfs::fuse {
namespace {

constexpr std::string_view kTemporaryNamePrefix = ".epochfs-refresh-\n";
// The lookup can wait for the lock of the root directory, whose holder may wait for the refresh.
constexpr Duration kLookupTimeout = std::chrono::seconds(1);

// No entry can have this name, because it is too long.
const std::string& get_private_directory_name() {
  static const std::string kName = fmt::format("{:-<{}}", kTemporaryNamePrefix, kMaxNameBytes + 1);
  return kName;
}

}  // namespace

// Like Kernel::refresh_attributes, and repeats that with a temporary name if necessary.
void Coherence::refresh_attributes(InodeId inode_id, pid_t thread_id,
                                   const KernelAttributes& expected,
                                   const Kernel::AttributeCallback& on_done,
                                   const Task& on_returned) {
  const auto is_repeated = std::make_shared<bool>(false);
  const auto repeat_refresh = [=, this](const Task& close_path) {
    kernel_.refresh_attributes(inode_id, thread_id, expected, on_done, [=] {
      close_path();
      on_returned();
    });
  };
  kernel_.refresh_attributes(
      inode_id, thread_id, expected,
      [=, this](const std::optional<KernelAttributes>& attributes) {
        // Only a regular file has a size or an OPEN. A notification suffices for a larger size.
        const KernelInode* inode = inodes_.find_inode(inode_id);
        *is_repeated =
            !attributes && inode != nullptr &&
            (needs_shrink(*inode) || (inode->open_count != 0 && !inode->are_permissions_confirmed));
        if (*is_repeated) {
          open_temporary_name(inode_id, repeat_refresh);
        } else {
          on_done(attributes);
        }
      },
      [=] {
        if (!*is_repeated) {
          on_returned();
        }
      });
}

std::string Coherence::add_temporary_name(InodeId inode_id) {
  std::string name = fmt::format("{}{}", kTemporaryNamePrefix, ++last_sequence_);
  temporary_names_[name] = inode_id;
  return name;
}

// It is too long for an entry too. getcwd can return it, so it has no whitespace.
const std::string& Coherence::get_unreachable_directory_name() {
  static const std::string kName =
      fmt::format("{:-<{}}", ".epochfs-unreachable", kMaxNameBytes + 1);
  return kName;
}

void Coherence::open_temporary_name(InodeId inode_id,
                                    std::function<void(const Task& close_path)> on_done) {
  PROBE("fuse.temporary_name");
  const std::string name = add_temporary_name(inode_id);
  const auto callback = std::make_shared<decltype(on_done)>(std::move(on_done));
  const auto finish_open = [this, name, callback](const Task& close_path) {
    temporary_names_.erase(name);
    std::exchange(*callback, [](const Task& close_late_path) { close_late_path(); })(close_path);
  };
  runtime_.start_timer(kLookupTimeout, lifetime_.guard_callback([=] { finish_open([] {}); }));
  ++own_call_count_;
  const std::string path = get_private_directory_name() + '/' + name;
  kernel_.look_up_path(path, [this, path, finish_open](InodeId, const Task& close_path) {
    finish_open(close_path);
    // This revalidation fails, so that the dentry does not keep the inode in the kernel.
    kernel_.look_up_path(path, [this](InodeId, const Task& close_absent_path) {
      --own_call_count_;
      close_absent_path();
    });
  });
}

std::optional<InodeId> Coherence::look_up_temporary_name(const Request& request, InodeId parent_id,
                                                         std::string_view name) {
  if (name.size() > kMaxNameBytes && name == get_unreachable_directory_name() &&
      parent_id == root_id_ && is_own_request(request)) {
    return kUnreachableDirectoryId;
  }
  if (parent_id != kUnreachableDirectoryId &&
      (!name.starts_with(kTemporaryNamePrefix) || !is_own_request(request))) {
    return std::nullopt;
  }
  if (name == get_private_directory_name()) {
    return kPrivateDirectoryId;
  }
  const auto entry = temporary_names_.find(std::string(name));
  if (entry == temporary_names_.end() || inodes_.find_inode(entry->second) == nullptr) {
    return 0;
  }
  // The kernel then ignores the attributes in the reply, and so truncates no page.
  inodes_.add_lookup(entry->second, /*is_directory=*/false).last_thread_id = 0;
  kernel_.invalidate_inode(entry->second);
  return entry->second;
}

}  // namespace epochfs::fuse
