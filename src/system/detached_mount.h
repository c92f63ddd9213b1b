#pragma once

#include <map>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::system {

// Returns a descriptor of a new mount that is attached to no path. Needs CAP_SYS_ADMIN.
[[nodiscard]] Result<FileDescriptor> make_detached_mount(
    const char* type, const std::map<std::string, std::string>& parameters);

}  // namespace epochfs::system
