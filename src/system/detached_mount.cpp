#include "system/detached_mount.h"

#include <sys/mount.h>

#include <algorithm>

namespace epochfs::system {

Result<FileDescriptor> make_detached_mount(const char* type,
                                           const std::map<std::string, std::string>& parameters) {
  const FileDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  const auto set_parameter = [&](const auto& parameter) {
    return fsconfig(context.get(), FSCONFIG_SET_STRING, parameter.first.c_str(),
                    parameter.second.c_str(), 0) == 0;
  };
  if (context.is_valid() && std::ranges::all_of(parameters, set_parameter) &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (FileDescriptor mount(fsmount(context.get(), FSMOUNT_CLOEXEC, 0)); mount.is_valid()) {
      return mount;
    }
  }
  return make_system_error(fmt::format("cannot create a mount of type {}", type));
}

}  // namespace epochfs::system
