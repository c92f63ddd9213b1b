#include "mount/opened_path.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

namespace epochfs::mount {
namespace {

// Moves the last name of `path` to the front of `rest`. Returns false if it has none.
bool move_last_name(std::filesystem::path& path, std::filesystem::path& rest) {
  const std::filesystem::path name = path.filename();
  if (name.empty() || name == "." || name == "..") {
    return false;
  }
  rest = name / rest;
  path = path.has_parent_path() ? path.parent_path() : ".";
  return true;
}

}  // namespace

Result<OpenedObject> describe_descriptor(int descriptor, pid_t process_id) {
  struct statx attributes{};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID,
            &attributes) != 0) {
    return make_system_error("cannot identify a descriptor");
  }
  ASSIGN_OR_RETURN(const std::vector<system::MountEntry> table,
                   system::read_mount_table(process_id));
  const auto mount = std::ranges::find(table, std::to_string(attributes.stx_mnt_id),
                                       &system::MountEntry::mount_id);
  if (mount == table.end() || !mount->is_epochfs()) {
    return make_error(std::errc::invalid_argument, "it is not in an epochfs mount");
  }
  return OpenedObject{*mount, attributes.stx_ino,
                      (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0};
}

Result<OpenedPath> open_path(const std::filesystem::path& path, OpenedPart part) {
  std::filesystem::path prefix = path.has_filename() ? path : path.parent_path();
  std::filesystem::path rest;
  if (part != OpenedPart::kWhole) {
    move_last_name(prefix, rest);
  }
  const int flags = O_PATH | O_CLOEXEC | (part == OpenedPart::kWhole ? O_NOFOLLOW : O_DIRECTORY);
  FileDescriptor descriptor(open(prefix.c_str(), flags));
  while (!descriptor.is_valid()) {
    if (part != OpenedPart::kExistingAncestor || (errno != ENOENT && errno != ENOTDIR) ||
        !move_last_name(prefix, rest)) {
      return make_system_error(fmt::format("cannot open {:?}", prefix.string()));
    }
    descriptor = FileDescriptor(open(prefix.c_str(), flags));
  }
  Result<OpenedObject> object = describe_descriptor(descriptor.get());
  if (!object) {
    return make_error(object.error().code, "cannot use {:?}: {}", path.string(),
                      object.error().message);
  }
  const std::filesystem::path opened_path =
      object->mount.root_path /
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get()))
          .lexically_relative(object->mount.mount_path);
  return OpenedPath{std::move(descriptor),
                    *std::move(object),
                    {{"opened", absl::CEscape(opened_path.lexically_normal().string())},
                     {"rest", absl::CEscape(rest.string())}}};
}

}  // namespace epochfs::mount
